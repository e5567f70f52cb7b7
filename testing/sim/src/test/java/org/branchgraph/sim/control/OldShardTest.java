package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.Revival;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * Of a shard's three nodes one was down, one is rolled back and one is lost, and the operator runs
 * {@code retire --lost}.
 */
class OldShardTest {
  private static final int MAIN = 1;
  private static final int FORKS = 2;

  @Test
  void aSplitThatIsLostIsTakenBack() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = staged(world, MAIN);

          lose(cluster, () -> Rollbacks.split(cluster, MAIN));

          cluster.acceptAllBranches();
          Checks.create(cluster.client().branch("main"), "later", 30);
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(61);
        });
  }

  @Test
  void aSplitThatIsLostIsKeptIfItsChildLivesOnElsewhere() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = staged(world, MAIN);

          lose(
              cluster,
              () -> {
                Rollbacks.split(cluster, MAIN);
                Rollbacks.place(cluster, FORKS + 1, 0, 1, 4);
              });

          cluster.acceptAllBranches();
          Checks.create(cluster.client().branch("main"), "later", 30);
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(61);
          long end = Rollbacks.shard(cluster, MAIN).getTo();
          assertThat(StoredShards.all(cluster.leaderOf(MAIN).host().store()))
              .filteredOn(shard -> shard.getId() == MAIN)
              .extracting(Shard::getTo)
              .containsExactly(end);
        });
  }

  @Test
  @KnownIssue(
      cause = "lost splits are either all taken back or all kept",
      failsWith = "only some live on")
  void ofTwoSplitsThatAreLostOnlyOneChildMayLiveOn() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = staged(world, MAIN);

          lose(
              cluster,
              () -> {
                Rollbacks.split(cluster, MAIN);
                Rollbacks.split(cluster, MAIN);
                Rollbacks.place(cluster, FORKS + 2, 0, 1, 4);
              });

          cluster.acceptAllBranches();
          assertThat(Checks.entities(cluster.client().branch("main"))).isEqualTo(31);
        });
  }

  @Test
  @KnownIssue(
      cause = "a snapshot that skips a split erases the child's old records without asking",
      failsWith = "no replica with its data")
  void aReplicaThatMissedASplitKeepsTheLastRecordsOfAChildThatIsLost() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = staged(world, MAIN);
          List<SimNode> lost = cluster.nodes().subList(3, 5);
          cluster.node(2).crash();
          Rollbacks.split(cluster, MAIN);
          Rollbacks.place(cluster, MAIN, 0, 2, 4);
          lost.forEach(SimNode::crash);
          cluster.node(2).start();
          world.sleep(30_000);

          assertThat(Admin.at(cluster).plan(lost).getRevivalsList())
              .extracting(Revival::getObstacle)
              .containsOnly("");
        });
  }

  @Test
  void allNodesForgetWhatAForkInheritedOfTheLostCommits() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = staged(world, MAIN);

          lose(
              cluster,
              () -> {
                Checks.create(cluster.client().branch("main"), "lost", 1);
                cluster.client().branch("main").fork("study");
                for (int i = 0; i < 5; i++) {
                  assertThat(cluster.nodes().subList(0, 2))
                      .allMatch(it -> sees(cluster, it, "lost0"));
                }
              });

          cluster.acceptAllBranches();
          world.sleep(2000);
          assertThat(cluster.nodes().subList(0, 4)).noneMatch(it -> sees(cluster, it, "lost0"));
          CatalogView view = cluster.node(0).gateway().catalog().view();
          assertThat(RevivalLog.ids(view)).as("what the nodes' caches go by").hasSize(1);
          assertThat(CatalogScalar.REVIVALS.in(view)).as("what clients' caches go by").isOne();
        });
  }

  @Test
  void aRebaseThatIsLostIsTakenBack() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = staged(world, FORKS);
          Checks.create(cluster.client().branch("main").fork("study"), "work", 1);
          Checks.create(cluster.client().branch("main"), "news", 1);

          LostNodeReply reply = lose(cluster, () -> Rollbacks.rebase(cluster.client(), "study"));

          long kept = reply.getRevived().getQuarantined(0).getKeptStamp();
          assertThat(cluster.client().branch("study").at(kept).get("work0")).isNotNull();
          cluster.acceptAllBranches();
          assertThat(sees(cluster, cluster.node(0), "work0")).isTrue();
        });
  }

  @Test
  void anUndeletionThatIsLostIsMadeAgain() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = staged(world, FORKS);
          cluster.client().branch("main").fork("study");
          cluster.client().deleteBranch("study");
          BranchName study = BranchName.newBuilder().setName("study").build();

          lose(cluster, () -> cluster.client().call(BranchesGrpc.getUndeleteBranchMethod(), study));

          cluster.acceptAllBranches();
          Checks.create(cluster.client().branch("study"), "later", 1);
        });
  }

  private static boolean sees(SimCluster cluster, SimNode node, String id) {
    return cluster.client(node).branch("study").read(tx -> tx.get(id) != null);
  }

  private static LostNodeReply lose(SimCluster cluster, Runnable work) {
    LostNodeReply reply =
        cluster.declareLost(Rollbacks.loseAlone(cluster.nodes().subList(2, 5), cluster, work));
    cluster.world().sleep(15_000);
    return reply;
  }

  /** That shard is on the last three nodes, and the other groups are on the first three. */
  private static SimCluster staged(World world, int shard) {
    SimCluster cluster = Rollbacks.cluster(world, 5);
    Rollbacks.place(cluster, 0, 0, 1, 2);
    Rollbacks.place(cluster, MAIN + FORKS - shard, 0, 1, 2);
    Rollbacks.place(cluster, shard, 2, 3, 4);
    Checks.create(cluster.client().branch("main"), "old", 30);
    return cluster;
  }
}
