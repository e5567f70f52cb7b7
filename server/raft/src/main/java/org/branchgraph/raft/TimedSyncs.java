package org.branchgraph.raft;

import java.util.Arrays;
import java.util.concurrent.Callable;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** Runs the log's syncs, and knows how long the disk takes for one at present. Thread-safe. */
final class TimedSyncs implements Background {
  private final Background syncs;
  private final long[] lastNanos = new long[3];
  private int next;
  private int pending;

  /** When the last one ended, or the first of those that are pending began. */
  private long progressNanos;

  TimedSyncs(Background syncs) {
    this.syncs = syncs;
  }

  /** The median of the last few, so that one hiccup does not count, unless it still lasts. */
  synchronized long usualMillis(long nowNanos) {
    long[] sorted = lastNanos.clone();
    Arrays.sort(sorted);
    long waited = pending > 0 ? nowNanos - progressNanos : 0;
    return Math.max(sorted[sorted.length / 2], waited) / 1_000_000;
  }

  @Override
  public <T> Promise<T> submit(Lane lane, Callable<T> work) {
    long began = begin(lane.nanos());
    return syncs.submit(
        lane,
        () -> {
          try {
            return work.call();
          } finally {
            end(began, lane.nanos());
          }
        });
  }

  @Override
  public void run(Lane lane, Task task, Runnable ended) {
    long began = begin(lane.nanos());
    syncs.run(
        lane,
        task,
        () -> {
          end(began, lane.nanos());
          ended.run();
        });
  }

  @Override
  public void stop() {
    syncs.stop();
  }

  private synchronized long begin(long nowNanos) {
    progressNanos = pending++ == 0 ? nowNanos : progressNanos;
    return nowNanos;
  }

  private synchronized void end(long beganNanos, long nowNanos) {
    pending--;
    progressNanos = nowNanos;
    lastNanos[next] = nowNanos - beganNanos;
    next = (next + 1) % lastNanos.length;
  }
}
