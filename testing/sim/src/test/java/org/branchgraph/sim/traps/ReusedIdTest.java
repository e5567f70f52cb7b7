package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** A client breaks the rule that each commit has an id of its own. */
class ReusedIdTest {
  @Test
  void theHalvesOfTwoCommitsAreNotTakenForOne() {
    Stage.play(
        stage -> {
          CommitId id = someId(stage);
          stage.world.lane().schedule(100, stage.drop(0, ShardCalls.COMMIT, stage.rightShard));
          stage.world.lane().schedule(100, stage.drop(1, ShardCalls.COMMIT, stage.leftShard));
          Promise<Long> first = commit(stage, 0, id, "a", stage.left, stage.right);
          Promise<Long> second = commit(stage, 1, id, "b", stage.left, stage.right);
          Map<String, Long> stamps = Map.of("a", first.await(), "b", second.await());
          stage.world.sleep(5000);

          stamps.forEach(
              (prop, stamp) -> {
                for (String entity : List.of(stage.left, stage.right)) {
                  assertThat(stage.main.strong().number(entity, prop))
                      .isEqualTo(Long.signum(stamp));
                }
              });
        });
  }

  @Test
  void twoCommitsThatDoNotMeetAreNotBothAcknowledged() {
    Stage.playOnce(
        stage -> {
          CommitId id = someId(stage);
          assertThat(commit(stage, 0, id, "a", stage.left).await()).isPositive();

          assertThat(commit(stage, 1, id, "b", stage.right).await()).isZero();
          assertThat(stage.main.strong().number(stage.right, "b")).isZero();
        });
  }

  @Test
  void twoCommitsAtOnceAreNotBothAcknowledged() {
    Stage.play(
        stage -> {
          CommitId id = someId(stage);
          Promise<Long> first = commit(stage, 0, id, "a", stage.left);
          stage.world.sleep(stage.world.random().nextInt(6));
          Promise<Long> second = commit(stage, 1, id, "b", stage.right);

          assertThat(List.of(first.await(), second.await())).contains(0L);
        });
  }

  @Test
  void anIdIsRememberedThroughSplitsAndRestarts() {
    Stage.play(
        stage -> {
          CommitId id = someId(stage);
          assertThat(commit(stage, 0, id, "a", stage.left).await()).isPositive();

          stage.cluster.splitAt(CommitAttempt.positionOf(id, stage.main.id()));
          stage.cluster.awaitHealthy();
          stage.cluster.nodes().forEach(SimNode::crash);
          stage.cluster.nodes().forEach(SimNode::start);
          stage.cluster.awaitHealthy();

          assertThat(commit(stage, 1, id, "b", stage.right).await()).isZero();
          CommitId next = id.toBuilder().setSequence(2).build();
          assertThat(commit(stage, 1, next, "b", stage.right).await()).isPositive();
        });
  }

  private static CommitId someId(Stage stage) {
    return CommitId.newBuilder()
        .setClient(7)
        .setSequence(1)
        .setSent(stage.cluster.status().getNow())
        .build();
  }

  private static Promise<Long> commit(
      Stage stage, int node, CommitId id, String prop, String... entities) {
    SimTransaction tx = stage.via(node).weak();
    List.of(entities).forEach(entity -> tx.set(entity, Map.of(prop, 1)));
    Request.Builder request = Request.newBuilder().setCommit(Commit.newBuilder().setId(id));
    return stage.attempt(() -> tx.send(request).getCommitted().getStamp());
  }
}
