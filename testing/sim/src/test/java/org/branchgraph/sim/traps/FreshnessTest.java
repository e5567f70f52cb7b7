package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.Begin;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** A stale weak snapshot needs a cut in the network, and no client decides what time it is. */
class FreshnessTest {
  @Test
  void slowReplicasCauseARefusalAndNeverAStaleSnapshot() {
    Stage.play(
        stage -> {
          SimBranch reader = stage.via(2);
          stage.node(0).pause();
          stage.node(1).pause();
          stage.world.sleep(6000);

          assertThat(codeOf(() -> reader.weak().get(stage.left))).isEqualTo(UNAVAILABLE);
        });
  }

  @Test
  void aStalledShardNeverCostsAClientItsOwnCommitHoweverShortItsTimeout() {
    Stage.play(
        stage -> {
          long timeout = stage.world.random().nextLong(100, 4000);
          SimBranch reader =
              stage.cluster.client(stage.node(2)).withTimeout(timeout).branch(stage.main);
          stage.cluster.replication().hold(stage.leftShard, stage.node(2).address());
          long own = setLevel(stage, stage.via(1), 1);
          stage.node(0).pause();
          stage.node(1).pause();

          SimTransaction read = reader.begin(Begin.newBuilder().setOwnLast(own));
          assertThat(codeOf(() -> read.get(stage.left))).isEqualTo(UNAVAILABLE);
        });
  }

  @Test
  void aCutOffNodeIsStaleOnlyForAClientWithNoOtherNodeAndSaysSo() {
    Stage.play(
        stage -> {
          SimBranch cutOff = stage.via(2);
          stage.cluster.isolate(List.of(stage.node(2)));
          Begin.Builder begin = Begin.newBuilder().setOwnLast(setLevel(stage, stage.via(1), 1));

          SimTransaction choosy = cutOff.begin(begin.clone().setFreshOnly(true));
          assertThat(codeOf(() -> choosy.get(stage.left))).isEqualTo(UNAVAILABLE);
          SimTransaction stale = cutOff.begin(begin.clone());
          assertThat(stale.number(stage.left, "level")).isZero();
          assertThat(stale.snapshotAgeMillis()).isGreaterThan(5000);
          SimTransaction fresh = stage.via(1).begin(begin.clone());
          assertThat(fresh.number(stage.left, "level")).isEqualTo(1);
          assertThat(fresh.snapshotAgeMillis()).isLessThan(2000);
        });
  }

  @Test
  void theAgeCoversACommitWhoseStampWasAheadOfTheClock() {
    Stage.play(
        stage -> {
          stage.commitAbove(stage.cluster.status().getNow() + 2 * Stamps.SECOND, stage.right, 1);
          long acknowledged = stage.world.millis();
          stage.world.sleep(stage.world.random().nextLong(200, 1500));
          long began = stage.world.millis();
          SimTransaction read = stage.via(0).weak();
          read.get(stage.left);

          assertThat(read.number(stage.right, "level")).isZero();
          assertThat(read.snapshotAgeMillis()).isBetween(began - acknowledged, 5000L);
        });
  }

  @Test
  void aClientCannotTakeAShardsClockIntoTheFuture() {
    Stage.play(
        stage -> {
          long began = stage.world.millis();
          long first = setLevel(stage, stage.main, 1);
          long claimed = first;
          for (int i = 0; i < 20; i++) {
            SimTransaction read =
                stage.via(i % 3).begin(Begin.newBuilder().setOwnLast(claimed + 2 * Stamps.SECOND));
            if (codeOf(() -> read.get(stage.left)) == null) {
              claimed = read.snapshot();
            }
          }
          for (long wild :
              List.of(stage.cluster.status().getNow() + 25 * Stamps.SECOND, Long.MAX_VALUE)) {
            SimTransaction read = stage.main.begin(Begin.newBuilder().setOwnLast(wild));
            assertThat(codeOf(() -> read.get(stage.left))).isEqualTo(INVALID_ARGUMENT);
          }

          long last = setLevel(stage, stage.main, 2);
          assertThat((last - first) / Stamps.MILLISECOND)
              .isLessThan(stage.world.millis() - began + 100);
          assertThat(stage.via(2, stage.main.fork("fork")).weak().number(stage.left, "level"))
              .isEqualTo(2);
        });
  }

  private static long setLevel(Stage stage, SimBranch branch, long level) {
    SimTransaction tx = branch.weak();
    tx.set(stage.left, Map.of("level", level));
    return tx.commit();
  }
}
