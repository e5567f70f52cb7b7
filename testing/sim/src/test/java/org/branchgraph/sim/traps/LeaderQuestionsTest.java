package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.core.shard.route.LeaderReports;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** A gateway asks who leads only where the answer can save it something. */
class LeaderQuestionsTest {
  private static final long PAUSE_MILLIS = 700;

  @Test
  void aBusyGatewayCommitsOnARarelyCalledShardWithoutAsking() {
    Stage.playOnce(
        stage -> {
          SimBranch main = busyGateway(stage);
          AtomicInteger questions = countQuestions(stage);
          for (int level = 1; level <= 5; level++) {
            stage.world.sleep(PAUSE_MILLIS);
            add(stage, main);
          }
          assertThat(questions.get()).isLessThan(3);
          assertThat(stage.level(stage.left)).isEqualTo(6);
        });
  }

  @Test
  void aDecisionThatWaitsForAnEntryCastsNoDoubtOnItsLeader() {
    Stage.playOnce(
        stage -> {
          SimBranch main = stage.via(2);
          AtomicInteger questions = countQuestions(stage);
          for (int i = 0; i < 20; i++) {
            SimTransaction tx = main.weak();
            tx.link(stage.left, "feeds" + i, stage.right);
            tx.commit();
            stage.world.sleep(330);
          }
          assertThat(questions.get()).isLessThan(5);
        });
  }

  @Test
  void aCommitThatWentToALeaderWhichHadGoneIsMadeOnce() {
    Stage.play(
        stage -> {
          SimBranch main = busyGateway(stage);
          stage.world.sleep(PAUSE_MILLIS);
          boolean frozen = stage.world.random().nextBoolean();
          if (frozen) {
            stage.node(0).pause();
          } else {
            stage.node(0).crash();
          }
          stage.world.sleep(stage.world.random().nextLong(1500));
          add(stage, main);
          if (frozen) {
            stage.node(0).resume();
          }
          stage.world.sleep(PAUSE_MILLIS);
          assertThat(stage.level(stage.left)).isEqualTo(2);
        });
  }

  /** The lane of node 2 gathers from now on, and has committed once on the left shard. */
  private static SimBranch busyGateway(Stage stage) {
    SimBranch main = stage.cluster.client(stage.node(2)).withPatience(true).branch(stage.main);
    long past = main.latestStamp();
    stage.world.start(
        () -> {
          while (true) {
            stage.world.start(() -> main.at(past).get(stage.right));
            stage.world.sleep(1);
          }
        });
    stage.world.sleep(PAUSE_MILLIS);
    add(stage, main);
    return main;
  }

  private static void add(Stage stage, SimBranch main) {
    SimTransaction tx = main.weak();
    tx.add(stage.left, Map.of("level", 1));
    tx.commit();
  }

  private static AtomicInteger countQuestions(Stage stage) {
    AtomicInteger questions = new AtomicInteger();
    String gateway = stage.node(2).address();
    String leader = stage.node(0).address();
    stage
        .world
        .network()
        .tap(
            (from, to, frame) -> {
              boolean asks = Frames.calls(frame, LeaderReports.WHO_LEADS);
              questions.addAndGet(asks && from.equals(gateway) && to.equals(leader) ? 1 : 0);
              return 0;
            });
    return questions;
  }
}
