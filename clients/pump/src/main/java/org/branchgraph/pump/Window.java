package org.branchgraph.pump;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the calls under way. A prompt call makes room for two more, and a slow one for two less. A
 * cluster's size is no guide, since a job may rest on one of its shards, or on a small partner.
 */
final class Window {
  private static final long PROMPT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int STEP = 2;
  private static final double WEIGHT_OF_A_CALL = 0.125;

  private final int least;
  private final int most;
  private final LongSupplier nanos;

  // Guarded by this.
  private int width;
  private int underWay;

  /** What a call takes among few. Cold nodes and distant partners make that long too. */
  private double usualNanos;

  Window(int least, int most, LongSupplier nanos) {
    this.least = least;
    this.most = most;
    this.nanos = nanos;
    width = least;
  }

  <T> T pass(Supplier<T> call) {
    boolean amongFew = enter() <= 2 * least;
    int widthThen = width();
    long began = nanos.getAsLong();
    try {
      return call.get();
    } finally {
      leave(nanos.getAsLong() - began, amongFew, widthThen);
    }
  }

  int least() {
    return least;
  }

  synchronized int width() {
    return width;
  }

  private synchronized int enter() {
    try {
      while (underWay >= width) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
    return ++underWay;
  }

  private synchronized void leave(long took, boolean amongFew, int widthThen) {
    if (amongFew) {
      usualNanos += WEIGHT_OF_A_CALL * (took - usualNanos);
    }
    boolean prompt = took < Math.max(PROMPT_NANOS, 2 * usualNanos);
    // One outage makes all calls under way slow, and says little about how many fit afterwards.
    int floor = Math.max(least, Math.min(width, widthThen / 2));
    width = Math.max(floor, Math.min(most, width + (prompt ? STEP : -STEP)));
    underWay--;
    // A thousand may be waiting, and no more than these can go on.
    for (int woken = 0; woken <= STEP; woken++) {
      notify();
    }
  }
}
