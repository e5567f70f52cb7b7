package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.RevivalList;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** What a revival still loses, brings back or refuses. */
class LimitsOfRevivalTest {
  /** They are the catalog's majority too, and so hear what they would if the survivor had died. */
  @Test
  void aMajorityOfTheCatalogThatWasOnlyCutOffCommitsAndThenSetsItsDataAside() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode survivor = cluster.node(0);
          List<SimNode> lost = cluster.nodes().subList(1, 3);
          cluster.isolate(List.of(survivor));
          world.sleep(10_000);
          Admin.at(cluster, survivor).reviveAndAccept(lost);

          Checks.create(cluster.client(cluster.node(1)).branch("main"), "new", 1);
          world.network().heal();
          world.sleep(30_000);

          assertThat(lost).allMatch(node -> node.host().disksLost() == 1);
          for (SimNode node : cluster.nodes()) {
            assertThat(Checks.entities(cluster.client(node).branch("main"))).isEqualTo(31);
          }
        });
  }

  @Test
  void anEntryThatNeverCommittedIsAboveTheKeptStampAndAppearsOnlyIfAccepted() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          world.sleep(5000);
          SimNode survivor = cluster.leaderOf(1);
          List<SimNode> lost = cluster.nodes().stream().filter(node -> node != survivor).toList();
          SimTransaction dropped = cluster.client(survivor).branch("main").strong();
          dropped.get("root");
          dropped.create("dropped", "T", Map.of());
          cluster.isolate(List.of(survivor));
          assertThat(codeOf(dropped::commit)).isNotNull();
          assertThat(Checks.entities(cluster.client(lost.getFirst()).branch("main"))).isOne();
          lost.forEach(SimNode::crash);
          world.network().heal();
          Admin admin = Admin.at(cluster, survivor);
          long kept = admin.revive(lost).getQuarantined(0).getKeptStamp();

          SimBranch main = cluster.client().branch("main");
          assertThat(main.at(kept).get("dropped")).isNull();
          assertThatThrownBy(() -> Checks.entities(main)).hasMessageContaining("quarantined");
          admin.accept("main");
          assertThat(Checks.entities(main)).isEqualTo(2);
        });
  }

  @Test
  @KnownIssue(
      cause = "a majority cannot tell a revival from a dead minority",
      failsWith = "the acknowledged commit")
  void lostNodesThatWereOnlyCutOffAcknowledgeNothingThatIsSetAside() {
    Seeds.runUntilOneFails(
        6,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode survivor = cluster.node(0);
          cluster.isolate(List.of(survivor));
          world.sleep(10_000);
          Admin.at(cluster, survivor).reviveAndAccept(cluster.nodes().subList(1, 3));

          ErrorCode refusal =
              codeOf(() -> Checks.create(cluster.client(cluster.node(1)).branch("main"), "new", 1));
          world.network().heal();
          world.sleep(30_000);

          assertThat(Checks.entities(cluster.client(survivor).branch("main")))
              .as("the acknowledged commit")
              .isEqualTo(refusal == null ? 32 : 31);
        });
  }

  @Test
  @KnownIssue(
      cause = "the survivor cannot tell which of its last entries were committed",
      failsWith = "what the majority had dropped")
  void anEntryThatNeverCommittedDoesNotComeBack() {
    Seeds.runUntilOneFails(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          world.sleep(5000);
          SimNode survivor = cluster.leaderOf(1);
          List<SimNode> lost = cluster.nodes().stream().filter(node -> node != survivor).toList();
          SimTransaction dropped = cluster.client(survivor).branch("main").strong();
          dropped.get("root");
          dropped.create("dropped", "T", Map.of());
          cluster.isolate(List.of(survivor));
          assertThat(codeOf(dropped::commit)).isNotNull();
          assertThat(Checks.entities(cluster.client(lost.getFirst()).branch("main"))).isOne();
          lost.forEach(SimNode::crash);
          world.network().heal();

          Admin.at(cluster, survivor).reviveAndAccept(lost);

          assertThat(Checks.entities(cluster.client().branch("main")))
              .as("what the majority had dropped")
              .isOne();
        });
  }

  @Test
  void theCatalogIsRevivedThoughAShardHasNoReplicaLeft() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 6);
          List<SimNode> lost = new ArrayList<>(cluster.nodes());
          lost.remove(cluster.leaderOf(0));
          List<Integer> shards = List.copyOf(cluster.replication().groups());
          lost.forEach(SimNode::crash);
          world.sleep(10_000);
          Admin admin = Admin.at(cluster);
          assertThatThrownBy(() -> admin.revive(lost)).hasMessageContaining("--give-up-shard");

          RevivalList report = admin.givingUp(shards).revive(lost);

          assertThat(report.getRevivalsList()).allMatch(each -> each.getObstacle().isEmpty());
          assertThat(report.getQuarantined(0).getKeptStamp()).isZero();
          lost.forEach(SimNode::wipe);
          lost.forEach(SimNode::start);
          cluster.awaitHealthy();
          admin.accept("main");
          SimBranch main = cluster.client().branch("main");
          int left = Checks.entities(main);
          Checks.create(main, "later", 30);
          assertThat(left).isBetween(1, 30);
          assertThat(Checks.entities(main.fork("study"))).isEqualTo(left + 30);
        });
  }
}
