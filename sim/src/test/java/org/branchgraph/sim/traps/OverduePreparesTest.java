package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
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

  /** Commits links across the shards, of which neither learns the end, and returns the cure. */
  private static Runnable leaveUndecided(Stage stage, int commits) {
    Runnable heal =
        stage
            .world
            .network()
            .tap(
                (from, to, frame) ->
                    Frames.calls(frame, DECIDE) || Frames.calls(frame, REFUSE) ? Tap.DROP : 0);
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
