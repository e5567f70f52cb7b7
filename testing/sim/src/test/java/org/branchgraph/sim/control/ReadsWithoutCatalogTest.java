package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.GetCommitRequest;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.TableRequest;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.pump.Inspector;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Long reads on a node that reaches every shard, but no catalog. */
class ReadsWithoutCatalogTest {
  @Test
  void longReadsGiveTheSameAnswers() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimClient client = cluster.client();
          long stamp =
              client.branch("main").fork("study").write(tx -> tx.set("old0", Map.of("level", 1)));
          List<Object> answers = answers(client, stamp);

          loseTheCatalog(cluster);

          assertThat(answers(client, stamp)).isEqualTo(answers);
          assertThat(digest(world, client, "main")).as("the digest's error").isNull();
        });
  }

  @Test
  @KnownIssue(cause = "only the catalog knows of a new branch", failsWith = "the digest's error")
  void soDoesADigestOfAGlob() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          loseTheCatalog(cluster);

          assertThat(digest(world, cluster.client(), "*")).as("the digest's error").isNull();
        });
  }

  @Test
  void aNodeThatMissedADeletionDoesNotReadTheNamesFormerBranch() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode starved = cluster.bystander();
          SimClient other = cluster.client(cluster.leaderOf(0));
          other.branch("main").fork("study");
          world.sleep(1000);
          cluster.starveOfCatalog(starved);
          world.sleep(5000);

          other.deleteBranch("study");
          other.branch("main").fork("study");

          assertThat(digest(world, cluster.client(starved), "study"))
              .isEqualTo(ErrorCode.UNAVAILABLE);
        });
  }

  @Test
  void norAStampThatWasPrunedMeanwhile() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withRetention(3000));
          SimBranch main = cluster.client(cluster.leaderOf(0)).branch("main");
          // A leader that does not hear the catalog prunes nothing, and rightly still answers.
          List<SimNode> leaders =
              List.of(cluster.leaderOf(0), cluster.leaderOf(cluster.shardOf(main, "root").getId()));
          SimNode starved =
              world.pick(cluster.nodes().stream().filter(node -> !leaders.contains(node)).toList());
          long stamp = main.write(tx -> tx.set("root", Map.of("level", 1)));
          main.write(tx -> tx.set("root", Map.of("level", 2)));
          cluster.starveOfCatalog(starved);
          world.sleep(120_000);

          PageRequest page = PageRequest.newBuilder().setTo(Snapshots.of(main.id(), stamp)).build();
          assertThat(codeOf(() -> cluster.client(starved).call(CompareGrpc.getDiffMethod(), page)))
              .isEqualTo(ErrorCode.UNAVAILABLE);
        });
  }

  private static void loseTheCatalog(SimCluster cluster) {
    cluster.nodes().forEach(node -> cluster.replication().hold(0, node.address()));
    cluster.world().sleep(5000);
  }

  private static ErrorCode digest(World world, SimClient client, String pattern) {
    Inspector inspector = new Inspector(client.remote(), new SimWorkers(world, 1));
    return codeOf(() -> inspector.digests(List.of(pattern), 0));
  }

  private static List<Object> answers(SimClient client, long stamp) {
    var page = PageRequest.newBuilder().setTo(Snapshots.of(client.branch("study").id(), stamp));
    var table = TableRequest.newBuilder().addBranches("study").addIds("old0").addProps("level");
    var history = HistoryRequest.newBuilder().setBranch("study").setId("old0");
    var commit = GetCommitRequest.newBuilder().setBranch("study").setStamp(stamp);
    return List.of(
        client.call(CompareGrpc.getDiffMethod(), page.build()),
        client.call(CompareGrpc.getDigestMethod(), page.build()),
        client.call(CompareGrpc.getTableMethod(), table.build()).getRows(0).toBuilder()
            .clearStamp()
            .build(),
        client.call(CompareGrpc.getHistoryMethod(), history.build()),
        client.call(CommitsGrpc.getGetCommitMethod(), commit.build()),
        client.call(
            CommitsGrpc.getLogMethod(), LogRequest.newBuilder().setBranch("study").build()));
  }
}
