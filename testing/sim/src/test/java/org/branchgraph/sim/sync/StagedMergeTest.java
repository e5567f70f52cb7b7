package org.branchgraph.sim.sync;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Get;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Pass;
import org.branchgraph.api.Scan;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Room;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.SimStore;
import org.junit.jupiter.api.Test;

/**
 * A large merge is committed while its records still lie in a stage. Each grid takes a log entry to
 * drain, so on slow disks that takes long.
 */
class StagedMergeTest {
  private static final int GRIDS = 24;
  private static final List<String> IDS = IntStream.range(0, GRIDS).mapToObj(i -> "r" + i).toList();
  private static final String DRAINED_LAST =
      Collections.max(IDS, comparing(Keys::header, Spans.ORDER));

  @Test
  void readsAndEditsSeeWhatIsNotDrainedYet() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          assertThat(grids(main)).isEmpty();
          merge(site);

          assertThat(grids(main)).hasSize(GRIDS).allMatch(grid -> grid.getPropsCount() == 3);
          main.write(tx -> IDS.forEach(id -> tx.add(id, Map.of("wet", 1))));
          for (String id : IDS) {
            SimTransaction tx = main.weak();
            Get get = Get.newBuilder().addIds(id).setContent(true).build();
            assertThat(tx.get(get).getFirst().getEntity().getContent()).isEqualTo(content(id));
            assertThat(tx.number(id, "wet")).isEqualTo(8);
            tx.rollback();
          }
          site.assertSound();
        });
  }

  @Test
  void anIndexMissesNothingThatIsNotDrainedYet() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          main.read(tx -> tx.query("CREATE INDEX FOR (g:Grid) ON (g.wet)"));
          String wet = "MATCH (g:Grid {wet: 7}) RETURN id(g)";
          assertThat(main.weak().query(wet)).isEmpty();
          merge(site);
          assertThat(main.strong().query(wet)).hasSize(GRIDS);
        });
  }

  @Test
  void searchForARareTypeConflictsWithAnEntityThatIsNotDrainedYet() {
    play(
        site -> {
          SimBranch main = site.branch("main");
          // The search reads the first records as a sample, so the merge must leave those alone.
          List<String> first = inKeyOrder("gauge/").limit(300).toList();
          main.write(tx -> first.forEach(id -> createKept(tx, id, "Gauge")));
          SimBranch wet = site.branch("wet");
          wet.write(tx -> IDS.forEach(id -> tx.unlink(id, "drains", "root")));
          wet.write(tx -> createKept(tx, inKeyOrder("dam/").toList().getLast(), "Dam"));
          SimTransaction tx = main.strong();
          assertThat(tx.scan(Scan.newBuilder().setType("Dam"))).isEmpty();
          tx.create("first dam", "Dam", Map.of());
          merge(site);

          assertThat(ClientError.codeOf(tx::commit)).isEqualTo(ErrorCode.CONFLICT);
        });
  }

  @Test
  void whatIsDeletedBeforeItIsDrainedStaysDeletedThroughPruning() {
    play(
        site -> {
          merge(site);
          SimBranch main = site.branch("main");
          main.write(tx -> IDS.forEach(id -> tx.unlink(id, "drains", "root")));
          site.cluster.node(0).host().setDiskMillis(1500);
          for (int round = 0; round < 4; round++) {
            site.age();
          }

          assertThat(main.strong().linksTo("root")).isEmpty();
          site.assertSound();
        });
  }

  @Test
  void editThatPutsBackWhatIsNotDrainedYetIsMerged() {
    play(
        site -> {
          merge(site);
          SimBranch main = site.branch("main");
          main.fork("study");
          main.write(tx -> IDS.forEach(id -> tx.unlink(id, "drains", "root")));
          Merges merges = new Merges(site);
          merges.run(merges.request("main", "study").setPieceRecords(0));

          assertThat(site.branch("study").strong().linksTo("root")).isEmpty();
        });
  }

  @Test
  void backupHoldsAnEditOfWhatIsNotDrainedYet() {
    play(
        site -> {
          merge(site);
          site.branch("main").write(tx -> IDS.forEach(id -> tx.unlink(id, "drains", "root")));

          assertThat(site.restoredAs("heir").graph("main")).isEqualTo(site.graph("main"));
        });
  }

  @Test
  void historyHasEveryEditOfWhatIsNotDrainedYet() {
    play(
        site -> {
          merge(site);
          SimBranch main = site.branch("main");
          List<Long> stamps = new ArrayList<>();
          // They take more bytes than a shard sends of one record at a time.
          for (int i = 0; i < 7; i++) {
            Map<String, String> props = Map.of("wet", i + "x".repeat(1 << 20));
            stamps.add(main.write(tx -> tx.set(DRAINED_LAST, props)));
          }

          assertThat(LongHistoryTest.history(site, "main", DRAINED_LAST)).containsAll(stamps);
        });
  }

  @Test
  void dryRunListsNothingThatOnlyStagedLinksLeadTo() {
    play(
        site -> {
          site.branch("wet")
              .write(
                  tx -> {
                    for (String id : IDS) {
                      tx.create("gauge/" + id, "Gauge", Map.of());
                      tx.link(id, "has", "gauge/" + id);
                    }
                  });
          merge(site);
          site.world.sleep(2000);
          Pass pass = site.client.collect(true);

          assertThat(pass.getProblem()).isEmpty();
          assertThat(pass.getUnreachableList()).isEmpty();
          assertThat(pass.getGarbageList()).isEmpty();
        });
  }

  @Test
  void drainWaitsWhileTheDiskIsAllButFull() {
    play(
        site -> {
          merge(site);
          SimStore store = site.cluster.node(0).host().store();
          store.setRoom(new Room(400 << 20, 10 << 20, 0));
          site.world.sleep(3000);
          KeyRange contents =
              KeyRange.ofPositions(
                  Column.CONTENT,
                  Keys.firstPosition(Charter.MAIN_ID),
                  Keys.firstPosition(Charter.MAIN_ID + 1));
          long stored = store.approximateBytes(contents);
          site.world.sleep(30_000);

          assertThat(store.approximateBytes(contents)).isEqualTo(stored);
          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
          store.setRoom(Room.ENDLESS);
          site.world.sleep(30_000);
          assertThat(store.approximateBytes(contents)).isGreaterThan(stored);
          site.assertSound();
        });
  }

  @Test
  void spoolIsCopiedIfTheStageHasExpiredSinceTheDecision() {
    play(
        site -> {
          Promise<MergeResult> merging = site.world.lane().spawn(() -> merge(site));
          SimNode node = site.cluster.node(0);
          while (!isDecided(node)) {
            site.world.sleep(1);
          }
          site.cluster.nodes().forEach(SimNode::crash);
          site.world.sleep(90_000);
          site.cluster.nodes().forEach(SimNode::start);
          site.cluster.awaitHealthy();
          merging.settle();
          while (isDecided(node)) {
            site.world.sleep(100);
          }

          assertThat(site.graph("main")).isEqualTo(site.graph("wet"));
          site.assertSound();
        });
  }

  private static void createKept(SimTransaction tx, String id, String type) {
    tx.create(id, type, Map.of());
    tx.keep(id);
  }

  private static Stream<String> inKeyOrder(String prefix) {
    return IntStream.range(0, 100_000)
        .mapToObj(i -> prefix + i)
        .sorted(comparing(Keys::header, Spans.ORDER));
  }

  private static boolean isDecided(SimNode node) {
    var main = node.gateway().catalog().view().branch(Charter.MAIN_ID);
    return requireNonNull(main).getReadableUntil() != 0;
  }

  private static List<Entity> grids(SimBranch branch) {
    return branch.read(tx -> tx.scan(Scan.newBuilder().setType("Grid")));
  }

  private static MergeResult merge(Site site) {
    Merges merges = new Merges(site);
    return merges.run(merges.request("wet", "main").setPieceRecords(10));
  }

  private static ByteString content(String id) {
    byte[] bytes = new byte[1 << 20];
    Arrays.fill(bytes, (byte) id.hashCode());
    return ByteString.copyFrom(bytes);
  }

  private static void play(Consumer<Site> script) {
    Seeds.run(
        2,
        world -> {
          SimSpec spec = SimSpec.of(1).withShards(1, 1).withRetention(1000);
          Site site = new Site(world, spec.withRules(rules -> rules.setBalance(false)));
          site.populate("main", "r", GRIDS);
          site.branch("main").write(tx -> IDS.forEach(id -> tx.set(id, Map.of("depth", 2))));
          SimBranch wet = site.branch("main").fork("wet");
          for (String id : IDS) {
            wet.write(
                tx -> {
                  tx.put(id, "Grid", Map.of("wet", 7), content(id));
                  tx.link(id, "drains", "root");
                });
          }
          site.cluster.node(0).host().setDiskMillis(400);
          site.client.withTimeout(60_000);
          script.accept(site);
        });
  }
}
