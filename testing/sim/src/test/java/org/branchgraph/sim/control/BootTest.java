package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A machine that has booted may have been rolled back. A process that was killed has not. */
class BootTest {
  private static final int ENTITIES = 30;
  private static final CreateTokenRequest OTTO =
      CreateTokenRequest.newBuilder().setUser("otto").setRole(TokenRole.ADMIN).build();

  @Test
  void twoNodesThatBootWaitForTheThirdUntilItIsDeclaredLost() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = filled(world);
          SimNode third = cluster.node(2);
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().subList(0, 2).forEach(SimNode::start);
          world.sleep(120_000);
          assertThat(cluster.replication().groups())
              .allMatch(group -> cluster.replication().leaderOf(group) == null);
          assertThat(codeOf(cluster::status)).isEqualTo(ErrorCode.UNAVAILABLE);
          assertThat(cluster.waitsFor(third)).isTrue();

          assertThat(cluster.declareLostAndAccept(third).getReleased())
              .isEqualTo(2 * cluster.replication().groups().size());

          create(cluster.client().branch("main"), "later", ENTITIES);
          assertThat(entities(cluster.client().branch("main"))).isEqualTo(2 * ENTITIES + 1);
          assertThat(cluster.waitsFor(third)).isFalse();
          third.start();
          cluster.awaitHealthy();
        });
  }

  @Test
  void aKillSoonAfterABootDoesNotEndTheWait() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world);
          cluster.node(2).pause();
          cluster.node(0).cutPower();
          cluster.node(0).start();
          world.sleep(20_000);
          cluster.node(0).crash();
          cluster.node(0).start();
          world.sleep(60_000);
          assertThat(cluster.replication().leaderOf(1)).isNull();

          cluster.node(2).resume();

          cluster.awaitHealthy();
        });
  }

  @Test
  void aMajorityOfKilledProcessesGoesOnByItself() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = filled(world);
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().forEach(SimNode::start);
          cluster.awaitHealthy();

          cluster.node(2).pause();
          cluster.nodes().subList(0, 2).forEach(SimNode::crash);
          cluster.nodes().subList(0, 2).forEach(SimNode::start);

          world.await("a leader", 5000, () -> cluster.replication().leaderOf(1) != null);
        });
  }

  @Test
  void weakReadsAreRefusedWhileAReplicaWaitsForANodeWithinReach() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = filled(world);
          SimBranch main = cluster.client().branch("main");
          cluster.node(2).wipe();
          cluster.node(0).cutPower();
          cluster.nodes().forEach(SimNode::start);
          world.sleep(40_000);

          for (SimNode node : cluster.nodes().subList(0, 2)) {
            SimBranch there = cluster.client(node).branch(main);
            assertThat(codeOf(() -> there.weak().get("e0"))).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(codeOf(() -> there.write(tx -> tx.set("e0", Map.of("v", 1)))))
                .isEqualTo(ErrorCode.UNAVAILABLE);
          }
        });
  }

  @Test
  void weakReadsGoOnWhileAReplicaWaitsForANodeBeyondACut() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = filled(world);
          SimBranch main = cluster.client().branch("main");
          cluster.isolate(List.of(cluster.node(2)));
          cluster.node(0).cutPower();
          cluster.nodes().forEach(SimNode::start);
          world.sleep(40_000);

          for (SimNode node : cluster.nodes().subList(0, 2)) {
            SimBranch there = cluster.client(node).branch(main);
            assertThat(there.weak().get("e0").getId()).isEqualTo("e0");
            assertThat(codeOf(() -> there.write(tx -> tx.set("e0", Map.of("v", 1)))))
                .isEqualTo(ErrorCode.UNAVAILABLE);
          }
        });
  }

  @Test
  void aSpareThatHasBootedReplacesADeadNodeWithoutWaitingForIt() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(3).withRules(rules -> rules.setBalance(false)));
          SimNode spare = cluster.addNode();
          world.await("the spare", 30_000, spare::isReady);
          spare.cutPower();
          cluster.node(2).cutPower();
          spare.start();
          world.sleep(cluster.spec().rules().getAbsentAfterMillis());

          cluster.awaitHealthy();
        });
  }

  @Test
  void aNodeThatAnswersWithItsDataCannotBeDeclaredLost() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = filled(world);

          assertThat(codeOf(() -> cluster.declareLost(cluster.node(2))))
              .isEqualTo(ErrorCode.INVALID_ARGUMENT);
        });
  }

  @Test
  void aMachineThatWasRolledBackLearnsOfARevocationFromAPeer() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world);
          SimNode old = cluster.node(0);
          SimBranch main = cluster.client().branch("main");
          TokenInfo token = cluster.client().call(TokensGrpc.getCreateTokenMethod(), OTTO);
          world.sleep(3000);
          old.host().store().flush();
          Runnable restore = old.host().backUp();
          RevokeTokenRequest revoke = RevokeTokenRequest.newBuilder().setId(token.getId()).build();
          cluster.client().call(TokensGrpc.getRevokeTokenMethod(), revoke);
          cluster.node(2).crash();
          restore.run();
          cluster
              .replication()
              .groups()
              .forEach(id -> cluster.replication().hold(id, old.address()));
          cluster.isolate(List.of(old));
          old.start();
          world.sleep(15_000);
          SimClient otto = new SimClient(world, List.of(old), token.getSecret());
          assertThat(codeOf(() -> otto.branch(main).weak().get("root")))
              .isEqualTo(ErrorCode.UNAVAILABLE);

          world.network().heal();
          world.sleep(5000);

          assertThat(cluster.replication().leaderOf(0)).isNull();
          assertThat(codeOf(otto::branches)).isEqualTo(ErrorCode.DENIED);
        });
  }

  @Test
  void aNodesKeyGivesItsStatusButNoDataAndNoTokens() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = filled(world);
          SimBranch main = cluster.client().branch("main");
          SimClient holder = cluster.keyHolder(cluster.node(0));
          SimClient stranger =
              new SimClient(world, List.of(cluster.node(1)), Tokens.NODE_PREFIX + "n0");
          StatusQuery status = StatusQuery.getDefaultInstance();

          assertThat(holder.call(ClusterGrpc.getGetStatusMethod(), status).getHealthy()).isTrue();
          assertThat(codeOf(() -> stranger.call(ClusterGrpc.getGetStatusMethod(), status)))
              .isEqualTo(ErrorCode.UNAVAILABLE);
          assertThat(codeOf(holder::branches)).isEqualTo(ErrorCode.DENIED);
          assertThat(codeOf(() -> holder.branch(main).weak().get("root")))
              .as("a stream that is refused only closes")
              .isEqualTo(ErrorCode.UNAVAILABLE);
          assertThat(codeOf(() -> holder.call(TokensGrpc.getCreateTokenMethod(), OTTO)))
              .isEqualTo(ErrorCode.DENIED);
        });
  }

  private static SimCluster filled(World world) {
    SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
    create(cluster.client().branch("main"), "e", ENTITIES);
    world.sleep(5000);
    return cluster;
  }
}
