package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** What a revival still loses, brings back or refuses. */
class LimitsOfRevivalTest {
  @Test
  @KnownIssue(
      cause = "a majority cannot tell a revival from a dead minority",
      failsWith = "the acknowledged commit")
  void lostNodesThatWereOnlyCutOffAcknowledgeNothingThatIsSetAside() {
    Seeds.run(
        1,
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
          Admin.at(cluster, survivor).reviveAndAccept(lost);
          assertThat(Checks.entities(cluster.client().branch("main")))
              .as("what the majority had dropped")
              .isOne();
        });
  }

  @Test
  @KnownIssue(
      cause = "the catalog is revived with all shards or not at all",
      failsWith = "the catalog cannot be revived")
  void theCatalogIsRevivedThoughAShardHasNoReplicaLeft() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 6);
          List<SimNode> lost = new ArrayList<>(cluster.nodes());
          lost.remove(cluster.leaderOf(0));
          lost.forEach(SimNode::crash);
          world.sleep(10_000);
          assertThat(Admin.at(cluster).revive(lost).getRevivals(0).getSurvivor()).isNotEmpty();
        });
  }
}
