package org.branchgraph.bench;

import java.util.function.DoublePredicate;

/** Finds the highest rate that a short trial sustains: up in strides, then by halving the gap. */
final class RateSearch {
  static final double RATE_MIN = 10;

  private static final double STRIDE = 1.4;
  private static final double PRECISION = 1.08;

  private RateSearch() {}

  /** Returns {@link #RATE_MIN} if no rate is sustained. */
  static double highest(double guess, DoublePredicate sustains) {
    double good = 0;
    double bad = Double.POSITIVE_INFINITY;
    double rate = Math.max(guess, RATE_MIN);
    while (bad > good * PRECISION && rate >= RATE_MIN) {
      if (sustains.test(rate)) {
        good = rate;
      } else {
        bad = rate;
      }
      if (good == 0) {
        rate = bad / (STRIDE * STRIDE);
      } else {
        rate = Double.isInfinite(bad) ? good * STRIDE : Math.sqrt(good * bad);
      }
    }
    return Math.max(good, RATE_MIN);
  }
}
