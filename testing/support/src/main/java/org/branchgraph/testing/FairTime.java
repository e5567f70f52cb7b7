package org.branchgraph.testing;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A clock that shows the processor time which a spinning thread gets. On an idle machine that is
 * the wall clock's time, waits included. On a busy one it leaves out what others have taken.
 */
public final class FairTime implements AutoCloseable {
  private volatile boolean closed;
  private final Thread spinner = new Thread(this::spin);

  public FairTime() {
    spinner.setDaemon(true);
    spinner.start();
  }

  /** Fails if the work takes longer, whether it returns or throws. */
  public static <T> T within(Duration limit, Supplier<T> work) {
    try (FairTime clock = new FairTime()) {
      try {
        return work.get();
      } finally {
        Duration took = clock.elapsed();
        assertTrue(took.compareTo(limit) < 0, "it took " + took + ", and may take " + limit);
      }
    }
  }

  @SuppressWarnings("deprecation") // Java 17 has no threadId.
  public Duration elapsed() {
    return Duration.ofNanos(ManagementFactory.getThreadMXBean().getThreadCpuTime(spinner.getId()));
  }

  @Override
  public void close() {
    closed = true;
  }

  private void spin() {
    while (!closed) {
      Thread.onSpinWait();
    }
  }
}
