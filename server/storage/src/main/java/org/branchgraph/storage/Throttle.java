package org.branchgraph.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds a job to a quarter of a core while the store is taking commits, in slices so short that a
 * lane which shares the core hardly waits. On a quiet store the job runs freely. One thread at a
 * time.
 */
final class Throttle {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int REST_PER_WORK = 3;

  /** A longer slice has waited for the disk or for a core, which is rest enough. */
  private static final long REST_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(10);

  private final BooleanSupplier applies;
  private final LongSupplier nanos;
  private final LongConsumer sleep;
  private long sliceBegan;

  Throttle(BooleanSupplier applies, LongSupplier nanos, LongConsumer sleep) {
    this.applies = applies;
    this.nanos = nanos;
    this.sleep = sleep;
    sliceBegan = nanos.getAsLong();
  }

  /** The job calls this often. */
  void restIfDue() {
    long worked = nanos.getAsLong() - sliceBegan;
    if (worked >= SLICE_NANOS) {
      if (applies.getAsBoolean()) {
        sleep.accept(Math.min(REST_NANOS_MAX, REST_PER_WORK * worked));
      }
      sliceBegan = nanos.getAsLong();
    }
  }
}
