package org.branchgraph.core.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Adds up the time that work takes for one payer: its fibers, theirs, and what they offload. */
public final class Stopwatch {
  /** A longer step was more likely a pause of the process. */
  private static final long STEP_NANOS_MAX = 20_000_000;

  final Lane lane;
  private final String payer;
  private final AtomicLong workerNanos = new AtomicLong();
  private long laneNanos;

  public Stopwatch(Lane lane, String payer) {
    this.payer = payer;
    this.lane = lane;
  }

  /** Who pays for the calling fiber; empty for the cluster's own work. */
  public static String payer() {
    return Fiber.stopwatch() instanceof Stopwatch watch ? watch.payer : "";
  }

  /** As {@link Lane#spawn}, on this watch. */
  public <T> Promise<T> spawn(Supplier<T> body) {
    return lane.spawn(this, body);
  }

  /** For a step on the lane that has run without a fiber. */
  public void addStep(long nanos) {
    laneNanos += Math.min(nanos, STEP_NANOS_MAX);
  }

  /** The work, timed for the calling fiber's payer on whichever thread runs it. */
  public static <T> Supplier<T> carriedInto(Supplier<T> work) {
    Stopwatch watch = Fiber.stopwatch();
    if (watch == null) {
      return work;
    }
    return () -> {
      long began = watch.lane.nanos();
      try {
        return work.get();
      } finally {
        watch.workerNanos.addAndGet(watch.lane.nanos() - began);
      }
    };
  }

  /** The time since this was last called. */
  public long takeNanos() {
    long nanos = laneNanos + workerNanos.getAndSet(0);
    laneNanos = 0;
    return nanos;
  }
}
