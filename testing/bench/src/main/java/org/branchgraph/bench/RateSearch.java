package org.branchgraph.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;

/**
 * Estimates the highest rate that holds, from short trials: up after one that held, down after one
 * that did not, in steps that shrink at each turn and grow on a straight.
 *
 * <p>Unlike a bisection it takes no verdict as final, for one pause can spoil a short trial, and
 * the nodes get faster while they compile.
 */
final class RateSearch {
  static final double RATE_MIN = 10;

  private static final double FIRST_STEP = 1.25;
  private static final double STEP_MIN = 1.04;
  private static final double STEP_MAX = 1.6;
  private static final int STRAIGHT = 3;
  private static final int TURNS = 5;
  private static final int TRIALS_MAX = 20;
  private static final int TRIALS_THAT_COUNT = 6;

  private RateSearch() {}

  /** Returns {@link #RATE_MIN} if no rate is sustained. */
  static double estimate(double guess, DoublePredicate sustains) {
    List<Double> held = new ArrayList<>();
    double rate = Math.max(guess, RATE_MIN);
    double step = FIRST_STEP;
    boolean rising = true;
    int straight = 0;
    for (int turns = 0; (turns < TURNS || step > STEP_MIN) && held.size() < TRIALS_MAX; ) {
      boolean holds = sustains.test(rate);
      if (holds != rising && straight > 0) {
        turns++;
        straight = 1;
        step = Math.max(STEP_MIN, Math.sqrt(step));
      } else if (++straight >= STRAIGHT) {
        step = Math.min(STEP_MAX, step * step);
      }
      rising = holds;
      held.add(holds ? rate : 0);
      rate = Math.max(RATE_MIN, holds ? rate * step : rate / step);
    }
    double highest = held.reversed().stream().limit(TRIALS_THAT_COUNT).reduce(0.0, Math::max);
    return highest > 0 ? highest : rate;
  }
}
