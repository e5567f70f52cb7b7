package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.api.Get;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Stamps;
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
  @KnownIssue(cause = "only a request for the stamp has all shards asked", failsWith = "the stamp")
  void soDoesTheStampOfAReaderThatNeverAskedForIt() {
    Stage.playOnce(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);
          SimTransaction reader = stage.via(0).strong();
          reader.get(stage.left);

          assertThat(reader.commit()).as("the stamp").isGreaterThanOrEqualTo(earlier);
        });
  }

  private static long commitAheadOnTheRight(Stage stage) {
    return stage.commitAbove(stage.cluster.status().getNow() + 2 * Stamps.SECOND, stage.right, 1);
  }
}
