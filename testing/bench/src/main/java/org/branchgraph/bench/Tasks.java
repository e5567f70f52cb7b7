package org.branchgraph.bench;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Blocking work on virtual threads. */
public final class Tasks {
  private Tasks() {}

  /** Runs the task for each index, {@code width} at a time. The first failure stops the rest. */
  public static void forEach(int count, int width, IntConsumer task) {
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable RuntimeException>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < Math.min(count, width); i++) {
        threads.execute(
            () -> {
              try {
                for (int index;
                    failure.get() == null && (index = next.getAndIncrement()) < count; ) {
                  task.accept(index);
                }
              } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
              }
            });
      }
    }
    rethrow(failure.get());
  }

  public static <T> void forEach(List<T> items, int width, Consumer<T> task) {
    forEach(items.size(), width, index -> task.accept(items.get(index)));
  }

  /**
   * Runs the task for the items of one batch after another, {@code width} at a time. A batch is
   * asked for only when there is room for its first item, and null is the end.
   */
  static <T> void drain(Supplier<@Nullable List<T>> batches, int width, Consumer<T> task) {
    var room = new Semaphore(width);
    var failure = new AtomicReference<@Nullable RuntimeException>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      room.acquireUninterruptibly();
      for (List<T> batch; failure.get() == null && (batch = batches.get()) != null; ) {
        for (int i = 0; i < batch.size() && failure.get() == null; i++) {
          T item = batch.get(i);
          threads.execute(
              () -> {
                try {
                  task.accept(item);
                } catch (RuntimeException e) {
                  failure.compareAndSet(null, e);
                } finally {
                  room.release();
                }
              });
          room.acquireUninterruptibly();
        }
      }
    }
    rethrow(failure.get());
  }

  private static void rethrow(@Nullable RuntimeException failure) {
    if (failure != null) {
      throw failure;
    }
  }

  /** Runs them all at once, and returns when all have ended. */
  public static void together(List<Runnable> tasks) {
    forEach(tasks, tasks.size(), Runnable::run);
  }

  /** For a task that must keep its times, however busy the virtual threads are. */
  static Runnable onOwnThread(String name, Runnable task) {
    return () ->
        CompletableFuture.runAsync(task, Thread.ofPlatform().name(name).daemon()::start).join();
  }

  public static void sleep(Duration duration) {
    sleepUntil(System.nanoTime() + duration.toNanos());
  }

  /** Sleeps until {@link System#nanoTime} reaches this value. */
  public static void sleepUntil(long nanos) {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
      if (Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("interrupted");
      }
    }
  }

  public static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
