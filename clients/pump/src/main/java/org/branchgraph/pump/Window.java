package org.branchgraph.pump;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the calls under way. A prompt call makes room for one more, and a slow one for one less. A
 * cluster's size is no guide, since a job may rest on one of its shards, or on a small partner.
 */
final class Window {
  private static final long SLOW_NANOS = Duration.ofSeconds(3).toNanos();

  private final int least;
  private final int most;
  private final LongSupplier nanos;
  private final Semaphore places;
  private int width;

  Window(int least, int most, LongSupplier nanos) {
    this.least = least;
    this.most = most;
    this.nanos = nanos;
    width = least;
    places = new Semaphore(least, true);
  }

  <T> T pass(Supplier<T> call) {
    places.acquireUninterruptibly();
    long began = nanos.getAsLong();
    try {
      return call.get();
    } finally {
      places.release(1 + resize(nanos.getAsLong() - began < SLOW_NANOS ? 1 : -1));
    }
  }

  private synchronized int resize(int step) {
    int taken = width + step < least || width + step > most ? 0 : step;
    width += taken;
    return taken;
  }
}
