package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;

/** Measures the gaps between the turns of some loops, less the processor time that they used. */
final class Starvation {
  private final List<Watch> watches;
  private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);

  Starvation(List<EventLoop> loops) {
    watches = loops.stream().map(Watch::new).toList();
    watches.forEach(Watch::start);
  }

  /** Waits for a turn of each loop, so that a gap which is under way counts. */
  Duration longest() {
    watches.forEach(Watch::awaitTurn);
    return Duration.ofNanos(longestNanos.get());
  }

  private final class Watch {
    private final EventLoop loop;
    private long idleNanos;

    Watch(EventLoop loop) {
      this.loop = loop;
    }

    void start() {
      loop.submit(() -> idleNanos = idleNanosSoFar()).syncUninterruptibly();
      var unused = loop.scheduleWithFixedDelay(this::turn, 0, 20, MILLISECONDS);
    }

    void awaitTurn() {
      loop.submit(this::turn).syncUninterruptibly();
    }

    private void turn() {
      long before = idleNanos;
      idleNanos = idleNanosSoFar();
      longestNanos.accumulate(idleNanos - before);
    }

    private static long idleNanosSoFar() {
      return System.nanoTime() - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
  }
}
