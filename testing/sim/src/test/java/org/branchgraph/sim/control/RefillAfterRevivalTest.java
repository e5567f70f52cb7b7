package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.junit.jupiter.api.Test;

/** In virtual time, since on real processes the sum of many copies measures the machine. */
class RefillAfterRevivalTest {
  @Test
  void sevenGroupsHaveAllTheirReplicasWithinAMinute() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(3, 3));
          Checks.create(cluster.client().branch("main"), "old", 5);
          cluster.node(2).crash();
          world.sleep(world.random().nextLong(20_000));
          cluster.node(1).crash();
          world.sleep(world.random().nextLong(5000, 30_000));
          Admin.at(cluster, cluster.node(0)).reviveAndAccept(cluster.nodes().subList(1, 3));
          var survivor = cluster.client(cluster.node(0));
          while (ClientError.codeOf(() -> Checks.create(survivor.branch("main"), "new", 1))
              != null) {
            world.sleep(100);
          }

          long began = world.millis();
          cluster.node(1).start();
          cluster.node(2).wipe();
          cluster.node(2).start();
          var settled =
              Checks.awaitSettled(
                  cluster,
                  status ->
                      status.getShardsList().stream().allMatch(s -> s.getReplicasCount() == 3));

          assertThat(settled.getShardsCount()).isEqualTo(7);
          assertThat(world.millis() - began).isLessThan(60_000);
        });
  }
}
