package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** What is acknowledged first comes first. */
class RealTimeOrderTest {
  @Test
  void aWriteComesAfterAnAcknowledgedOneWhoseDecisionItsShardHasNotHeard() {
    Stage.play(
        stage -> {
          raceTheDecision(
              stage,
              tx -> tx.set(stage.left, Map.of("level", 1)),
              tx -> tx.set(stage.left, Map.of("level", 2)));

          assertThat(stage.level(stage.left)).isEqualTo(2);
        });
  }

  @Test
  void aKeepComesAfterAnAcknowledgedRelease() {
    Stage.play(
        stage -> {
          raceTheDecision(stage, tx -> tx.release(stage.left), tx -> tx.keep(stage.left));

          assertThat(stage.main.strong().get(stage.left).getKept()).isTrue();
        });
  }

  /** The first commit's stamp is the right shard's, which is ahead of the left one's clock. */
  private static void raceTheDecision(
      Stage stage, Consumer<SimTransaction> first, Consumer<SimTransaction> second) {
    stage.commitAbove(stage.cluster.status().getNow() + 2 * Stamps.SECOND, stage.right, 0);
    stage.drop(2, ShardCalls.DECIDE, stage.leftShard);
    long earlier = stage.via(2).write(first.andThen(tx -> tx.set(stage.right, Map.of("level", 1))));

    assertThat(stage.via(0).write(second)).isGreaterThan(earlier);
  }

  @Test
  void manyWritersOfTheSameRecordsOnSeveralShardsAllCommit() {
    Stage.playOnce(
        stage -> {
          stage.world.network().setDelay(1, 20);
          List<SimBranch> clients = List.of(stage.via(0), stage.via(1), stage.via(2));
          List<Promise<Long>> commits = new ArrayList<>();
          for (int i = 0; i < 1500; i++) {
            SimTransaction tx = clients.get(i % 3).weak();
            tx.set(stage.left, Map.of("level", i));
            tx.set(stage.right, Map.of("level", i));
            commits.add(stage.attempt(tx::commit));
            stage.world.sleep(i % 2);
          }

          List<Long> stamps = Promise.awaitAll(commits);
          assertThat(stamps).doesNotContain(0L);
          long last = stamps.indexOf(Collections.max(stamps));
          assertThat(List.of(stage.level(stage.left), stage.level(stage.right))).containsOnly(last);
        });
  }

  @Test
  void aWriteOfAnotherRecordDoesNotWaitForTheDecision() {
    Stage.play(
        stage -> {
          stage.drop(2, ShardCalls.DECIDE, stage.leftShard);
          stage.via(2).write(tx -> tx.link(stage.left, "feeds", stage.right, "a", Map.of()));
          long began = stage.world.millis();
          stage.via(0).write(tx -> tx.link(stage.left, "feeds", stage.right, "b", Map.of()));

          assertThat(stage.world.millis() - began).isLessThan(200);
        });
  }

  @Test
  void aNewLeadersCommitsComeBeforeWhatOtherShardsDoLater() {
    Stage.play(
        stage -> {
          switch (stage.world.random().nextInt(3)) {
            case 0 -> stage.deposeLeft();
            case 1 -> stage.node(0).crash();
            default -> stage.splitOff(stage.left);
          }
          long earlier = stage.via(2).write(tx -> tx.set(stage.left, Map.of("level", 1)));
          SimTransaction reader = stage.via(1).strong();
          reader.get(stage.right);

          assertThat(reader.snapshot()).isGreaterThanOrEqualTo(earlier);
          assertThat(stage.via(1).write(tx -> tx.set(stage.right, Map.of("level", 2))))
              .isGreaterThan(earlier);
        });
  }

  @Test
  void aClientsStampsRiseAlthoughItsTransactionsOverlap() {
    Stage.play(
        stage -> {
          SimBranch client = stage.via(2);
          SimTransaction outer = client.weak();
          outer.get(stage.left);
          stage.commitAbove(stage.cluster.status().getNow() + 2 * Stamps.SECOND, stage.right, 0);
          long inner = client.write(tx -> tx.set(stage.right, Map.of("level", 1)));
          outer.set(stage.left, Map.of("level", 1));

          assertThat(outer.commit()).isGreaterThan(inner);
        });
  }

  @Test
  void aWeakSnapshotThatTheClientKnowsDoesNotMoveBack() {
    Stage.play(
        stage -> {
          SimTransaction reader = stage.via(0).weak();
          stage.node(1).pause();
          stage.cluster.replication().hold(stage.rightShard, stage.node(2).address());
          stage.world.sleep(200);
          reader.get(stage.left);
          long told = reader.snapshot();
          ClientError.codeOf(() -> reader.get(stage.right));

          assertThat(reader.snapshot()).isEqualTo(told);
        });
  }

  @Test
  void aCommitAfterASlowReplyIsMade() {
    Stage.play(
        stage -> {
          var client = stage.cluster.client(stage.node(2)).withTimeout(2000);
          for (long millis = 250; millis <= 5000; millis += 250) {
            SimTransaction tx = client.branch(stage.main).weak();
            tx.get(stage.right);
            tx.heardLate(millis);
            tx.set(stage.left, Map.of("level", millis));
            tx.commit();
            assertThat(stage.level(stage.left)).isEqualTo(millis);
          }
        });
  }

  @Test
  void aCommitThatLayInAFrozenNodeDoesNotOutliveItsSender() {
    Stage.play(
        stage -> {
          long timeout = stage.world.pick(List.of(1000L, 60_000L));
          SimNode gateway = stage.node(2);
          var client = stage.cluster.client(gateway).withTimeout(timeout);
          SimTransaction late = client.branch(stage.main).weak();
          late.get(stage.right);
          late.set(stage.left, Map.of("level", 1));
          gateway.pause();
          Promise<?> sent = stage.world.start(late::sendCommitAndForget);
          stage.world.sleep(5000);
          stage.via(0).write(tx -> tx.set(stage.left, Map.of("level", 2)));
          gateway.resume();
          sent.settle();
          stage.world.sleep(3000);

          assertThat(stage.level(stage.left)).isEqualTo(2);
          stage.world.sleep(60_000);
          // With the short timeout its client has closed the connection.
          if (timeout > 5000) {
            assertThat(ClientError.codeOf(() -> late.get(stage.right)))
                .isEqualTo(ErrorCode.EXPIRED);
          }
        });
  }
}
