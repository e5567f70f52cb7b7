package org.branchgraph.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop. Other threads may call only {@link #execute}, {@link #executePromptly}, {@link
 * #submit} and {@link #nanos}.
 */
public interface Lane extends Executor {
  /** A delayed task that is seldom needed. Once it is not, the lane may drop it and sleep on. */
  interface Timeout extends Runnable {
    boolean isNeeded();
  }

  /** Queues a task. Tasks from one thread run in order. One that throws stops the node. */
  @Override
  void execute(Runnable task);

  /** As {@link #execute}, and wakes a lane that is letting its work gather until the next tick. */
  default void executePromptly(Runnable task) {
    execute(task);
  }

  void schedule(long delayMillis, Runnable task);

  /**
   * Queues a task behind all others of this turn, and behind what those queue in their turn. A lane
   * that cannot finish its turn queues it as any other. Call it on the lane.
   */
  default void atEndOfTurn(Runnable task) {
    execute(task);
  }

  /**
   * Queues a task for the first turn of a beat, if the lane {@linkplain Pace#holdsRequests holds
   * requests}. Other tasks may overtake it. Call it on the lane.
   */
  default void onTick(Runnable task) {
    execute(task);
  }

  /** Runs the task on the {@linkplain Pace#beatMillis beat}, last in its turn. Call it there. */
  default void atEndOfBeat(Runnable task) {
    onMultipleOf(pace().beatMillis(), () -> atEndOfTurn(task));
  }

  /** Runs the task when {@link #nanos} next reaches a multiple of so many milliseconds. */
  default void onMultipleOf(long millis, Runnable task) {
    schedule(millis - Math.floorMod(Math.floorDiv(nanos(), 1_000_000), millis), task);
  }

  /**
   * Runs the task before each batch of tasks, however many are waiting. It must be very cheap. Call
   * it on the lane.
   */
  void beforeEachTurn(Runnable task);

  /** Monotonic time, comparable among the lanes of one node. */
  long nanos();

  /** How long it has waited for work, in all. */
  long idleNanos();

  /** The processor time that it has had, in all. */
  long computedNanos();

  Pace pace();

  /** Of the jobs of {@link #every}. */
  FailingJobs failingJobs();

  RandomGenerator random();

  /** Runs slow work on a worker thread. The work must not touch this lane's state, or await. */
  <T> Promise<T> offload(Supplier<T> work);

  /** Records a bug that spoiled one request or job, but no stored state. */
  void report(RuntimeException bug);

  /** Starts a fiber, which runs at once, up to its first wait. */
  default <T> Promise<T> spawn(Supplier<T> body) {
    return spawn(Fiber.stopwatch(), body);
  }

  /** As the other, on this watch instead of the calling fiber's. */
  default <T> Promise<T> spawn(@Nullable Stopwatch stopwatch, Supplier<T> body) {
    return Fiber.start(this, stopwatch, body);
  }

  /** Starts a fiber that has no result. */
  default Promise<Done> start(Runnable body) {
    return spawn(
        () -> {
          body.run();
          return Done.DONE;
        });
  }

  /**
   * Runs a job again and again, whether or not it failed, after a pause of a half to one and a half
   * periods. It starts on multiples of the period, so that an idle lane wakes once for many jobs.
   */
  default void every(long periodMillis, Runnable job) {
    long half = periodMillis / 2;
    long pause =
        half + periodMillis - Math.floorMod(Math.ceilDiv(nanos(), 1_000_000) + half, periodMillis);
    schedule(
        pause,
        () ->
            start(job)
                .onDone(
                    done -> {
                      failingJobs().ended(job, done.failure(), nanos());
                      every(periodMillis, job);
                    }));
  }

  /** Suspends the calling fiber. */
  default void sleep(long millis) {
    Promise<Done> woken = new Promise<>();
    schedule(millis, () -> woken.complete(Done.DONE));
    woken.await();
  }

  /** How long a task waits for its turn. The calling fiber waits as long. */
  default long lagMillis() {
    long began = nanos();
    Fiber.stepBack();
    return (nanos() - began) / 1_000_000;
  }

  /** Runs a fiber on another lane of this node, and delivers its result on this one. */
  default <T> Promise<T> on(Lane other, Supplier<T> body) {
    Promise<T> result = new Promise<>();
    other.execute(() -> other.spawn(body).onDone(done -> execute(() -> result.follow(done))));
    return result;
  }

  /** Runs a fiber here, for a caller that is on no lane. Any thread may call. */
  default <T> CompletableFuture<T> submit(Supplier<T> body) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> spawn(body).onDone(done -> pass(done, result)));
    return result;
  }

  private static <T> void pass(Promise<T> done, CompletableFuture<T> result) {
    Failure failure = done.failure();
    if (failure == null) {
      result.complete(done.await());
    } else {
      result.completeExceptionally(failure);
    }
  }

  default Deadline deadline(long millis) {
    return new Deadline(this, nanos() + millis * 1_000_000);
  }
}
