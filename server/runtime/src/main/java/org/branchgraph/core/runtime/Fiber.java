package org.branchgraph.core.runtime;

import static java.lang.invoke.MethodType.methodType;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A coroutine on a lane, built on the continuations that underlie the JDK's virtual threads. Those
 * threads themselves would not do: they can give way at any contended lock, and their scheduler
 * cannot be made to repeat a run.
 */
public final class Fiber implements Runnable {
  /** About a millisecond's worth. They are counted, not timed, so a simulation gives way too. */
  private static final int RECORDS_PER_STEP = 4096;

  private static final MethodHandle CREATE;
  private static final MethodHandle RESUME;
  private static final MethodHandle SUSPEND;
  private static final ThreadLocal<Running> RUNNING = ThreadLocal.withInitial(Running::new);

  static {
    try {
      Class<?> continuation = Class.forName("jdk.internal.vm.Continuation");
      Class<?> scopeType = Class.forName("jdk.internal.vm.ContinuationScope");
      Object scope = scopeType.getConstructor(String.class).newInstance("lane");
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      CREATE =
          lookup
              .findConstructor(continuation, methodType(void.class, scopeType, Runnable.class))
              .bindTo(scope)
              .asType(methodType(Object.class, Runnable.class));
      RESUME =
          lookup
              .findVirtual(continuation, "run", methodType(void.class))
              .asType(methodType(void.class, Object.class));
      SUSPEND =
          lookup
              .findStatic(continuation, "yield", methodType(boolean.class, scopeType))
              .bindTo(scope)
              .asType(methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "run Java 25 with --add-opens java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  private static final class Running {
    @Nullable Fiber fiber;
    long records;

    /** What {@link #records} was when the lane last resumed a fiber. */
    long recordsBeforeStep;
  }

  private final Object continuation;
  private final @Nullable Stopwatch stopwatch;

  /** Queues its next step on its lane. */
  private Executor scheduler;

  private Fiber(Lane lane, @Nullable Stopwatch stopwatch, Runnable body) {
    this.stopwatch = stopwatch;
    scheduler = lane;
    try {
      continuation = (Object) CREATE.invokeExact(body);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  static @Nullable Stopwatch stopwatch() {
    Fiber running = RUNNING.get().fiber;
    return running == null ? null : running.stopwatch;
  }

  static <T> Promise<T> start(Lane lane, @Nullable Stopwatch stopwatch, Supplier<T> body) {
    Promise<T> result = new Promise<>();
    new Fiber(lane, stopwatch, () -> runBody(lane, body, result)).run();
    return result;
  }

  private static <T> void runBody(Lane lane, Supplier<T> body, Promise<T> result) {
    try {
      result.complete(body.get());
    } catch (RuntimeException thrown) {
      result.fail(Failure.of(thrown, lane));
    }
  }

  static Fiber current() {
    return Invariants.present(RUNNING.get().fiber, "a fiber to wait in");
  }

  /** The calling fiber's, for other fibers that work on its behalf. */
  public static Executor scheduler() {
    return current().scheduler;
  }

  /** While the work runs, the calling fiber's steps reach its lane by way of the scheduler. */
  public static <T> T scheduledBy(Executor scheduler, Supplier<T> work) {
    Fiber fiber = current();
    Executor before = fiber.scheduler;
    fiber.scheduler = scheduler;
    try {
      return work.get();
    } finally {
      fiber.scheduler = before;
    }
  }

  /** Suspends the calling fiber until the tasks that are queued on its lane have run. */
  public static void stepBack() {
    current().wake();
    suspend();
  }

  /** Notes that the running task has handled so many records. It never waits. */
  public static void countRecords(long records) {
    RUNNING.get().records += records;
  }

  /** All that this thread has counted. Only differences mean anything. */
  public static long recordsCounted() {
    return RUNNING.get().records;
  }

  /**
   * Steps back if the running task has handled its share of records. A loop that only awaits needs
   * this too, since an answer from this lane's own memory is there without a wait.
   */
  public static void giveWayIfDue() {
    Running running = RUNNING.get();
    if (running.records - running.recordsBeforeStep >= RECORDS_PER_STEP) {
      stepBack();
    }
  }

  static void suspend() {
    try {
      SUSPEND.invokeExact();
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Queued rather than run at once, so that whoever ends a promise is not re-entered. */
  void wake() {
    scheduler.execute(this);
  }

  @Override
  public void run() {
    Running running = RUNNING.get();
    Fiber outer = running.fiber;
    if (outer == null) {
      running.recordsBeforeStep = running.records;
    }
    running.fiber = this;
    // A fiber's first step is part of a step of the one that starts it.
    Stopwatch timed = outer == null || outer.stopwatch == null ? stopwatch : null;
    long began = timed == null ? 0 : timed.lane.nanos();
    try {
      RESUME.invokeExact(continuation);
    } catch (Throwable e) {
      throw unchecked(e);
    } finally {
      running.fiber = outer;
      if (timed != null) {
        timed.addStep(timed.lane.nanos() - began);
      }
    }
  }

  private static AssertionError unchecked(Throwable e) {
    Throwables.throwIfUnchecked(e);
    return new AssertionError(e);
  }
}
