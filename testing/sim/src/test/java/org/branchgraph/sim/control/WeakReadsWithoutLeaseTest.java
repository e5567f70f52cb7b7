package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Two of the catalog's three nodes are dead, and the other nodes lose their leases. */
class WeakReadsWithoutLeaseTest {
  private static final int ENTITIES = 30;

  @Test
  void afterRestartsTheyAreQuickAndHaveTheLastCommits() {
    check(
        (world, survivors) -> {
          for (SimNode node : survivors) {
            node.stop();
            node.start();
            world.sleep(10_000);
          }
        });
  }

  @Test
  void andAfterTenMinutes() {
    check((world, _) -> world.sleep(11 * 60_000));
  }

  private static void check(BiConsumer<World, List<SimNode>> endLeases) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster =
              SimCluster.start(
                  world,
                  SimSpec.of(5).withShards(5, 1).withRules(rules -> rules.setBalance(false)));
          List<SimNode> dead = Outages.onTheCatalog(cluster).subList(1, 3);
          List<SimNode> survivors = new ArrayList<>(cluster.nodes());
          survivors.removeAll(dead);
          SimBranch main = cluster.client(survivors.getFirst()).branch("main");
          Checks.create(main, "e", ENTITIES);
          world.sleep(3000);
          List<String> all = IntStream.range(0, ENTITIES).mapToObj(i -> "e" + i).toList();
          List<String> names = dead.stream().map(SimNode::name).toList();
          List<String> writable =
              all.stream()
                  .filter(id -> !cluster.shardOf(main, id).getReplicasList().containsAll(names))
                  .toList();
          assertThat(writable).isNotEmpty().hasSizeLessThan(ENTITIES);
          dead.forEach(SimNode::crash);
          world.sleep(10_000);
          for (String id : writable) {
            SimTransaction tx = main.weak();
            tx.set(id, Map.of("n", -1L));
            tx.commit();
          }
          world.sleep(3000);

          endLeases.accept(world, survivors);
          world.sleep(20_000);

          for (SimNode node : survivors) {
            assertQuickAndWhole(world, cluster.client(node).branch("main"), writable);
          }
          assertQuickAndWhole(world, main, writable);
          SimTransaction across = main.weak();
          writable.forEach(id -> assertThat(across.number(id, "n")).isEqualTo(-1));
          String lost = all.stream().filter(id -> !writable.contains(id)).findFirst().orElseThrow();
          assertThat(main.weak().get(lost)).isNotNull();

          assertThat(codeOf(() -> across.get(lost))).isEqualTo(ErrorCode.UNAVAILABLE);
          SimTransaction secondRun = main.begin(Begin.newBuilder().setAfterCut(true));
          writable.forEach(id -> assertThat(secondRun.get(id)).isNotNull());
          assertThat(secondRun.get(lost)).isNotNull();
          SimBranch other = cluster.client(survivors.getLast()).branch("main");
          assertThat(other.begin(Begin.newBuilder().setAfterCut(true)).scan())
              .hasSizeGreaterThanOrEqualTo(ENTITIES);
        });
  }

  private static void assertQuickAndWhole(World world, SimBranch branch, List<String> ids) {
    for (int i = 0; i < 2 * ids.size(); i++) {
      String id = ids.get(i / 2);
      long began = world.lane().nanos();
      // A client that has found no node fresh says `after_cut`.
      SimTransaction weak = branch.begin(Begin.newBuilder().setAfterCut(i % 2 == 1));
      assertThat(weak.number(id, "n")).isEqualTo(-1);
      assertThat((world.lane().nanos() - began) / 1_000_000).isLessThan(1000);
      assertThat(weak.snapshotAgeMillis()).isGreaterThan(15_000);
    }
  }
}
