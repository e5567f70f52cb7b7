package org.branchgraph.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BeatTest {
  private static final long PERIOD = 8;

  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Queue<Runnable> last = new ArrayDeque<>();
  private final Beat beat = new Beat(ready, last);
  private final List<String> ran = new ArrayList<>();
  private long now;
  private int unfinished;

  @Test
  void aTickLogsItsOwnRequestsAndOtherTurnsStartNone() {
    turn(0, PERIOD);
    beat.onTick(request("early"));
    turn(3, PERIOD);
    assertThat(ran).isEmpty();
    assertThat(beat.nanosToNext(3)).isEqualTo(5);

    beat.onTick(request("on the tick"));
    turn(8, PERIOD);

    assertThat(ran).containsExactly("early", "on the tick", "logs early", "logs on the tick");
    assertThat(beat.hasWaiting()).isFalse();
  }

  @Test
  void aLaneThatHasSleptThroughItsTickHasItAtTheNextEvent() {
    turn(0, PERIOD);
    beat.onTick(request("late"));
    turn(21, PERIOD);

    assertThat(ran).containsExactly("late", "logs late");
    assertThat(beat.nanosToNext(21)).isEqualTo(3);
  }

  @Test
  void nothingWaitsOnceTheLaneNoLongerGathers() {
    turn(0, PERIOD);
    beat.onTick(() -> ran.add("request"));
    beat.atEndOfTick(() -> ran.add("entry"));
    turn(1, 0);

    assertThat(ran).containsExactly("request", "entry");
  }

  /** The lane sleeps as long as it is allowed to, and its turns may be cut short. */
  @Test
  void everyTaskRunsWithinABeatWhateverThePaceDoes() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      for (int step = 0; step < 200; step++) {
        long due = now + PERIOD;
        Runnable task =
            () -> {
              assertThat(now).isLessThanOrEqualTo(due);
              unfinished--;
            };
        unfinished++;
        if (random.nextBoolean()) {
          beat.onTick(task);
        } else {
          beat.atEndOfTick(task);
        }
        do {
          now += Math.min(random.nextInt(6), ready.isEmpty() ? beat.nanosToNext(now) : 0);
          if (random.nextInt(4) == 0) {
            beat.beginTurn(now, random.nextInt(3) * PERIOD / 2);
          }
          turn(now, random.nextInt(3) * PERIOD / 2);
        } while (beat.hasWaiting() && random.nextBoolean());
      }
      turn(now, 0);
      assertThat(unfinished).as("seed %d", seed).isZero();
    }
  }

  private Runnable request(String name) {
    return () -> {
      ran.add(name);
      beat.atEndOfTick(() -> ran.add("logs " + name));
    };
  }

  private void turn(long nanos, long period) {
    beat.beginTurn(nanos, period);
    while (!ready.isEmpty() || !last.isEmpty()) {
      (ready.isEmpty() ? last : ready).remove().run();
    }
  }
}
