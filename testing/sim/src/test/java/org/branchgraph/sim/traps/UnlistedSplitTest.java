package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog loses its majority after a shard has split, and before the child has a row. */
class UnlistedSplitTest {
  @Test
  void theChildTakesCommitsWhileTheCatalogIsLost() {
    Stage.playOnce(stage -> write(splitAndLoseTheCatalog(stage), stage.left));
  }

  @Test
  void aNodeWithoutAReplicaCommitsReadsAndResolvesThere() {
    Stage.play(
        stage -> {
          SimBranch main = stage.cluster.client(addSpare(stage)).branch(stage.main);
          SimTransaction earlier = main.weak();
          earlier.set(stage.left, Map.of("level", 1));
          long beforeTheSplit = earlier.commit();
          splitAndLoseTheCatalog(stage);

          assertThat(earlier.resolve()).isEqualTo(beforeTheSplit);
          SimTransaction both = main.strong();
          assertThat(both.number(stage.left, "level")).isEqualTo(1);
          setBoth(stage, both, 2);
          long stamp = both.commit();

          assertThat(both.resolve()).isEqualTo(stamp);
          assertThat(levels(stage, main.weakAfter(stamp))).containsExactly(2L, 2L);
          assertThat(main.strong().scan()).hasSize(3);
          stage.cluster.replication().releaseAll();
          stage.cluster.awaitHealthy();
          assertThat(levels(stage, stage.main.at(stamp))).containsExactly(2L, 2L);
          assertThat(levels(stage, stage.main.fork("later").strong())).containsExactly(2L, 2L);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "commit", "scan"})
  void soDoesOneThatHasNotEvenHeardOfThePlanToSplit(String first) {
    Stage.play(
        stage -> {
          SimNode spare = addSpare(stage);
          SimBranch main = stage.cluster.client(spare).branch(stage.main);
          stage.cluster.starveOfCatalog(spare);
          stage.world.sleep(3000);
          splitAndLoseTheCatalog(stage);
          assertThat(GroupChanges.plannedShards(spare.gateway().catalog().view())).isEmpty();

          switch (first) {
            case "read" -> assertThat(levels(stage, main.weak())).containsExactly(0L, 0L);
            case "commit" -> write(main, stage.left);
            default -> assertThat(main.strong().scan()).hasSize(3);
          }

          main.write(tx -> setBoth(stage, tx, 2));
          assertThat(levels(stage, main.strong())).containsExactly(2L, 2L);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherShardSettlesACommitWithTheChildWhoseGatewayIsLost(boolean childPrepares) {
    Stage.play(
        stage -> {
          SimNode gateway = addSpare(stage);
          SimBranch main = stage.cluster.client(gateway).withTimeout(5000).branch(stage.main);
          splitAndLoseTheCatalog(stage);
          main.write(tx -> setBoth(stage, tx, 1));
          stage.world.sleep(100);
          int child = stage.cluster.replication().groups().stream().max(Integer::compare).get();
          stage.drop(3, ShardCalls.DECIDE, child);
          stage.drop(3, ShardCalls.DECIDE, stage.rightShard);
          if (!childPrepares) {
            stage.drop(3, ShardCalls.COMMIT, child);
          }
          SimTransaction lost = main.weak();
          setBoth(stage, lost, 2);
          stage.attempt(lost::commit);
          stage.world.sleep(100);
          gateway.crash();

          // Before any read, which would show that shard's node where the child is.
          stage.world.sleep(10_000);
          long later = stage.node(2).gateway().clock().now();
          AdminCommand close = AdminCommand.newBuilder().setClose(later).build();
          var status = (ReplicaStatus) stage.adminCommand(stage.rightShard, close, 5000).await();
          assertThat(status.getSafe()).as("the safe stamp").isGreaterThanOrEqualTo(later);
          long level = childPrepares ? 2 : 1;
          assertThat(stage.via(1).strong().number(stage.right, "level")).isEqualTo(level);
          assertThat(levels(stage, stage.via(2).strong())).containsExactly(level, level);
        });
  }

  @Test
  void soDoesOneWhoseLeaderHasNotHeardOfThePlanToSplit() {
    Stage.playOnce(
        stage -> {
          SimNode gateway = addSpare(stage);
          SimNode unaware = addSpare(stage);
          var move = MoveRequest.newBuilder().setShard(stage.rightShard).setFrom("n1");
          stage
              .cluster
              .client()
              .call(ClusterGrpc.getMoveReplicaMethod(), move.setTo(unaware.name()).build());
          stage.world.await(
              "the new leader", 60_000, () -> stage.cluster.leaderOf(stage.rightShard) == unaware);
          stage.world.sleep(5000);
          stage.cluster.starveOfCatalog(unaware);
          stage.world.sleep(3000);
          SimBranch main = stage.cluster.client(gateway).withTimeout(5000).branch(stage.main);
          splitAndLoseTheCatalog(stage);
          main.write(tx -> setBoth(stage, tx, 1));
          stage.world.sleep(100);
          int child = stage.cluster.replication().groups().stream().max(Integer::compare).get();
          stage.drop(3, ShardCalls.COMMIT, child);
          SimTransaction lost = main.weak();
          setBoth(stage, lost, 2);
          stage.attempt(lost::commit);
          stage.world.sleep(100);
          gateway.crash();
          stage.world.sleep(10_000);

          assertThat(codeOf(() -> stage.via(2).strong().get(stage.right)))
              .as("the read beside the prepare")
              .isNull();
        });
  }

  @Test
  void theOtherShardsGoOnAndTheChildFollowsOnceTheCatalogIsBack() {
    Stage.play(
        stage -> {
          SimBranch main = splitAndLoseTheCatalog(stage);
          assertThat(main.weak().get(stage.left)).isNotNull();
          write(main, stage.right);

          stage.cluster.replication().releaseAll();
          stage.cluster.awaitHealthy();

          write(main, stage.left);
        });
  }

  private static SimNode addSpare(Stage stage) {
    SimNode spare = stage.cluster.addNode();
    stage.world.await("the spare", 60_000, spare::isReady);
    stage.world.sleep(3000);
    return spare;
  }

  private static void setBoth(Stage stage, SimTransaction tx, int level) {
    List.of(stage.left, stage.right).forEach(id -> tx.set(id, Map.of("level", level)));
  }

  private static List<Long> levels(Stage stage, SimTransaction tx) {
    return List.of(tx.number(stage.left, "level"), tx.number(stage.right, "level"));
  }

  private static void write(SimBranch branch, String id) {
    branch.write(tx -> tx.set(id, Map.of("level", 1)));
  }

  private static SimBranch splitAndLoseTheCatalog(Stage stage) {
    SimBranch main = stage.via(2);
    long position = Keys.position(stage.main.id(), Keys.header(stage.left));
    List<Integer> groups = stage.cluster.replication().groups();
    // The child's row then takes long enough to commit for the catalog to be lost first.
    stage.cluster.nodes().forEach(node -> node.host().setDiskMillis(200));
    var split = SplitRequest.newBuilder().setShard(stage.leftShard).setAt(position);
    stage.cluster.client(stage.node(2)).call(ClusterGrpc.getSplitShardMethod(), split.build());
    stage.world.await(
        "the child", 10_000, () -> !stage.cluster.replication().groups().equals(groups));
    for (SimNode node : stage.cluster.nodes()) {
      stage.cluster.replication().hold(CatalogMachine.GROUP, node.address());
      node.host().setDiskMillis(0);
    }
    stage.world.sleep(10_000);
    assertThat(stage.node(2).gateway().catalog().view().shardAt(position).getId())
        .isEqualTo(stage.leftShard);
    return main;
  }
}
