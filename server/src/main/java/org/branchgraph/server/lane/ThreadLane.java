package org.branchgraph.server.lane;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lane on a thread of its own, which parks when idle.
 *
 * <p>Its queues cannot refuse a task, since most tasks finish work that is already under way. They
 * are bounded by what feeds them: sessions are read only as fast as they are served, and peers send
 * only what their own sessions and jobs are waiting for.
 */
final class ThreadLane implements Lane {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadLane.class);
  private static final int ARRIVALS_PER_TURN = 256;

  private final Queue<Runnable> arrivals = new MpscUnboundedArrayQueue<>(1024);
  private final Queue<Runnable> own = new ArrayDeque<>();
  private final Timers timers = new Timers();
  private final AtomicBoolean parked = new AtomicBoolean();
  private final RandomGenerator random;
  private final Executor workers;
  private final Thread thread;
  private volatile boolean stopped;
  private long idleNanos;

  ThreadLane(String name, long seed, Executor workers) {
    this.random = new SplittableRandom(seed);
    this.workers = workers;
    this.thread = Thread.ofPlatform().name(name).daemon().unstarted(this::loop);
  }

  void start() {
    thread.start();
  }

  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread() == thread) {
      own.add(task);
      return;
    }
    arrivals.add(task);
    if (parked.get() && parked.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    if (Thread.currentThread() != thread) {
      execute(() -> schedule(delayMillis, task));
    } else if (delayMillis <= 0) {
      own.add(task);
    } else {
      timers.add(nanos(), delayMillis, task);
    }
  }

  @Override
  public void onMultipleOf(long millis, Runnable task) {
    long now = nanos();
    timers.add(now, Math.floorMod(-Math.ceilDiv(now, Timers.TICK_NANOS), millis), task);
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long idleNanos() {
    return idleNanos;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    Invariants.check(Thread.currentThread() == thread, "work is offloaded from its lane");
    Promise<T> result = new Promise<>();
    workers.execute(
        () -> {
          try {
            T value = work.get();
            execute(() -> result.complete(value));
          } catch (RuntimeException e) {
            // A fiber tells failures from bugs.
            execute(() -> result.follow(spawn(() -> rethrow(e))));
          }
        });
    return result;
  }

  private static <T> T rethrow(RuntimeException e) {
    throw e;
  }

  @Override
  public void report(RuntimeException bug) {
    LOG.error("A request or job failed because of a bug; please report it", bug);
  }

  private void loop() {
    while (!stopped) {
      runUpTo(ARRIVALS_PER_TURN, arrivals);
      timers.moveDue(nanos(), own);
      // Only those queued so far, so that a task which keeps queueing itself starves nothing.
      runUpTo(own.size(), own);
      if (own.isEmpty()) {
        parkIfIdle();
      }
    }
  }

  private static void runUpTo(int count, Queue<Runnable> tasks) {
    Runnable task;
    for (int i = 0; i < count && (task = tasks.poll()) != null; i++) {
      task.run();
    }
  }

  private void parkIfIdle() {
    // Announced before the look at the queue: a producer sees the flag, or this sees its task.
    parked.set(true);
    if (arrivals.isEmpty()) {
      long since = nanos();
      LockSupport.parkNanos(timers.nanosToNext(since));
      idleNanos += nanos() - since;
    }
    parked.set(false);
  }
}
