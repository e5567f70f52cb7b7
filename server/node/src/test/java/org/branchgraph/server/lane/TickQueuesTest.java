package org.branchgraph.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TickQueuesTest {
  private static final long PERIOD = 8;

  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Queue<Runnable> last = new ArrayDeque<>();
  private final TickQueues ticks = new TickQueues(ready, last);
  private final List<String> ran = new ArrayList<>();
  private long now;
  private int unfinished;

  @Test
  void aTickLogsItsOwnRequestsAndOtherTurnsStartNone() {
    turn(0, PERIOD);
    ticks.onTick(request("early"));
    turn(3, PERIOD);
    assertThat(ran).isEmpty();
    assertThat(ticks.nanosToNext(3)).isEqualTo(5);

    ticks.onTick(request("on the tick"));
    turn(8, PERIOD);

    assertThat(ran).containsExactly("early", "on the tick", "logs early", "logs on the tick");
    assertThat(ticks.hasWaiting()).isFalse();
  }

  @Test
  void aLaneThatHasSleptThroughItsTickHasItAtTheNextEvent() {
    turn(0, PERIOD);
    ticks.onTick(request("late"));
    turn(21, PERIOD);

    assertThat(ran).containsExactly("late", "logs late");
    assertThat(ticks.nanosToNext(21)).isEqualTo(3);
  }

  @Test
  void aRequestThatIsReleasedEarlyIsStillLoggedOnTheTick() {
    turn(0, PERIOD);
    ticks.onTick(request("early"));
    ticks.releaseHeld();
    turn(3, PERIOD);
    assertThat(ran).containsExactly("early");

    turn(8, PERIOD);
    assertThat(ran).containsExactly("early", "logs early");
  }

  @Test
  void nothingWaitsOnceTheLaneNoLongerGathers() {
    turn(0, PERIOD);
    ticks.onTick(() -> ran.add("request"));
    ticks.atEndOfTick(() -> ran.add("entry"));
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
          ticks.onTick(task);
        } else {
          ticks.atEndOfTick(task);
        }
        do {
          now += Math.min(random.nextInt(6), ready.isEmpty() ? ticks.nanosToNext(now) : 0);
          if (random.nextInt(4) == 0) {
            ticks.beginTurn(now, random.nextInt(3) * PERIOD / 2);
          }
          turn(now, random.nextInt(3) * PERIOD / 2);
        } while (ticks.hasWaiting() && random.nextBoolean());
      }
      turn(now, 0);
      assertThat(unfinished).as("seed %d", seed).isZero();
    }
  }

  private Runnable request(String name) {
    return () -> {
      ran.add(name);
      ticks.atEndOfTick(() -> ran.add("logs " + name));
    };
  }

  private void turn(long nanos, long period) {
    ticks.beginTurn(nanos, period);
    while (!ready.isEmpty() || !last.isEmpty()) {
      (ready.isEmpty() ? last : ready).remove().run();
    }
  }
}
