package org.branchgraph.core.runtime;

import java.util.function.BooleanSupplier;

/**
 * The time by which a caller wants an answer.
 *
 * @param abandoned whether the caller is known to have left before then. Work goes on unless it
 *     asks.
 */
public record Deadline(Lane lane, long nanos, BooleanSupplier abandoned) {
  public static final long LONGEST_PAUSE_MILLIS = 100;

  public Deadline(Lane lane, long nanos) {
    this(lane, nanos, () -> false);
  }

  public Deadline abandonedWhen(BooleanSupplier callerHasLeft) {
    return new Deadline(lane, nanos, callerHasLeft);
  }

  public long millisLeft() {
    return Math.max(0, (nanos - lane.nanos()) / 1_000_000);
  }

  public boolean passed() {
    return millisLeft() == 0;
  }

  /** This deadline, or the given time from now if that comes sooner. */
  public Deadline within(long millis) {
    return millis < millisLeft() ? lane.deadline(millis) : this;
  }

  /** Pauses before another try, longer for later ones; throws the cause if time has run out. */
  public void backOff(int tries, Failure cause) {
    long longest = Math.min(LONGEST_PAUSE_MILLIS, 1L << Math.min(tries, 10));
    long pause = 1 + lane.random().nextLong(longest);
    if (pause >= millisLeft()) {
      throw cause;
    }
    lane.sleep(pause);
  }
}
