package org.branchgraph.sim.control;

import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Work that waits, although a majority of its shards' replicas runs. */
class StallsTest {
  @Test
  @KnownIssue(cause = "a boot looks like a rollback", failsWith = "in vain for: a leader")
  void aShardGoesOnAfterABootWhileAnotherVoterIsDown() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          cluster.node(2).crash();
          cluster.node(1).cutPower();
          world.sleep(10_000);
          cluster.node(1).start();
          world.await("a leader", 60_000, () -> cluster.replication().leaderOf(1) != null);
        });
  }

  @Test
  void aShardGoesOnWithADiskThatWasUnmountedForOneStartWhileAnotherIsReplaced() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          Runnable mount = cluster.node(2).host().unmount();
          cluster.node(1).wipe();
          cluster.node(2).start();
          world.sleep(10_000);
          mount.run();
          cluster.nodes().forEach(SimNode::start);
          world.await("a leader", 60_000, () -> cluster.replication().leaderOf(1) != null);
        });
  }
}
