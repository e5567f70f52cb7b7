package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.shard.ShardCalls.COMMIT;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.core.shard.ShardCalls.REFUSE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.junit.jupiter.api.Test;

/** Prepares that a fault has left undecided must not make more of their kind. */
class OverduePreparesTest {
  private static final int COMMITS = 3000;

  @Test
  void thousandsAreRecoveredAFewAtATime() {
    Stage.playOnce(
        stage -> {
          long[] questions = {0};
          String asker = stage.node(0).address();
          stage
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    questions[0] += from.equals(asker) && Frames.calls(frame, REFUSE) ? 1 : 0;
                    return 0;
                  });
          Runnable heal = leaveUndecided(stage, COMMITS);
          stage.world.sleep(3000);
          questions[0] = 0;
          stage.world.sleep(2000);

          assertThat(questions[0]).isBetween(1L, COMMITS / 3L);
          heal.run();
          assertThat(stage.main.<Integer>read(tx -> tx.linksTo(stage.right).size()))
              .isEqualTo(COMMITS);
        });
  }

  @Test
  void aSplitThatTheyHoldUpHoldsUpNoCommit() {
    Stage.play(
        stage -> {
          Runnable heal = leaveUndecided(stage, 1);
          stage.world.sleep(2500);
          Promise<?> split = stage.world.start(() -> stage.splitOff(stage.left));
          SimBranch writer = stage.via(0);
          for (int level = 0; level < 40; level++) {
            long began = stage.world.millis();
            Map<String, Integer> props = Map.of("level", level);
            var tx = writer.weak();
            tx.set(stage.left, props);
            tx.commit();
            assertThat(stage.world.millis() - began).isLessThan(700);
            stage.world.sleep(100);
          }

          assertThat(split.isDone()).isFalse();
          heal.run();
          split.await();
        });
  }

  @Test
  void addsToOnePropWaitWhileManyAreUndecidedAndThenAllCommit() {
    Stage.playOnce(
        stage -> {
          Runnable heal = dropDecisions(stage);
          List<Promise<Long>> stamps = addOnBothShards(stage, COMMITS);
          assertThat(stamps.stream().filter(Promise::isDone).count()).isBetween(1L, COMMITS / 10L);
          heal.run();

          assertThat(Promise.awaitAll(stamps)).doesNotContain(0L);
          assertThat(stage.level(stage.left)).isEqualTo(COMMITS);
          assertThat(stage.level(stage.right)).isEqualTo(COMMITS);
        });
  }

  @Test
  void addsThatCommitInAnotherOrderThanTheyPreparedNeedNoRecovery() {
    Stage.play(
        stage -> {
          stage
              .world
              .network()
              .tap((from, to, frame) -> Frames.calls(frame, REFUSE) ? Tap.DROP : 0);
          stage.delay(2, COMMIT, stage.rightShard, 20);
          assertThat(Promise.awaitAll(addOnBothShards(stage, 60))).doesNotContain(0L);
          long acknowledged = stage.world.millis();

          assertThat(stage.level(stage.left)).isEqualTo(60);
          assertThat(stage.level(stage.right)).isEqualTo(60);
          assertThat(stage.world.millis() - acknowledged).isLessThan(500);
        });
  }

  private static List<Promise<Long>> addOnBothShards(Stage stage, int commits) {
    List<SimBranch> gateways = List.of(stage.via(0), stage.via(1), stage.via(2));
    List<Promise<Long>> stamps = new ArrayList<>();
    for (int i = 0; i < commits; i++) {
      var tx = gateways.get(i % gateways.size()).weak();
      tx.add(stage.left, Map.of("level", 1));
      tx.add(stage.right, Map.of("level", 1));
      stamps.add(stage.attempt(tx::commit));
      stage.world.sleep(1);
    }
    return stamps;
  }

  private static Runnable dropDecisions(Stage stage) {
    return stage
        .world
        .network()
        .tap(
            (from, to, frame) ->
                Frames.calls(frame, DECIDE) || Frames.calls(frame, REFUSE) ? Tap.DROP : 0);
  }

  /** Commits links across the shards, of which neither learns the end, and returns the cure. */
  private static Runnable leaveUndecided(Stage stage, int commits) {
    Runnable heal = dropDecisions(stage);
    SimBranch gateway = stage.via(2);
    List<Promise<Long>> stamps = new ArrayList<>();
    for (int i = 0; i < commits; i++) {
      var tx = gateway.weak();
      tx.link(stage.left, "feeds", stage.right, "k" + i, Map.of());
      stamps.add(stage.attempt(tx::commit));
    }
    assertThat(Promise.awaitAll(stamps)).doesNotContain(0L);
    return heal;
  }
}
