package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.assertRefused;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;
import static org.branchgraph.sim.control.Checks.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

class PlacementControllerTest {
  private static Writer trickle(SimCluster cluster) {
    return new Writer(cluster, cluster.client().branch("main"), 2, 200);
  }

  @Test
  void aWipedNodeRejoinsTheSameClusterEvenIfItFoundedIt() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          String id = cluster.status().getClusterId();
          Writer writer = trickle(cluster);

          for (SimNode node : cluster.nodes()) {
            node.crash();
            node.wipe();
            node.start();
            awaitSettled(cluster, status -> node.isReady());
          }

          writer.stopAndCheck();
          assertThat(cluster.status().getClusterId()).isEqualTo(id);
        });
  }

  @Test
  void aDeadNodesReplicasAreRebuiltAndItIsFilledAgainWhenItReturns() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(5));
          Writer writer = trickle(cluster);
          SimNode victim = world.pick(cluster.nodes());

          victim.crash();
          awaitSettled(cluster, status -> node(status, victim.name()).getReplicas() == 0);
          victim.start();
          awaitSettled(cluster, status -> node(status, victim.name()).getReplicas() >= 4);

          writer.stopAndCheck();
        });
  }

  @Test
  void aClusterGrowsAndShrinksUntilNoFounderIsLeft() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          Writer writer = trickle(cluster);
          assertRefused(ErrorCode.INVALID_ARGUMENT, () -> cluster.retire(cluster.node(0)));

          IntStream.range(3, 12).forEach(unused -> cluster.addNode());
          awaitSettled(
              cluster,
              status ->
                  status.getNodesCount() == 12
                      && status.getNodesList().stream()
                          .allMatch(node -> node.getReplicas() >= 1 && node.getReplicas() <= 3));
          List<SimNode> leaving = cluster.nodes().subList(0, 6);
          leaving.forEach(cluster::retire);
          awaitSettled(
              cluster,
              status ->
                  leaving.stream()
                      .allMatch(
                          each ->
                              node(status, each.name()).getState() == NodeStatus.State.RETIRED));
          assertThat(writer.failures).isZero();
          assertThat(writer.slowestMillis)
              .as("the slowest commit, in simulated time")
              .isLessThan(500);
          leaving.forEach(SimNode::crash);

          writer.stopAndCheck();
          assertThat(cluster.status().getHealthy()).isTrue();
          assertThat(entities(cluster.client().branch("main").fork("after"))).isPositive();
        });
  }

  @Test
  void aHotBranchSpreadsOnlyWhereThatHelps() {
    Seeds.run(
        2,
        world -> {
          int nodes = world.seed() % 2 == 0 ? 3 : 6;
          SimCluster cluster =
              SimCluster.start(
                  world, SimSpec.of(nodes).withLanes(2).withRules(rules -> rules.setSplitLoad(50)));
          SimBranch hot = cluster.client().branch("main").fork("hot");
          cluster.nodes().forEach(node -> node.host().setSlowness(80));
          // If clients keep every node busy, none has room for a half, and a split does not help.
          List<String> replicas = cluster.shardOf(hot, "root").getReplicasList();
          List<SimNode> gateways = new ArrayList<>(cluster.nodes());
          cluster.nodes().stream()
              .filter(node -> !replicas.contains(node.name()))
              .findFirst()
              .ifPresent(gateways::remove);
          Writer writer = new Writer(cluster, hot, 24, 10, gateways.toArray(SimNode[]::new));

          world.sleep(45_000);

          writer.stopAndCheck();
          List<String> leaders =
              cluster.status().getShardsList().stream()
                  .filter(shard -> shard.getFrom() < Keys.firstPosition(hot.id() + 1))
                  .filter(shard -> shard.getTo() > Keys.firstPosition(hot.id()))
                  .map(ShardStatus::getLeader)
                  .toList();
          assertThat(leaders.size() > 1).isEqualTo(nodes > 3);
          assertThat(Set.copyOf(leaders).size() > 1).isEqualTo(nodes > 3);
        });
  }

  @Test
  void theBacklogOfAnOutageIsNotTakenForOverload() {
    Seeds.run(
        1,
        world -> {
          SimSpec spec = SimSpec.of(6).withLanes(2).withRules(rules -> rules.setSplitLoad(20));
          SimCluster cluster = SimCluster.start(world, spec);
          SimBranch hot = cluster.client().branch("main").fork("hot");
          List<String> replicas = cluster.shardOf(hot, "root").getReplicasList();
          List<SimNode> majority =
              cluster.nodes().stream()
                  .filter(node -> replicas.subList(1, 3).contains(node.name()))
                  .toList();
          int shards = cluster.status().getShardsCount();
          majority.forEach(SimNode::pause);
          world.sleep(15_000);

          majority.forEach(SimNode::resume);
          cluster.nodes().forEach(node -> node.host().setSlowness(80));
          Writer writer = new Writer(cluster, hot, 24, 10);
          world.sleep(12_000);

          assertThat(cluster.status().getShardsCount()).isEqualTo(shards);
          awaitSettled(cluster, status -> status.getShardsCount() > shards);
          writer.stopAndCheck();
        });
  }

  @Test
  void aRollingRestartFailsNoCommit() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          Writer writer = new Writer(cluster, cluster.client().branch("main"), 4, 20);

          for (SimNode node : cluster.nodes()) {
            node.stop();
            world.sleep(1000);
            node.start();
            cluster.awaitHealthy();
          }

          writer.stopAndCheck();
          assertThat(writer.failures).isZero();
          assertThat(writer.slowestMillis)
              .as("the slowest commit, in simulated time")
              .isLessThan(500);
        });
  }

  @Test
  void theShardsThatLargeBranchesSplitOffGoWithThem() {
    Seeds.run(
        1,
        world -> {
          SimSpec spec = SimSpec.of(1).withLanes(1).withRetention(600_000);
          SimCluster cluster =
              SimCluster.start(world, spec.withRules(rules -> rules.setSplitBytes(20_000)));
          SimClient client = cluster.client();
          for (int night = 0; night < 3; night++) {
            SimBranch large = client.branch("main").fork("large");
            create(large, "e", 2000);
            int before = cluster.status().getShardsCount();
            awaitSettled(cluster, status -> status.getShardsCount() >= before + 3);
            assertThat(entities(large)).isEqualTo(2001);
            client.deleteBranch("large");
          }

          world.sleep(Duration.ofHours(3).toMillis());

          assertThat(cluster.status().getShardsList())
              .as("the catalog, main's shard, and two for forks")
              .hasSize(4);
          SimBranch late = client.branch("main").fork("late");
          create(late, "e", 1);
          assertThat(entities(late)).isEqualTo(2);
        });
  }

  @Test
  void aClusterGoesOnSplittingOnceItHasMadeMoreShardsThanStampsCanTellApart() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(2, 1));
          Gateway gateway = cluster.node(0).gateway();
          Consumer<Catalog.Update> age =
              update -> CatalogScalar.LAST_SHARD_ID.set(update, Stamps.ISSUERS - 2);
          var unused =
              gateway
                  .lane()
                  .submit(
                      () -> {
                        gateway.catalog().change(gateway.lane().deadline(5000), age);
                        return Done.DONE;
                      });
          world.sleep(1000);
          Writer writer = new Writer(cluster, cluster.client().branch("main"), 4, 20);

          for (int shard : List.of(1, 2, Stamps.ISSUERS - 1)) {
            SplitRequest split = SplitRequest.newBuilder().setShard(shard).build();
            cluster.client().call(ClusterGrpc.getSplitShardMethod(), split);
            awaitSettled(cluster, status -> true);
          }
          cluster.nodes().forEach(SimNode::crash);
          cluster.nodes().forEach(SimNode::start);
          cluster.awaitHealthy();
          ClusterStatus status = cluster.status();

          writer.stopAndCheck();
          assertThat(status.getShardsList().stream().map(shard -> Stamps.issuerOf(shard.getId())))
              .containsExactlyInAnyOrder(0, 1, 2, 3, Stamps.ISSUERS - 1, 4, 5);
        });
  }

  @Test
  void splitsAndMovesSurviveFaults() {
    Seeds.run(
        12,
        world -> {
          SimSpec spec = SimSpec.of(5).withShards(2, 1);
          SimCluster cluster =
              SimCluster.start(world, spec.withRules(rules -> rules.setAbsentAfterMillis(4000)));
          Writer writer = trickle(cluster);
          Nemesis nemesis = Nemesis.start(cluster, Nemesis.someFaults(world), 1500);

          for (int i = 0; i < 25; i++) {
            ClientError.codeOf(() -> changeSomething(cluster));
            world.sleep(1000);
          }

          nemesis.stop();
          awaitSettled(cluster, status -> true);
          writer.stopAndCheck();
        });
  }

  private static void changeSomething(SimCluster cluster) {
    World world = cluster.world();
    ShardStatus shard = world.pick(cluster.status().getShardsList());
    if (world.chance(0.4)) {
      SplitRequest split = SplitRequest.newBuilder().setShard(shard.getId()).build();
      cluster.client().callOnce(ClusterGrpc.getSplitShardMethod(), split);
    } else {
      MoveRequest.Builder move = MoveRequest.newBuilder().setShard(shard.getId());
      move.setFrom(world.pick(shard.getReplicasList())).setTo(world.pick(cluster.nodes()).name());
      cluster.client().callOnce(ClusterGrpc.getMoveReplicaMethod(), move.build());
    }
  }
}
