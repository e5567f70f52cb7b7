package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A shard's former nodes, which hold the catalog too, go back to before the shard left them. */
class MovedShardRollbackTest {
  private static final int MAIN = 1;
  private static final String CAUSE =
      "two groups of one shard are compared by their terms, and no loss is recorded";

  /** Under some schedules the two logs meet, and a node halts before the loss can be read. */
  private static final String HALT =
      "broken invariant: (entries are applied in order|one leader in a term)";

  @Test
  @KnownIssue(cause = CAUSE, failsWith = "the commit of moved0|" + HALT)
  void aCommitAfterTheMoveIsKeptOrItsBranchIsQuarantined() {
    Seeds.runUntilOneFails(12, world -> assertKeptOrQuarantined(diverged(world, 0, 4), "moved0"));
  }

  @Test
  @KnownIssue(cause = CAUSE, failsWith = "the commit of restored0|" + HALT)
  void soIsACommitAfterTheRollback() {
    Seeds.runUntilOneFails(
        12,
        world -> {
          Divergence divergence = diverged(world, 6, 0);
          if (divergence.committedAfterRollback()) {
            assertKeptOrQuarantined(divergence, "restored0");
          }
        });
  }

  @Test
  void removedReplicasThatComeBackOnOldDisksNeverReplaceTheShard() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = Rollbacks.cluster(world, 9);
          List<SimNode> former = cluster.nodes().subList(3, 6);
          List<SimNode> later = cluster.nodes().subList(6, 9);
          Rollbacks.place(cluster, 0, 0, 1, 2);
          Rollbacks.place(cluster, 2, 0, 1, 2);
          Rollbacks.place(cluster, MAIN, 3, 4, 5);
          Checks.create(cluster.client().branch("main"), "base", 1);
          world.sleep(2000);
          List<Runnable> snapshots = Rollbacks.snapshot(former);
          Rollbacks.place(cluster, MAIN, 6, 7, 8);
          Checks.create(cluster.client().branch("main"), "moved", 1);
          world.sleep(2000);

          later.forEach(SimNode::crash);
          snapshots.forEach(Runnable::run);
          cluster.replication().forgetHistory();
          restart(world, former, 12);
          cluster.replication().forgetHistory();
          later.forEach(SimNode::start);
          world.sleep(30_000);

          SimBranch main = cluster.client(cluster.node(1)).branch("main");
          assertThat(main.strong().get("moved0")).as("the commit after the move").isNotNull();
        });
  }

  private record Divergence(SimBranch main, boolean committedAfterRollback) {}

  private static void assertKeptOrQuarantined(Divergence divergence, String id) {
    try {
      assertThat(divergence.main().strong().get(id)).as("the commit of " + id).isNotNull();
    } catch (ClientError refusal) {
      assertThat(refusal).hasMessageContaining("quarantined");
    }
  }

  /** Each restart raises a group's term, so the two counts decide which seems to be further. */
  private static Divergence diverged(World world, int restartsOfLater, int restartsOfFormer) {
    SimCluster cluster = Rollbacks.cluster(world, 6);
    List<SimNode> former = cluster.nodes().subList(0, 3);
    List<SimNode> later = cluster.nodes().subList(3, 6);
    for (int group = 0; group < 3; group++) {
      Rollbacks.place(cluster, group, 0, 1, 2);
    }
    Checks.create(cluster.client().branch("main"), "base", 1);
    world.sleep(2000);
    List<Runnable> snapshots = Rollbacks.snapshot(former);
    Rollbacks.place(cluster, MAIN, 3, 4, 5);
    Checks.create(cluster.client().branch("main"), "moved", 1);
    restart(world, later, restartsOfLater);
    world.sleep(2000);

    cluster.nodes().forEach(SimNode::crash);
    snapshots.forEach(Runnable::run);
    cluster.replication().forgetHistory();
    former.forEach(SimNode::start);
    world.sleep(20_000);
    restart(world, former, restartsOfFormer);
    SimBranch main = cluster.client(cluster.node(1)).branch("main");
    boolean committed = codeOf(() -> Checks.create(main, "restored", 1)) == null;

    cluster.replication().forgetHistory();
    later.forEach(SimNode::start);
    world.sleep(30_000);
    return new Divergence(main, committed);
  }

  private static void restart(World world, List<SimNode> nodes, int times) {
    for (int i = 0; i < times; i++) {
      nodes.forEach(SimNode::crash);
      nodes.forEach(SimNode::start);
      world.sleep(10_000);
    }
  }
}
