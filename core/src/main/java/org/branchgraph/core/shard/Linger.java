package org.branchgraph.core.shard;

import org.branchgraph.core.runtime.Lane;

/**
 * When one lane's leaders propose their next log entries. A quiet lane proposes at once. A busy one
 * does so on a beat, which makes entries larger and lets all of a node's shards share their syncs
 * and packets.
 *
 * <p>The beat follows how many commands are under way, not their rate: a few clients that each wait
 * for their answer gain nothing from a longer beat, however fast they go.
 */
final class Linger {
  private static final long MILLI = 1_000_000;
  private static final long WINDOW_NANOS = 100 * MILLI;

  /** From so many commands under way on average, the beat is 1, 2, 4 and 8 ms. */
  private static final int[] THRESHOLDS = {5, 14, 25, 48};

  private final Lane lane;
  private long windowBeganNanos;
  private long waitedNanos;
  private long beatMillis;

  Linger(Lane lane) {
    this.lane = lane;
    windowBeganNanos = lane.nanos();
  }

  /** Notes the time that an entry's commands took from their arrival until now, in sum. */
  void noteApplied(long nanos) {
    waitedNanos += nanos;
    long elapsed = lane.nanos() - windowBeganNanos;
    if (elapsed >= WINDOW_NANOS) {
      long underWay = waitedNanos / elapsed;
      beatMillis = 0;
      for (int i = 0; i < THRESHOLDS.length && underWay >= THRESHOLDS[i]; i++) {
        // A power of two, so that lanes with different beats still meet.
        beatMillis = 1L << i;
      }
      windowBeganNanos += elapsed;
      waitedNanos = 0;
    }
  }

  /** Runs the task on the next beat. */
  void onBeat(Runnable task) {
    if (beatMillis == 0) {
      lane.execute(task);
    } else {
      lane.onMultipleOf(beatMillis, task);
    }
  }
}
