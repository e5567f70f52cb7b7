package org.branchgraph.sim.control;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Once a deletion has returned, no node that is connected takes the branch for alive. */
class DeletedNamesTest {
  private static final int NODES = 6;

  @Test
  void aNodeThatMissedTheDeletionShowsNothingOfTheBranchWhenItIsBack() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          for (int round = 0; round < 12; round++) {
            SimNode away = world.pick(cluster.nodes());
            SimClient owner = cluster.client(other(cluster, away)).withTimeout(30_000);
            SimBranch fork = owner.branch("main").fork("study");
            long past = fork.latestStamp();
            SimBranch handle = cluster.client(away).withTimeout(30_000).branch("study");
            assertThat(handle.weak().get(Keys.ROOT)).isNotNull();

            away.pause();
            owner.deleteBranch("study");
            away.resume();

            Runnable weak = () -> handle.weak().get(Keys.ROOT);
            Runnable old = () -> handle.at(past).get(Keys.ROOT);
            Checks.assertRefused(ErrorCode.NOT_FOUND, (round % 2 == 0 ? weak : old)::run);
            cluster.awaitHealthy();
          }
        });
  }

  @Test
  void withoutTheCatalogANameMeansItsPresentBranchOrIsUnavailable() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          SimClient owner = cluster.client().withTimeout(30_000);
          owner.branch("main").fork("kept");

          for (int i = 0; i < 30; i++) {
            owner.branch("main").fork("study");
            owner.deleteBranch("study");
          }
          owner.branch("main").fork("study");
          world.sleep(1000);
          owner.deleteBranch("study");
          SimBranch second = owner.branch("main").fork("study");
          cluster.nodes().forEach(node -> cluster.replication().hold(0, node.address()));
          cluster.nodes().forEach(SimNode::pause);
          world.sleep(4000);
          cluster.nodes().forEach(SimNode::resume);

          for (SimNode node : cluster.nodes()) {
            SimClient client = cluster.client(node).withTimeout(10_000);
            assertThat(client.branch("kept").weak().get(Keys.ROOT)).isNotNull();
            try {
              assertThat(client.branch("study").id()).isEqualTo(second.id());
            } catch (ClientError refused) {
              assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            }
          }
        });
  }

  @Test
  void aNodeThatNobodyAnswersRefusesNamesUnlessItIsCutOff() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          SimNode bystander = cluster.node(NODES - 1);
          SimClient client = cluster.client(bystander).withTimeout(10_000);
          client.branch("main").fork("study");
          List<SimNode> others = cluster.nodes().subList(0, NODES - 1);

          others.forEach(SimNode::pause);
          world.sleep(5000);
          Checks.assertRefused(ErrorCode.UNAVAILABLE, () -> client.branch("study"));
          Checks.assertRefused(ErrorCode.UNAVAILABLE, client::branches);

          others.forEach(SimNode::resume);
          cluster.isolate(List.of(bystander));
          assertThat(client.branch("study").name()).isEqualTo("study");
          Checks.assertRefused(ErrorCode.UNAVAILABLE, client::branches);
        });
  }

  @Test
  void aReplicaThatIsJoiningDoesNotVouchForADeletedBranch() {
    Seeds.run(4, world -> deleteDuringMove(world, true));
  }

  @Test
  void aReplicaThatHasJustLeftDoesNotVouchForADeletedBranch() {
    Seeds.run(4, world -> deleteDuringMove(world, false));
  }

  @Test
  void aReplicaThatOnlyItsLeaderHasReachedDoesNotVouchForADeletedBranch() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode steward = cluster.leaderOf(0);
          SimClient owner = cluster.client(steward).withTimeout(30_000);
          SimBranch fork = owner.branch("main").fork("study");
          SimNode leader = cluster.leaderOf(cluster.shardOf(fork, Keys.ROOT).getId());
          assertThat(leader).isNotEqualTo(steward);
          SimNode away =
              cluster.nodes().stream()
                  .filter(node -> !node.equals(steward) && !node.equals(leader))
                  .findAny()
                  .orElseThrow();
          SimClient reader = cluster.client(away).withTimeout(1000);
          reader.branch("study");

          cluster.isolate(List.of(away));
          world.sleep(12_000);
          world.network().mend(leader.address(), away.address());
          world.network().mend(away.address(), leader.address());
          fork.write(tx -> tx.set(Keys.ROOT, Map.of("level", 1)));
          world.sleep(500);
          cluster.isolate(List.of(away));
          owner.deleteBranch("study");

          assertThat(reader.branch("study").info().getUnconfirmed()).isTrue();
        });
  }

  private static void deleteDuringMove(World world, boolean cutsOffJoiner) {
    SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES).withLanes(1));
    SimBranch fork = cluster.client().branch("main").fork("study");
    for (int i = 0; i < 20; i++) {
      fork.write(tx -> tx.set(Keys.ROOT, Map.of("level", 1)));
      world.sleep(50);
    }
    ShardStatus shard = cluster.shardOf(fork, Keys.ROOT);
    List<SimNode> idle = new ArrayList<>(cluster.nodes());
    idle.removeAll(List.of(cluster.leaderOf(0), cluster.leaderOf(shard.getId())));
    Map<Boolean, List<SimNode>> holding =
        idle.stream()
            .collect(partitioningBy(node -> shard.getReplicasList().contains(node.name())));
    SimNode leaver = holding.get(true).getFirst();
    SimNode joiner = holding.get(false).getFirst();
    SimNode away = cutsOffJoiner ? joiner : leaver;
    SimClient owner = cluster.client(cluster.leaderOf(0)).withTimeout(30_000);
    SimClient reader = cluster.client(away).withTimeout(400);
    reader.branch("study");

    MoveRequest.Builder move = MoveRequest.newBuilder().setShard(shard.getId());
    move.setFrom(leaver.name()).setTo(joiner.name());
    world.start(() -> owner.call(ClusterGrpc.getMoveReplicaMethod(), move.build()));
    while (!cluster.replication().hasLearnerOn(joiner.address())) {
      world.sleep(1);
    }
    cluster.isolate(List.of(away));
    world.sleep(cutsOffJoiner ? 100 : 950);
    owner.deleteBranch("study");

    assertThat(reader.branch("study").info().getUnconfirmed()).isTrue();
  }

  private static SimNode other(SimCluster cluster, SimNode node) {
    return cluster
        .world()
        .pick(cluster.nodes().stream().filter(each -> !each.equals(node)).toList());
  }
}
