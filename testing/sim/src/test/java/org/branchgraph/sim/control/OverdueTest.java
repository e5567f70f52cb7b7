package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.node;

import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** What {@code status} says of work that is stuck while every shard is whole. */
class OverdueTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRules(rules -> rules.setBalance(false));

  @Test
  void aMoveThatIsStuckIsAProblemUntilItEnds() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimNode spare = cluster.addNode();
          awaitSettled(cluster, status -> spare.isReady());
          cluster.replication().hold(1, spare.address());
          var move = MoveRequest.newBuilder().setShard(1).setFrom(cluster.node(0).name());
          cluster.client().call(ClusterGrpc.getMoveReplicaMethod(), move.build());

          world.sleep(30_000);
          assertThat(cluster.status().getProblemsList()).isEmpty();
          world.sleep(120_000);
          ClusterStatus stuck = cluster.status();
          assertThat(stuck.getHealthy()).isTrue();
          assertThat(stuck.getProblemsList())
              .containsExactly(
                  "A move or split is overdue: shard 1 (copying to %s for 2 min)."
                      .formatted(spare.name()));

          cluster.replication().releaseAll();
          assertThat(awaitSettled(cluster, status -> true).getProblemsList()).isEmpty();
        });
  }

  @Test
  void aRetirementWithNowhereToGoIsAProblemUntilItEnds() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimNode spare = cluster.addNode();
          awaitSettled(cluster, status -> spare.isReady());
          spare.crash();
          world.sleep(3000);
          String leaving = cluster.node(0).name();
          cluster.retire(cluster.node(0));

          world.sleep(30_000);
          assertThat(cluster.status().getProblemsList())
              .noneMatch(line -> line.contains("overdue"));
          world.sleep(120_000);
          assertThat(cluster.status().getProblemsList())
              .contains(
                  "A retirement is overdue: " + leaving + " (no replica has left for 2 min).");

          spare.start();
          ClusterStatus done =
              awaitSettled(
                  cluster, status -> node(status, leaving).getState() == NodeStatus.State.RETIRED);
          assertThat(done.getProblemsList()).isEmpty();
        });
  }
}
