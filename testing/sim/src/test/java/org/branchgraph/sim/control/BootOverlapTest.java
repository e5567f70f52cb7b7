package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;

import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Boots that meet other changes of the cluster. */
class BootOverlapTest {
  private static final int ENTITIES = 30;

  @Test
  void aPowerCutDuringASplitOrAMoveNeedsNoOperator() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(4));
          ShardStatus shard = cluster.status().getShards(1);
          world.start(() -> codeOf(() -> reshape(cluster, shard)));
          world.sleep(world.random().nextLong(world.chance(0.5) ? 60 : 1500));

          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().forEach(SimNode::start);

          cluster.awaitHealthy();
          assertThat(entities(cluster.client().branch("main"))).isEqualTo(ENTITIES + 1);
        });
  }

  @Test
  void aMachineThatGoesBackBehindASplitOrAMoveLosesNothing() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(4));
          ShardStatus shard = cluster.status().getShards(1);
          List<SimNode> holders =
              cluster.nodes().stream()
                  .filter(node -> shard.getReplicasList().contains(node.name()))
                  .toList();
          Runnable restore = holders.get(0).host().backUp();
          holders.get(2).crash();
          world.sleep(5000);
          codeOf(() -> reshape(cluster, shard));
          create(cluster.client().branch("main"), "later", ENTITIES);

          holders.get(1).crash();
          restore.run();
          List.of(holders.get(0), holders.get(2)).forEach(SimNode::start);
          world.sleep(60_000);
          holders.get(1).start();

          cluster.awaitHealthy();
          assertThat(entities(cluster.client().branch("main"))).isEqualTo(2 * ENTITIES + 1);
        });
  }

  @Test
  void aKillJustAfterTheDoubtHasEndedDoesNotBringItBack() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          List<SimNode> two = cluster.nodes().subList(0, 2);
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().forEach(SimNode::start);
          world.await(
              "whole seals",
              30_000,
              () -> two.stream().noneMatch(node -> node.host().folder().isBroken()));

          cluster.nodes().forEach(SimNode::crash);
          two.forEach(SimNode::start);

          create(cluster.client().branch("main"), "later", ENTITIES);
          assertThat(entities(cluster.client().branch("main"))).isEqualTo(2 * ENTITIES + 1);
        });
  }

  @Test
  void ofFiveReplicasEachSilentOneMustBeNamed() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster =
              filled(world, SimSpec.of(5).withRules(rules -> rules.setReplicas(5)));
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().subList(0, 3).forEach(SimNode::start);
          world.sleep(20_000);
          assertThatThrownBy(() -> cluster.declareLost(cluster.node(3)))
              .hasMessageContaining("also waits for n4");
          world.sleep(20_000);
          assertThat(cluster.replication().leaderOf(1)).isNull();

          LostNode both = LostNode.newBuilder().setNode("n3").addOthers("n4").build();
          cluster.keyHolder(cluster.node(0)).call(LostNodesGrpc.getDeclareLostMethod(), both);
          cluster.acceptAllBranches();

          assertThat(entities(cluster.client().branch("main"))).isEqualTo(ENTITIES + 1);
        });
  }

  @Test
  void anEmptyNodeDoesNotVouchForTokensThatItCopiedFromAnOldMachine() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          List<SimNode> side = cluster.nodes().subList(0, 2);
          SimBranch main = cluster.client().branch("main");
          CreateTokenRequest otto =
              CreateTokenRequest.newBuilder().setUser("otto").setRole(TokenRole.ADMIN).build();
          TokenInfo token = cluster.client().call(TokensGrpc.getCreateTokenMethod(), otto);
          world.sleep(3000);
          side.get(0).host().store().flush();
          Runnable restore = side.get(0).host().backUp();
          RevokeTokenRequest revoke = RevokeTokenRequest.newBuilder().setId(token.getId()).build();
          cluster.client().call(TokensGrpc.getRevokeTokenMethod(), revoke);

          cluster.node(2).crash();
          restore.run();
          side.get(1).wipe();
          side.forEach(SimNode::start);
          world.sleep(30_000);

          for (SimNode node : side) {
            SimClient revoked = new SimClient(world, List.of(node), token.getSecret());
            assertThat(codeOf(() -> revoked.branch(main).weak().get("root")))
                .isEqualTo(ErrorCode.UNAVAILABLE);
          }
          assertThatThrownBy(new SimClient(world, side.subList(0, 1), token.getSecret())::branches)
              .hasMessageContaining("accepts no token yet");
        });
  }

  private static void reshape(SimCluster cluster, ShardStatus shard) {
    if (cluster.world().seed() % 2 == 0) {
      long middle = shard.getFrom() / 2 + shard.getTo() / 2;
      SplitRequest split = SplitRequest.newBuilder().setShard(shard.getId()).setAt(middle).build();
      cluster.client().callOnce(ClusterGrpc.getSplitShardMethod(), split);
    } else {
      String from = cluster.world().pick(shard.getReplicasList());
      MoveRequest move = MoveRequest.newBuilder().setShard(shard.getId()).setFrom(from).build();
      cluster.client().callOnce(ClusterGrpc.getMoveReplicaMethod(), move);
    }
  }

  private static SimCluster filled(World world, SimSpec spec) {
    SimCluster cluster = SimCluster.start(world, spec);
    create(cluster.client().branch("main"), "e", ENTITIES);
    world.sleep(5000);
    return cluster;
  }
}
