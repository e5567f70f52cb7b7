package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import org.branchgraph.pump.Inspector;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimWorkers;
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

  @Test
  @KnownIssue(
      cause = "only the catalog can confirm that nothing was pruned meanwhile",
      failsWith = "the digest's error")
  void aDigestNeedsNoCatalog() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimBranch main = cluster.client().branch("main");
          cluster.nodes().forEach(node -> cluster.replication().hold(0, node.address()));
          world.sleep(5000);
          assertThat(Checks.entities(main)).isEqualTo(31);
          Inspector inspector = new Inspector(cluster.client().remote(), new SimWorkers(world, 1));
          assertThat(codeOf(() -> inspector.digests(List.of("main"), 0)))
              .as("the digest's error")
              .isNull();
        });
  }
}
