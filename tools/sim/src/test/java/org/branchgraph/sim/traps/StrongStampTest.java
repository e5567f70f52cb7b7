package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.api.Get;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Users read and fork at a strong snapshot's stamp, so it must hold what they did not read too. */
class StrongStampTest {
  @Test
  void aSnapshotThatIsAskedForHoldsAnEarlierCommitOfAShardThatIsAhead() {
    Stage.play(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);
          SimTransaction reader = stage.via(0).strong();
          reader.get(stage.left);
          reader.send(Request.newBuilder().setGet(Get.getDefaultInstance()));

          assertThat(reader.snapshot()).as("the snapshot").isGreaterThanOrEqualTo(earlier);
          assertThat(stage.main.at(reader.snapshot()).number(stage.right, "level")).isOne();
        });
  }

  @Test
  void soDoesTheStampOfAReaderThatNeverAskedForIt() {
    Stage.play(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);

          assertThat(stampOfAReader(stage.via(0), stage.left))
              .as("the stamp")
              .isGreaterThanOrEqualTo(earlier);
        });
  }

  @Test
  void aDeposedLeaderDoesNotVouchForIt() {
    Stage.play(
        stage -> {
          SimBranch main = stage.via(0);
          main.strong().get(stage.right);
          stage.deposeLeft();
          long ahead = stage.node(2).gateway().clock().now() + 10 * Stamps.SECOND;
          long earlier = stage.commitAbove(ahead, stage.left, 1);

          Reply reply =
              main.strong().send(Request.newBuilder().setGet(Get.newBuilder().addIds(stage.right)));
          assertThat(reply)
              .matches(each -> each.getSnapshotMayTrail() || each.getSnapshot() >= earlier);
        });
  }

  @Test
  @KnownIssue(cause = "a reader does without a shard that is silent", failsWith = "the stamp")
  void itHoldsTheCommitThoughThatShardHasJustLostItsMajority() {
    Stage.playOnce(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);
          stage
              .cluster
              .nodes()
              .forEach(node -> stage.cluster.replication().hold(stage.rightShard, node.address()));

          assertThat(stampOfAReader(stage.via(0), stage.left))
              .as("the stamp")
              .isGreaterThanOrEqualTo(earlier);
        });
  }

  private static long stampOfAReader(SimBranch branch, String id) {
    SimTransaction reader = branch.strong();
    reader.get(id);
    return reader.commit();
  }

  private static long commitAheadOnTheRight(Stage stage) {
    return stage.commitAbove(stage.cluster.status().getNow() + 2 * Stamps.SECOND, stage.right, 1);
  }
}
