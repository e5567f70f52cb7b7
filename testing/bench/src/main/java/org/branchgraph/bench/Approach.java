package org.branchgraph.bench;

/**
 * Chooses the rates of the full-length attempts. The last attempt is the result, and one that
 * misses is cut short, so they come from above, and rise only if one holds with room to spare.
 */
final class Approach {
  static final int ATTEMPTS_MAX = 7;

  private static final double HEAD_START = 1.08;
  private static final double STEP_UP = 1.2;
  private static final double STEP_AFTER_LATE_MISS = 0.94;
  private static final double STEP_AFTER_EARLY_MISS = 0.9;
  private static final double LAST_STEPS = 0.75;

  /** A rate that holds is the result if one at most this much higher has missed. */
  private static final double PRECISION = 1.12;

  /** Rising forfeits an attempt that held, so enough must be left to come down again. */
  private static final int ATTEMPTS_TO_RISE = 4;

  private double rate;
  private double lowestMissed = Double.POSITIVE_INFINITY;
  private double highestHeld;
  private int left = ATTEMPTS_MAX - 1;

  Approach(double estimate) {
    rate = estimate * HEAD_START;
  }

  double rate() {
    return rate;
  }

  boolean isLast() {
    return left == 0;
  }

  /** Notes that the rate held, and returns whether a higher one is to be tried. */
  boolean risesAfterHolding() {
    if (left < ATTEMPTS_TO_RISE || lowestMissed <= rate * PRECISION) {
      return false;
    }
    left--;
    highestHeld = rate;
    rate = Math.min(rate * STEP_UP, Math.sqrt(rate * lowestMissed));
    return true;
  }

  /** Notes that the rate missed a limit, after this share of the period. */
  void missed(double after) {
    left--;
    lowestMissed = rate;
    double step = after < 0.5 ? STEP_AFTER_EARLY_MISS : STEP_AFTER_LATE_MISS;
    if (highestHeld > 0 && highestHeld < rate) {
      rate = left < 3 ? highestHeld : Math.max(highestHeld, rate * step * STEP_AFTER_LATE_MISS);
    } else {
      rate *= left < 2 ? LAST_STEPS : left < 4 ? step * step : step;
    }
  }
}
