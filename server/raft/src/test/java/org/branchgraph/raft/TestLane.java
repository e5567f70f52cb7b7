package org.branchgraph.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.runtime.FailingJobs;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pace;
import org.branchgraph.core.runtime.Promise;

/** A lane on a thread of its own. */
final class TestLane implements Lane, AutoCloseable {
  private final FailingJobs failingJobs = new FailingJobs();
  private final Pace pace = new Pace(System::nanoTime, System::nanoTime);
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final List<Runnable> preludes = new CopyOnWriteArrayList<>();
  private final Consumer<Throwable> errors;

  TestLane(Consumer<Throwable> errors) {
    this.errors = errors;
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** Runs a fiber on the lane, and waits for its result or its failure. */
  <T> T call(Supplier<T> body) {
    CompletableFuture<Promise<T>> ended = new CompletableFuture<>();
    execute(() -> spawn(body).onDone(ended::complete));
    Promise<T> result = ended.join();
    Failure failure = result.failure();
    if (failure != null) {
      throw failure;
    }
    return result.await();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    Runnable guarded =
        () -> {
          try {
            preludes.forEach(Runnable::run);
            task.run();
          } catch (RuntimeException | Error e) {
            errors.accept(e);
          }
        };
    thread.schedule(guarded, delayMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void beforeEachTurn(Runnable task) {
    preludes.add(task);
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long idleNanos() {
    return nanos();
  }

  @Override
  public long computedNanos() {
    return 0;
  }

  @Override
  public FailingJobs failingJobs() {
    return failingJobs;
  }

  @Override
  public Pace pace() {
    return pace;
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    return Promise.of(work.get());
  }

  @Override
  public void report(RuntimeException bug) {
    errors.accept(bug);
  }

  @Override
  public void close() {
    thread.close();
  }
}
