package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("no shard sees both, so both take effect and resolving names only one")
  void twoCommitsThatDoNotMeetAreNotBothAcknowledged() {
    Stage.playOnce(
        stage -> {
          CommitId id = someId(stage);
          assertThat(commit(stage, 0, id, "a", stage.left).await()).isPositive();

          assertThat(commit(stage, 1, id, "b", stage.right).await()).isZero();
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
