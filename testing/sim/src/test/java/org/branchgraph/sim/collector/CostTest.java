package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.Pass;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Column;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Marks and pruning read what has changed, and still come to the answers of a whole scan. */
class CostTest {
  private static final int RIVER = 1500;

  @Test
  void passReadsLittleOfABranchThatHasHardlyChanged() {
    Scene.play(
        scene -> {
          drawRiver(scene);
          scene.collect();
          cut(scene.main, "r1497", "r1498");
          // A leader scans for its Bloom filter at its first miss, which may be the sweep's.
          IntStream.range(0, 40).forEach(i -> scene.main.read(tx -> tx.get("none" + i) == null));
          scene.age();
          long before = steps(scene);
          Pass pass = scene.collect();
          assertThat(pass.getCollected()).isEqualTo(2);
          assertThat(pass.getLinks()).isEqualTo(RIVER - 1);
          assertThat(steps(scene) - before).isLessThan(RIVER / 2);
        });
  }

  @Test
  void passAfterPassFindsJustWhatIsCutOff() {
    Scene.play(
        3,
        Scene.SPEC,
        scene -> {
          drawRiver(scene);
          MutableGraph<String> model = GraphBuilder.directed().allowsSelfLoops(true).build();
          model.putEdge(Keys.ROOT, "r0");
          IntStream.range(1, RIVER).forEach(i -> model.putEdge("r" + (i - 1), "r" + i));
          for (int round = 0; round < 12; round++) {
            edit(scene, model, "new" + round);
            if (round == 6) {
              SimNode leader = scene.cluster.leaderOf(1);
              leader.crash();
              edit(scene, model, "meanwhile");
              leader.start();
              scene.cluster.awaitHealthy();
            }
            scene.world.sleep(1500);
            assertThat(scene.pass(true).getLinks())
                .isEqualTo(
                    model.edges().size()); // A new leader's stamps may be ahead of the clock.
            scene.world.sleep(2000);
            scene.age();
            Pass pass = scene.collect();
            Set<String> reached = Graphs.reachableNodes(model, Keys.ROOT);
            assertThat(pass.getRescued()).isZero();
            List.copyOf(model.nodes()).stream()
                .filter(id -> !reached.contains(id))
                .forEach(model::removeNode);
            assertThat(scene.pass(true).getLinks()).isEqualTo(model.edges().size());
          }
          model.removeNode(Keys.ROOT);
          assertThat(entities(scene.main)).containsExactlyInAnyOrderElementsOf(model.nodes());
        });
  }

  @Test
  void passNeedsNoMarkForOneRetentionAfterAllWasReachable() {
    Scene.play(
        2,
        SimSpec.of(3).withRetention(15_000),
        scene -> {
          draw(scene.main, "root>a>b");
          draw(scene.main.fork("gone"), "a>own");
          scene.world.sleep(3000);
          assertThat(scene.collect().getLinks()).isEqualTo(3);

          cut(scene.main, "a", "b");
          scene.client.deleteBranch("gone");
          draw(scene.main.fork("new"), "a>own");
          assertThat(scene.collect().getWorkers()).isZero();

          scene.world.sleep(15_500);
          scene.collect();
          assertThat(entities(scene.main)).containsExactly("a");
        });
  }

  /** A dry run always marks, so it tells what the pass after it must not miss. */
  @Test
  void passWithoutAMarkMissesNothing() {
    Scene.play(
        6,
        SimSpec.of(3).withRetention(8000),
        scene -> {
          RandomGenerator random = scene.world.random();
          draw(scene.main, "root>a", "root>b", "root>c");
          Map<String, SimBranch> forks = new TreeMap<>();
          int unmarked = 0;
          for (int step = 0; step < 150; step++) {
            String name = "f" + random.nextInt(3);
            SimBranch branch = forks.getOrDefault(name, scene.main);
            String id = List.of("a", "b", "c").get(random.nextInt(3));
            switch (random.nextInt(12)) {
              case 0, 1 -> forks.computeIfAbsent(name, scene.main::fork);
              case 2, 3 -> {
                if (forks.remove(name) != null) {
                  scene.client.deleteBranch(name);
                }
              }
              case 4 -> {
                draw(branch, "root>" + id);
                cut(branch, Keys.ROOT, id);
              }
              case 5, 6, 7 -> draw(branch, "root>" + id);
              default -> {}
            }
            scene.world.sleep(random.nextInt(2000));
            long due = scene.pass(true).getCollected();
            if (scene.collect().getWorkers() == 0) {
              unmarked++;
              assertThat(due).isZero();
            }
          }
          assertThat(unmarked).isPositive();
        });
  }

  @Test
  void busyShardIsWhollyPrunedOnceItIsQuiet() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          drawRiver(scene);
          for (long end = scene.world.millis() + 12_000; scene.world.millis() < end; ) {
            IntStream.range(0, 30)
                .mapToObj(
                    i ->
                        scene.world.start(
                            () -> scene.main.write(tx -> tx.set("r" + i, Map.of("n", 1L)))))
                .toList()
                .forEach(Promise::await);
            scene.world.sleep(50);
          }
          scene.awaitStored("props", 30, key -> Keys.storedPart(key) == Part.PROP);
        });
  }

  /** Adds a detour near the river's end, and removes a link there. */
  private static void edit(Scene scene, MutableGraph<String> model, String added) {
    RandomGenerator random = scene.world.random();
    List<String> all = List.copyOf(model.nodes());
    List<String> last = all.subList(all.size() - 40, all.size());
    String from = last.get(random.nextInt(last.size()));
    String to = last.get(random.nextInt(last.size()));
    draw(scene.main, from + ">" + added + ">" + to);
    model.putEdge(from, added);
    model.putEdge(added, to);
    String target = last.get(random.nextInt(last.size()));
    for (String source : model.predecessors(target).stream().limit(1).toList()) {
      cut(scene.main, source, target);
      model.removeEdge(source, target);
    }
  }

  @Test
  void forkOfThePastKeepsWhatAnEarlierPassSawRemoved() {
    Scene.play(
        scene -> {
          drawRiver(scene);
          long whole = Scene.now(scene.main);
          cut(scene.main, "r1497", "r1498");
          scene.collect();
          scene.main.forkAt("past", whole);
          scene.age();
          assertThat(scene.collect().getCollected()).isZero();
          scene.client.deleteBranch("past");
          assertThat(scene.collect().getCollected()).isEqualTo(2);
        });
  }

  @Test
  void whatAForkHeldGoesWithoutAScan() {
    Scene.play(
        scene -> {
          drawRiver(scene);
          scene.main.write(tx -> tx.set("r7", Map.of("n", 1L)));
          List<SimBranch> forks = List.of(scene.main.fork("a"), scene.main.fork("b"));
          scene.main.write(tx -> tx.set("r7", Map.of("n", 2L)));
          scene.world.sleep(10_000);
          // The pass puts off the next, and has no cache yet.
          scene.collect();
          long before = steps(scene);
          scene.client.deleteBranch("b");
          scene.world.sleep(8000);
          assertThat(forks.getFirst().<Long>read(tx -> tx.number("r7", "n"))).isEqualTo(1);
          scene.client.deleteBranch("a");
          scene.world.sleep(10_000);
          assertThat(steps(scene) - before).isLessThan(RIVER / 2);
          assertThat(scene.stored(Column.GRAPH, key -> Keys.storedPart(key) == Part.PROP))
              .isEqualTo(3);
        });
  }

  private static void drawRiver(Scene scene) {
    draw(
        scene.main,
        IntStream.range(0, RIVER)
            .mapToObj(i -> "r" + i)
            .collect(Collectors.joining(">", "root>", "")));
    scene.world.sleep(10_000);
  }

  private static long steps(Scene scene) {
    return scene.cluster.nodes().stream().mapToLong(node -> node.host().store().steps()).sum();
  }
}
