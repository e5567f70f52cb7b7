package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.create;

import java.util.function.IntSupplier;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a node's replicas are rebuilt. */
class RepairTimingTest {
  private static final SimSpec SPEC =
      SimSpec.of(4)
          .withShards(1, 1)
          .withRules(
              rules -> rules.setAbsentAfterMillis(4000).setBalance(false).setSplitBytes(1L << 60));

  @ParameterizedTest
  @CsvSource({"1, 4000, 20000", "1000000000, 40000, 56000"})
  void aNodeWithMuchDataIsAwaitedUpToTenTimesAsLong(long sizeFactor, long least, long most) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          cluster.nodes().forEach(node -> node.host().store().setSizeFactor(sizeFactor));
          create(cluster.client().branch("main"), "e", 200);
          world.sleep(30_000);
          SimNode silent = cluster.leaderOf(1);
          long began = world.millis();

          silent.crash();
          world.sleep(3000);
          while (cluster.shardAt(1L << 32).getReplicasList().contains(silent.name())
              && world.millis() - began <= most) {
            world.sleep(1000);
          }

          assertThat(world.millis() - began).isBetween(least, most);
        });
  }

  @Test
  void sixCopiesToAnEmptyNodeBeginTogether() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(8, 1));
          create(cluster.client().branch("main"), "e", 200);
          SimNode empty = cluster.bystander();
          empty.wipe();
          empty.start();
          IntSupplier shards = () -> StoredShards.all(empty.host().store()).size();

          world.await("the first shard", 60_000, () -> shards.getAsInt() > 0);
          world.sleep(2500);

          assertThat(shards.getAsInt()).isGreaterThanOrEqualTo(5);
        });
  }
}
