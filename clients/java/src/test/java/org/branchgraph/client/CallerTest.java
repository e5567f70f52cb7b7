package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes gather the commits of all callers but those that say they are in a hurry. */
class CallerTest {
  private final Caller caller = new Caller();
  private long now = System.nanoTime();

  @Test
  void aThreadThatWaitsForEachAnswerIsHurriedUntilItPauses() {
    assertThat(loop(3, 0, true)).isFalse();
    assertThat(loop(10, 0, true)).isTrue();
    assertThat(loop(20, 100, true)).isFalse();
  }

  @Test
  void aLoopSurvivesOnePauseButAThreadWithAPaceOfItsOwnIsPatient() {
    loop(20, 0, true);
    assertThat(loop(1, 100, true)).isTrue();
    assertThat(loop(50, 5, true)).isFalse();
  }

  @Test
  void aThreadThatDoesNotWaitForAnswersIsPatient() {
    assertThat(loop(50, 0, false)).isFalse();
  }

  /** Returns whether the last call was hurried. */
  private boolean loop(int calls, long pauseMillis, boolean waits) {
    boolean hurried = false;
    for (int i = 0; i < calls; i++) {
      now += MILLISECONDS.toNanos(pauseMillis);
      hurried = caller.isHurried(now, true);
      if (waits) {
        awaitAnswer();
      } else {
        caller.release(now);
      }
    }
    return hurried;
  }

  private void awaitAnswer() {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    new Thread(
            () -> {
              while (!caller.release(now)) {
                Thread.yield();
              }
              answer.complete(true);
            })
        .start();
    answer.join();
  }
}
