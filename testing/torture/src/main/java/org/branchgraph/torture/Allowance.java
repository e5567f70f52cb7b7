package org.branchgraph.torture;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * The time in which a run must do the work that its verdict demands. It passes only as fast as the
 * machine lets a thread compute, so a crowded machine earns overtime and a stalled store does not.
 */
final class Allowance implements AutoCloseable {
  private static final Duration OVERTIME_MAX = Duration.ofMinutes(5);
  private static final long SAMPLE_GAP_MILLIS = 900;

  /** Many time slices, since the scheduler favours a thread that has just woken. */
  private static final Duration SAMPLE = Duration.ofMillis(100);

  private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
  private final long limit;
  private long sampledAt = System.nanoTime();
  private long nanosLeft;

  Allowance(Duration duration) {
    this(duration, Allowance::shareOfACore);
  }

  Allowance(Duration duration, DoubleSupplier speed) {
    nanosLeft = duration.toNanos();
    limit = sampledAt + duration.plus(OVERTIME_MAX).toNanos();
    var unused =
        sampler.scheduleWithFixedDelay(
            () -> spend(speed.getAsDouble()), 0, SAMPLE_GAP_MILLIS, TimeUnit.MILLISECONDS);
  }

  synchronized boolean isSpent() {
    return nanosLeft <= 0 || System.nanoTime() > limit;
  }

  @Override
  public void close() {
    sampler.close();
  }

  private synchronized void spend(double speed) {
    long now = System.nanoTime();
    nanosLeft -= (long) (speed * (now - sampledAt));
    sampledAt = now;
  }

  private static double shareOfACore() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long began = System.nanoTime();
    long computed = threads.getCurrentThreadCpuTime();
    while (System.nanoTime() - began < SAMPLE.toNanos()) {
      Thread.onSpinWait();
    }
    return (double) (threads.getCurrentThreadCpuTime() - computed) / (System.nanoTime() - began);
  }
}
