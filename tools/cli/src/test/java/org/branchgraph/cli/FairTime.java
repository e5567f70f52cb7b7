package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Times work by the processor time that a spinning thread gets meanwhile. On an idle machine that
 * is the wall clock's time, waits included. On a busy one it leaves out what others have taken.
 */
final class FairTime {
  private FairTime() {}

  /** Fails if the work takes longer, whether it returns or throws. */
  static <T> T within(Duration limit, Supplier<T> work) {
    AtomicBoolean ended = new AtomicBoolean();
    CompletableFuture<Duration> spent =
        CompletableFuture.supplyAsync(() -> spinUntil(ended), Thread.ofPlatform().daemon()::start);
    try {
      return work.get();
    } finally {
      ended.set(true);
      assertThat(spent.join()).as("the time that it took").isLessThan(limit);
    }
  }

  private static Duration spinUntil(AtomicBoolean ended) {
    while (!ended.get()) {
      Thread.onSpinWait();
    }
    return Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }
}
