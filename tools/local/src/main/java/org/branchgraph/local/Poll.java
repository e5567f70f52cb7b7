package org.branchgraph.local;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for something outside this process. */
public final class Poll {
  private static final long LONGEST_PAUSE_MILLIS = 200;

  private Poll() {}

  /** Returns whether the condition came to hold within the limit. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long start = System.nanoTime();
    for (long pause = 2; !condition.getAsBoolean(); pause++) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(Math.min(pause * pause, LONGEST_PAUSE_MILLIS)));
    }
    return true;
  }
}
