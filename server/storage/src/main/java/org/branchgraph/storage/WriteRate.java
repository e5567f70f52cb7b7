package org.branchgraph.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells whether the store is taking so many writes that its upkeep should give way. Thread-safe.
 */
final class WriteRate {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Idle replicas write far fewer. */
  private static final int BUSY_CHANGES = 1000;

  private final LongSupplier nanos;
  private long windowBegan;
  private long changes;
  private long busyUntil;

  WriteRate(LongSupplier nanos) {
    this.nanos = nanos;
    windowBegan = nanos.getAsLong();
    busyUntil = windowBegan;
  }

  synchronized void note(int written) {
    changes += written;
    if (changes >= BUSY_CHANGES) {
      long now = nanos.getAsLong();
      if (now - windowBegan < WINDOW_NANOS) {
        busyUntil = now + WINDOW_NANOS;
      }
      windowBegan = now;
      changes = 0;
    }
  }

  synchronized boolean isHigh() {
    return nanos.getAsLong() - busyUntil < 0;
  }
}
