package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.core.cluster.NodeState;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** The catalog's disks go back in time, while those of the shards do not. */
class OldCatalogTest {
  private static final int MAIN = 1;

  @Test
  void replicasThatTheCatalogHasForgottenAreKept() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = nineNodes(world);
          List<Runnable> snapshots = Rollbacks.snapshot(cluster.nodes().subList(0, 3));
          Rollbacks.place(cluster, MAIN, 6, 7, 8);
          cluster.nodes().forEach(SimNode::cutPower);
          snapshots.forEach(Runnable::run);
          cluster.replication().forgetHistory();
          cluster.nodes().forEach(SimNode::start);
          world.sleep(60_000);

          for (SimNode holder : cluster.nodes().subList(6, 9)) {
            assertThat(new NodeState(holder.host().store()).tenancies())
                .as("the replicas on %s", holder)
                .anyMatch(each -> each.getGroup() == MAIN);
          }
        });
  }

  /** The catalog is on the first three, and both shards are on the next three. */
  private static SimCluster nineNodes(World world) {
    SimCluster cluster = Rollbacks.cluster(world, 9);
    Rollbacks.place(cluster, 0, 0, 1, 2);
    Rollbacks.place(cluster, MAIN, 3, 4, 5);
    Rollbacks.place(cluster, 2, 3, 4, 5);
    Checks.create(cluster.client().branch("main"), "old", 30);
    return cluster;
  }
}
