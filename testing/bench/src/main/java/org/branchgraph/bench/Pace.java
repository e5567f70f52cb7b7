package org.branchgraph.bench;

/**
 * When each operation of one scenario is due, and whether the scenario kept up. One that is behind
 * goes on at once, so it may make up for a stall. Belongs to one thread.
 */
final class Pace {
  private static final double SHARE_TO_KEEP = 0.99;

  private final Tally tally;
  private final double intervalNanos;
  private final double phase;
  private long warmupDue = Long.MIN_VALUE;
  private long begun;
  private long answered;

  /**
   * @param phase from 0 to 1, so that the scenarios do not all call together
   */
  Pace(Tally tally, double operationsPerSecond, double phase) {
    this.tally = tally;
    this.intervalNanos = 1e9 / operationsPerSecond;
    this.phase = phase;
  }

  /**
   * Returns when the next operation is due. What the warm-up left undone is not made up for.
   *
   * @param rampShare how much of the full pace the warm-up asks for by now
   */
  long next(long now, double rampShare) {
    if (begun == 0) {
      double interval = intervalNanos / rampShare;
      warmupDue =
          warmupDue == Long.MIN_VALUE
              ? now + (long) (phase * interval)
              : Math.max(now, warmupDue + (long) interval);
      if (warmupDue < tally.from()) {
        return warmupDue;
      }
    }
    long due = tally.from() + (long) ((phase + begun++) * intervalNanos);
    tally.raise(Tally.Max.BEHIND_PACE_NANOS, now, now - due);
    return due;
  }

  /** The operation that was last due has succeeded. */
  void answered() {
    answered += begun > 0 ? 1 : 0;
  }

  /** Counts the scenario, once the period is over. */
  void judge() {
    double due = Math.ceil((tally.to() - tally.from()) / intervalNanos - phase);
    tally.add(Tally.Sum.PACED_SCENARIOS, 1);
    tally.add(Tally.Sum.SCENARIOS_ON_PACE, answered >= SHARE_TO_KEEP * due ? 1 : 0);
  }
}
