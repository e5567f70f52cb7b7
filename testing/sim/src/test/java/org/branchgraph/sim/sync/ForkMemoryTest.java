package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Entity;
import org.branchgraph.api.FramePage;
import org.branchgraph.api.Prop;
import org.branchgraph.api.ReadFrame;
import org.branchgraph.api.Request;
import org.branchgraph.api.Scan;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.transaction.read.FrameReader;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/**
 * Plain uses of forks, on nodes whose heaps are as small as their data is. The simulation itself
 * fails a run that holds too much outside the budget.
 */
class ForkMemoryTest {
  private static final String HYDROGRAPH = "h".repeat(1000);

  @Test
  void manySingleForksOfAForkEachCommit() {
    play(
        64,
        site -> {
          write(site.branch("main"), 2000, (tx, id) -> tx.create(id, "Gauge", Map.of()));
          SimBranch calibrated = site.branch("main").fork("calibrated");
          write(calibrated, 2000, (tx, id) -> tx.set(id, Map.of("curve", "c".repeat(200))));
          List<SimBranch> forks =
              IntStream.range(0, 300).mapToObj(i -> calibrated.fork("scenario" + i)).toList();

          Parallel.forEach(
              site.world.lane(),
              forks,
              forks.size(),
              fork -> {
                SimTransaction tx = fork.weak();
                tx.set(id(7), Map.of("flow", 2));
                tx.commit();
              });

          assertThat(forks.getLast().weak().get(id(7)).getPropsList())
              .extracting(Prop::getName)
              .containsExactly("curve", "flow");
        });
  }

  /** One filter of the middle layer serves them all, and must hide no write from any. */
  @Test
  void forksBetweenTheWritesOfTheirParentEachSeeTheirOwnMoment() {
    play(
        64,
        site -> {
          SimBranch parent = site.branch("main").fork("parent");
          List<SimBranch> forks = new ArrayList<>();
          for (int round = 0; round < 8; round++) {
            String id = id(round);
            parent.write(tx -> tx.create(id, "Gauge", Map.of()));
            forks.add(parent.fork("after" + round));
            for (int read = 0; read < 30; read++) {
              int fork = site.world.random().nextInt(forks.size());
              int gauge = site.world.random().nextInt(8);
              assertThat(forks.get(fork).weak().get(id(gauge)) != null).isEqualTo(gauge <= fork);
            }
          }
        });
  }

  @Test
  void readersAtTheEndOfAChainAllGetTheirFrames() {
    play(
        128,
        site -> {
          SimBranch last = chainThatRewrites(site, 1500);
          List<Integer> readers = IntStream.range(0, 4).boxed().toList();

          assertThat(Parallel.map(site.world.lane(), readers, 4, reader -> inheritedRows(last)))
              .containsOnly(1500);
        });
  }

  @Test
  void aCrowdOfReadersDoesNotHaveAFullPageUnderWayForEach() {
    play(
        128,
        site -> {
          Map<String, Object> props = Map.of("hydrograph", HYDROGRAPH);
          write(site.branch("main"), 2000, (tx, id) -> tx.create(id, "Gauge", props));
          SimBranch fork = site.branch("main").fork("wet");
          List<Integer> readers = IntStream.range(0, 100).boxed().toList();

          assertThat(Parallel.map(site.world.lane(), readers, 100, reader -> inheritedRows(fork)))
              .containsOnly(2000);
        });
  }

  /** Strong reads wait for one round of heartbeats, and are then all answered at once. */
  @Test
  void aCrowdOfReadersOfOneHubDoesNotHaveItUnderWayForEach() {
    play(
        128,
        site -> {
          SimBranch main = site.branch("main");
          Map<String, Object> props = Map.of("hydrograph", HYDROGRAPH);
          write(main, 500, (tx, id) -> tx.link("root", "feeds", "root", id, props));
          List<Integer> readers = IntStream.range(0, 200).boxed().toList();

          assertThat(Parallel.map(site.world.lane(), readers, 200, reader -> rootsLinks(main)))
              .containsOnly(500);
        });
  }

  @Test
  void theEndOfAChainIsComparedWithItsStart() {
    play(
        128,
        site -> {
          SimBranch last = chainThatRewrites(site, 1500);

          assertThat(changed(site, "main", 0, last.name())).isEqualTo(1500);
        });
  }

  @Test
  void aChainOfLayersWithDifferentEntitiesIsReadWhole() {
    play(
        128,
        site -> {
          SimBranch branch = site.branch("main");
          for (int day = 0; day < 120; day++) {
            String prefix = day + "/";
            branch = branch.fork("day" + day);
            Map<String, Object> props = Map.of("hydrograph", HYDROGRAPH.repeat(20));
            write(branch, 10, (tx, id) -> tx.create(prefix + id, "Gauge", props));
          }

          assertThat(inheritedRows(branch.fork("last"))).isEqualTo(1200);
          assertThat(changed(site, "main", 0, branch.name())).isEqualTo(1200);
        });
  }

  @Test
  void aPropThatIsLargeInEveryLayerIsReadOneLayerAtATime() {
    play(
        128,
        site -> {
          SimBranch branch = site.branch("main");
          branch.write(tx -> tx.create("model", "Model", Map.of()));
          for (int day = 0; day < 12; day++) {
            Map<String, Object> props = Map.of("weights", "w".repeat(3 << 20) + day, "day", day);
            branch = branch.fork("day" + day);
            branch.write(tx -> tx.set("model", props));
          }

          Entity model = branch.fork("last").weak().get("model");

          assertThat(model.getPropsList().getLast().getValue().getText()).endsWith("w11");
        });
  }

  @Test
  void aForkThatHasChangedVeryManyEntitiesIsComparedWithItsPast() {
    play(
        16,
        site -> {
          SimBranch fork = site.branch("main").fork("busy");
          long early = fork.write(tx -> tx.create("first", "Gauge", Map.of()));
          site.tag("busy", "early", early);
          write(fork, 300_000, (tx, id) -> tx.create(id, "Gauge", Map.of()));

          assertThat(changed(site, "busy", early, "busy")).isEqualTo(300_000);
        });
  }

  /** Only two lists of a type's entities are made at a time, and the other readers scan. */
  @Test
  void manyRareTypesAreEachFoundWhileTheirListsAreMade() {
    play(
        64,
        site -> {
          SimBranch main = site.branch("main");
          write(main, 3000, (tx, id) -> tx.create(id, "Gauge", Map.of()));
          List<String> types = IntStream.range(0, 20).mapToObj(i -> "Rare" + i).toList();
          for (int round = 1; round <= 12; round++) {
            String suffix = "/" + round;
            main.write(tx -> types.forEach(type -> tx.create(type + suffix, type, Map.of())));

            List<Integer> found =
                Parallel.map(
                    site.world.lane(),
                    types,
                    types.size(),
                    type -> main.weak().scan(Scan.newBuilder().setType(type)).size());

            assertThat(found).containsOnly(round);
          }
        });
  }

  private static void play(int heapMib, Consumer<Site> script) {
    Seeds.run(
        2,
        world -> {
          SimSpec spec = SimSpec.of(1).withLanes(2).withShards(1, 1);
          Site site = new Site(world, spec);
          SimNode node = site.cluster.node(0);
          node.setHeapBytes((long) heapMib << 20);
          node.crash();
          node.start();
          site.cluster.awaitHealthy();
          script.accept(site);
        });
  }

  private static SimBranch chainThatRewrites(Site site, int gauges) {
    SimBranch branch = site.branch("main");
    write(branch, gauges, (tx, id) -> tx.create(id, "Gauge", Map.of()));
    for (int day = 0; day < 30; day++) {
      Map<String, Object> props = Map.of("hydrograph", HYDROGRAPH + day);
      branch = branch.fork("day" + day);
      write(branch, gauges, (tx, id) -> tx.set(id, props));
    }
    return branch;
  }

  private static void write(SimBranch branch, int count, BiConsumer<SimTransaction, String> edit) {
    for (List<Integer> some : Lists.partition(IntStream.range(0, count).boxed().toList(), 500)) {
      branch.write(tx -> some.forEach(index -> edit.accept(tx, id(index))));
    }
  }

  private static int inheritedRows(SimBranch branch) {
    SimTransaction tx = branch.weak();
    var query = ReadFrame.newBuilder().setType("Gauge").setPart(ReadFrame.Part.INHERITED);
    int rows = 0;
    while (true) {
      FramePage page = tx.send(Request.newBuilder().setFrame(query)).getFrame();
      rows += page.getFramesList().stream().mapToInt(frame -> frame.getIdsCount()).sum();
      if (FrameReader.isLast(page)) {
        return rows;
      }
      query.setCursor(page.getCursor());
    }
  }

  private static int rootsLinks(SimBranch branch) {
    SimTransaction tx = branch.strong();
    int links = tx.linksFrom("root").size();
    tx.rollback();
    return links;
  }

  private static long changed(Site site, String from, long stamp, String to) {
    LongAdder entities = new LongAdder();
    site.inspector.diff(
        site.inspector.snapshots(List.of(from), stamp).getFirst().getSnapshot(),
        site.inspector.snapshots(List.of(to), 0).getFirst().getSnapshot(),
        page -> entities.add(page.getEntitiesCount()));
    return entities.sum();
  }

  private static String id(int index) {
    return "gauge/" + index;
  }
}
