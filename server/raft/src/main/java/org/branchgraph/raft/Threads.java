package org.branchgraph.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** A {@link Background} on real threads. */
record Threads(ExecutorService executor, Alarm alarm) implements Background {
  static Threads one(String name, Alarm alarm) {
    return new Threads(Executors.newSingleThreadExecutor(named(name)), alarm);
  }

  /** As many as it takes; each caller bounds its own work. */
  static Threads many(String name, Alarm alarm) {
    return new Threads(Executors.newCachedThreadPool(named(name)), alarm);
  }

  private static ThreadFactory named(String name) {
    return Thread.ofPlatform().name(name + "-", 1).daemon().factory();
  }

  @Override
  public <T> Promise<T> submit(Lane lane, Callable<T> work) {
    Promise<T> result = new Promise<>();
    execute(
        () -> {
          try {
            T value = work.call();
            lane.execute(() -> result.complete(value));
          } catch (Failure failure) {
            lane.execute(() -> result.fail(failure));
          }
          return Done.DONE;
        });
    return result;
  }

  /** Spares the lane a wake-up. */
  @Override
  public void run(Lane lane, Task task, Runnable ended) {
    execute(
        () -> {
          task.run();
          ended.run();
          return Done.DONE;
        });
  }

  private void execute(Callable<Done> work) {
    try {
      executor.execute(
          () -> {
            try {
              work.call();
            } catch (Exception | Error e) {
              alarm.failed(e);
            }
          });
    } catch (RejectedExecutionException closing) {
      // The node is stopping, and nothing that waits here needs to go on.
    }
  }

  @Override
  public void stop() {
    executor.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
  }
}
