package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Stalls after a change of members that a node has missed, or that a fault has interrupted. */
class MissedChangesTest {
  @Test
  void aNodeThatBootsWhileItRefillsDoesNotWaitForItsFormerDisk() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode node = cluster.bystander();
          node.wipe();
          node.start();
          while (!cluster.replication().hasLearnerOn(node.address())) {
            world.sleep(1);
          }
          node.cutPower();
          node.start();
          cluster.awaitHealthy();
          assertThat(Checks.entities(cluster.client(node).branch("main"))).isEqualTo(31);
        });
  }

  @Test
  void aNodeThatLearnsOfAReturnAndARetirementAtOnceShutsOutOnlyTheRetired() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.empty(world, SimSpec.of(4));
          cluster.issueCertificates();
          for (int i = 0; i < 4; i++) {
            // Only until the upgrade is finished can a key return.
            SimNode node = cluster.addNode();
            node.crash();
            node.install(new ClusterVersion("0.4.1", 1, ClusterVersion.SINCE_0_4_1));
            node.start();
          }
          cluster.awaitHealthy();
          retire(cluster, 3);
          cluster.node(3).stop();
          world.sleep(2000);
          cluster.node(1).host().store().flush();
          cluster.node(1).stop();
          cluster
              .client()
              .call(
                  ClusterGrpc.getRetireNodeMethod(),
                  RetireRequest.newBuilder().setNode("n3").setCancel(true).build());

          cluster.node(3).start();

          retire(cluster, 0);
          cluster.node(0).stop();
          world.sleep(1000);
          cluster.node(2).crash();

          cluster.node(1).start();
          world.sleep(5000);
          assertThat(codeOf(() -> cluster.client(cluster.node(3)).branch("main").fork("study")))
              .as("the fork's error")
              .isNull();
        });
  }

  @Test
  void aMoveOutlastsALostDiskThoughItsLeaverWasSilentForAMoment() {
    Seeds.run(4, world -> loseTheLeaderInAMove(world, false));
  }

  @Test
  void soItDoesThoughItsLeaverWasDown() {
    Seeds.run(1, world -> loseTheLeaderInAMove(world, true));
  }

  private static void loseTheLeaderInAMove(World world, boolean leaverIsDown) {
    SimCluster cluster = Outages.filled(world, 3);
    List<SimNode> others = new ArrayList<>(cluster.nodes());
    SimNode spare = Outages.addSpare(cluster);
    world.sleep(3000);
    SimNode leader = cluster.leaderOf(1);
    others.remove(leader);
    cluster.replication().hold(1, others.getFirst().address());
    if (leaverIsDown) {
      others.getFirst().crash();
      // `await` would poll every 2 s, and could miss the whole repair.
      for (long end = world.millis() + 1_000_000;
          GroupChanges.of(leader.gateway().catalog().view(), 1) == null;
          world.sleep(10)) {
        assertThat(world.millis()).as("the wait for the repair").isLessThan(end);
      }
    } else {
      var move =
          MoveRequest.newBuilder()
              .setShard(1)
              .setFrom(others.getFirst().name())
              .setTo(spare.name());
      cluster.client(leader).call(ClusterGrpc.getMoveReplicaMethod(), move.build());
    }
    world.sleep(700);
    // The first change of voters then takes a while to commit.
    others.getLast().host().setDiskStuck(true);
    world.sleep(3000);

    leader.wipe();
    others.getLast().host().setDiskStuck(false);
    world.sleep(100);
    others.getFirst().start();
    cluster.replication().releaseAll();

    world.await("a leader", 60_000, () -> cluster.replication().leaderOf(1) != null);
  }

  private static void retire(SimCluster cluster, int index) {
    cluster.retire(cluster.node(index));
    cluster
        .world()
        .await(
            "the retirement",
            120_000,
            () -> cluster.status().getNodes(index).getState() == NodeStatus.State.RETIRED);
    cluster.world().sleep(1000);
  }
}
