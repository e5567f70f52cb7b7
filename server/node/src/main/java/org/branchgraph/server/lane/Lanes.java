package org.branchgraph.server.lane;

import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.branchgraph.core.runtime.Lane;

/**
 * A node's lanes and the workers that they share. What a task or a worker throws reaches the
 * process's handler of uncaught exceptions.
 */
public final class Lanes implements AutoCloseable {
  /** Beyond one a core, because some offloaded work only waits for the disk. */
  private static final int SPARE_WORKERS = 4;

  private static final long PROBE_MILLIS_MAX = 500;

  private final List<ThreadLane> lanes = new ArrayList<>();
  private final ThreadPoolExecutor workers;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
  private long probedNanos;

  /** Makes the lanes, which queue their tasks until {@link #start}. */
  public Lanes(int count, int cores) throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException(
          "a node needs Linux on x86-64, and a temporary folder that may hold native code: "
              + Epoll.unavailabilityCause());
    }
    int threads = cores + SPARE_WORKERS;
    workers =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("worker-", 0).daemon().factory());
    workers.allowCoreThreadTimeOut(true);
    SecureRandom seeds = new SecureRandom();
    for (int i = 0; i < count; i++) {
      lanes.add(new ThreadLane("lane-" + i, seeds.nextLong(), workers));
    }
  }

  public List<Lane> all() {
    return List.copyOf(lanes);
  }

  /** The event loop that runs on the thread of one of these lanes. */
  public static EventLoop loopOf(Lane lane) {
    return ((ThreadLane) lane).sockets();
  }

  /**
   * Measures how long a task waits for the busiest lane now. One that is stuck is not waited for:
   * the answer then is how long the task has waited so far, and the next call looks at it again.
   */
  public synchronized double longestDelaySeconds() {
    if (probe.isDone()) {
      probedNanos = System.nanoTime();
      probe =
          CompletableFuture.allOf(
              lanes.stream()
                  .map(lane -> lane.submit(lane::nanos))
                  .toArray(CompletableFuture[]::new));
    }
    probe.copy().completeOnTimeout(null, PROBE_MILLIS_MAX, TimeUnit.MILLISECONDS).join();
    return (System.nanoTime() - probedNanos) / 1e9;
  }

  public void start() {
    lanes.forEach(ThreadLane::start);
  }

  /** Returns once no task runs any more and the sockets are closed. Call it from none of them. */
  @Override
  public void close() {
    lanes.forEach(ThreadLane::stop);
    workers.close();
    lanes.forEach(ThreadLane::closeSockets);
  }
}
