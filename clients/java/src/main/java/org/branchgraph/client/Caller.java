package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread that makes calls. One that blocks for each answer and then at once calls again gets less
 * done if nodes take time to gather batches, so its requests tell them not to.
 */
final class Caller {
  /** A thread that pauses for longer has other work, or a pace of its own. */
  private static final long PAUSE_MAX = MILLISECONDS.toNanos(1);

  /** Fewer calls in a row are one short job, not a loop. */
  private static final int LOOP_CALLS_MIN = 8;

  /** A pause undoes so many calls, and not all, since a loop too is held up now and then. */
  private static final int CALLS_PER_PAUSE = 3;

  private static final ThreadLocal<Caller> CURRENT = ThreadLocal.withInitial(Caller::new);

  private final Thread thread = Thread.currentThread();
  private volatile long releasedAt = System.nanoTime() - PAUSE_MAX;
  private int callsInLoop;

  /** Whether the thread will block for the next call that it makes. */
  private boolean aboutToBlock;

  private @Nullable Runnable wait;

  static Caller current() {
    return CURRENT.get();
  }

  /** Starts an operation and, if a session has asked for that, waits for its first call there. */
  <T> CompletableFuture<T> startBlocking(Supplier<CompletableFuture<T>> operation) {
    aboutToBlock = true;
    try {
      return operation.get();
    } finally {
      aboutToBlock = false;
      Runnable due = wait;
      wait = null;
      if (due != null) {
        due.run();
      }
    }
  }

  boolean isAboutToBlock() {
    return aboutToBlock;
  }

  /** The wait begins once the operation has left the monitors in which it makes its call. */
  void blockIn(Runnable waitForAnswer) {
    aboutToBlock = false;
    wait = waitForAnswer;
  }

  /** Counts a call of this thread, and says whether a slower answer would hold up its next. */
  boolean isHurried(long now, boolean beginsTransaction) {
    if (Futures.isInCallback()) {
      // An answer has led to a new transaction, which is a loop without a thread.
      return beginsTransaction;
    }
    callsInLoop =
        now - releasedAt < PAUSE_MAX
            ? Math.min(callsInLoop + 1, 2 * LOOP_CALLS_MIN)
            : Math.max(callsInLoop - CALLS_PER_PAUSE, 0);
    return callsInLoop >= LOOP_CALLS_MIN;
  }

  /** A blocking call has returned to the program. */
  void resumed(long now) {
    releasedAt = now;
  }

  /** Notes an answer, and returns whether the thread is blocked, most likely on that. */
  boolean release(long now) {
    boolean blocked = thread.getState() == Thread.State.WAITING;
    if (blocked) {
      releasedAt = now;
    }
    return blocked;
  }
}
