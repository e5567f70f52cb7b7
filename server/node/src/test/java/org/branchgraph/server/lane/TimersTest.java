package org.branchgraph.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.branchgraph.core.runtime.Lane;
import org.junit.jupiter.api.Test;

class TimersTest {
  private record Wait(long dueMillis, boolean isNeeded) implements Lane.Timeout {
    @Override
    public void run() {}
  }

  @Test
  void finishedWaitsDoNotPileUpAndTheOthersComeInOrder() {
    Timers timers = new Timers();
    List<Wait> needed = new ArrayList<>();
    for (int i = 1_000_000; i > 0; i--) {
      Wait wait = new Wait(30_000 + i / 10, i % 1000 == 0);
      timers.add(0, wait.dueMillis(), wait);
      if (wait.isNeeded()) {
        needed.add(wait);
      }
    }
    Queue<Runnable> due = new ArrayDeque<>();

    timers.moveDue(200_000 * Timers.TICK_NANOS, due);

    assertThat(due.size()).isLessThan(10_000);
    assertThat(due)
        .filteredOn(task -> ((Wait) task).isNeeded())
        .containsExactlyElementsOf(needed.reversed());
  }
}
