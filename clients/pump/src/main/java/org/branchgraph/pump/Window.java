package org.branchgraph.pump;

import java.time.Duration;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.branchgraph.pump.Workers.Outcome;

/**
 * Bounds the calls under way. A prompt call makes room for two more, and a slow one for two less. A
 * cluster's size is no guide, since a job may rest on one of its shards, or on a small partner.
 *
 * <p>Other windows fill the same partner, so what is usual may be a queue that outlasts the calls'
 * deadline. A call's {@link Outcome} therefore overrules its time.
 */
final class Window {
  private static final long PROMPT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int STEP = 2;
  private static final double WEIGHT_OF_A_CALL = 0.125;

  private final int first;
  private final int most;
  private final LongSupplier nanos;

  // Guarded by this.
  private int width;
  private int underWay;

  /** The first width until a call has failed, and then one: a slow line may carry no more. */
  private int floor;

  /** What a call takes among few. Cold nodes and distant partners make that long too. */
  private double usualNanos;

  Window(int first, int most, LongSupplier nanos) {
    this.first = first;
    this.most = most;
    this.nanos = nanos;
    width = first;
    floor = first;
  }

  <T> T pass(Supplier<T> call, Function<T, Outcome> judge) {
    boolean amongFew = enter() <= 2 * first;
    int widthThen = width();
    long began = nanos.getAsLong();
    Outcome outcome = Outcome.FAILED;
    try {
      T result = call.get();
      outcome = judge.apply(result);
      return result;
    } finally {
      leave(outcome, nanos.getAsLong() - began, amongFew, widthThen);
    }
  }

  int first() {
    return first;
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

  private synchronized void leave(Outcome outcome, long took, boolean amongFew, int widthThen) {
    if (amongFew && outcome == Outcome.IN_TIME) {
      usualNanos += WEIGHT_OF_A_CALL * (took - usualNanos);
    }
    floor = outcome == Outcome.FAILED ? 1 : floor;
    // One outage makes all calls under way slow, and says little about how many fit afterwards.
    int halved = Math.max(floor, Math.min(width, widthThen / 2));
    int wanted =
        switch (outcome) {
          case IN_TIME -> width + (took < Math.max(PROMPT_NANOS, 2 * usualNanos) ? STEP : -STEP);
          case LATE -> width - STEP;
          case FAILED -> halved;
        };
    width = Math.max(halved, Math.min(most, wanted));
    underWay--;
    // A thousand may be waiting, and no more than these can go on.
    for (int woken = 0; woken <= STEP; woken++) {
      notify();
    }
  }
}
