package org.branchgraph.core.shard;

import org.branchgraph.core.runtime.Lane;

/**
 * When one lane's leaders propose their next log entries. A quiet lane proposes at once. A busy one
 * does so on a beat, which makes entries larger and lets all of a node's shards share their syncs
 * and packets.
 */
final class Linger {
  private static final long MILLI = 1_000_000;
  private static final long WINDOW_NANOS = 100 * MILLI;

  /** Each so many commands a second add a millisecond to the beat. */
  private static final int RATE_PER_MILLI = 3000;

  /** A strong transaction waits for two beats, and for more if it is retried. */
  private static final int BEAT_MILLIS_MAX = 4;

  private final Lane lane;
  private long windowBeganNanos;
  private long commands;
  private long beatMillis = 1;

  Linger(Lane lane) {
    this.lane = lane;
    windowBeganNanos = lane.nanos();
  }

  void noteApplied(int count) {
    commands += count;
    long elapsed = lane.nanos() - windowBeganNanos;
    if (elapsed >= WINDOW_NANOS) {
      long rate = commands * 1000 * MILLI / elapsed;
      // A power of two, so that lanes with different beats still meet.
      beatMillis = Long.highestOneBit(Math.clamp(rate / RATE_PER_MILLI, 1, BEAT_MILLIS_MAX));
      windowBeganNanos += elapsed;
      commands = 0;
    }
  }

  /** The delay to schedule with for the next beat, or 0 to go ahead. */
  long millis() {
    return Math.floorMod(-Math.ceilDiv(lane.nanos(), MILLI), beatMillis);
  }
}
