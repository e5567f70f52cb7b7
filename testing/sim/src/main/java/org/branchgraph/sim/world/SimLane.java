package org.branchgraph.sim.world;

import static org.branchgraph.sim.world.World.MICROSECOND;
import static org.branchgraph.sim.world.World.MILLISECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.runtime.FailingJobs;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pace;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stopwatch;
import org.jspecify.annotations.Nullable;

/** Runs its tasks in order, a few at a turn, with a random wait before each turn. */
final class SimLane implements Lane {
  private static final int TASKS_PER_TURN_MAX = 8;
  private static final long STALL_MILLIS_MAX = 80;

  /** Log lines carry the thread's name, so while logging it gives the time and the lane. */
  private static final boolean LOGGING =
      System.getProperty("org.slf4j.simpleLogger.defaultLogLevel") != null;

  private final SimProcess process;
  private final World world;
  private final String name;
  private final FailingJobs failingJobs = new FailingJobs();
  private final Pace pace = new Pace(this::nanos, this::idleNanos);
  private final RandomSource random;
  private final RandomSource timing;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Runnable turn = this::takeTurn;
  private final List<BooleanSupplier> checks = new ArrayList<>();
  private final List<Runnable> preludes = new ArrayList<>();
  private boolean turnDue;
  private long busyNanos;
  private long owedNanos;
  private long withoutCoreNanos;
  private long lastTurnNanos;
  private int unpaidTasks;

  SimLane(SimProcess process, String name) {
    this.process = process;
    this.name = name;
    world = process.host().world();
    random = process.newRandom("lane");
    timing = random.child("timing");
  }

  @Override
  public void execute(Runnable task) {
    if (!process.ended().isDone()) {
      tasks.add(task);
      wake();
    }
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    world.after(Math.max(0, delayMillis) * MILLISECOND, () -> execute(task));
  }

  @Override
  public <T> Promise<T> spawn(@Nullable Stopwatch stopwatch, Supplier<T> body) {
    owedNanos += process.host().messageMicros() * MICROSECOND;
    Promise<T> result =
        equals(world.lane())
            ? world.scriptRandom().spawn(this, body, own -> Lane.super.spawn(stopwatch, own))
            : Lane.super.spawn(stopwatch, body);
    return process.heap().watchFiber(body, result);
  }

  @Override
  public void beforeEachTurn(Runnable task) {
    preludes.add(task);
  }

  @Override
  public long nanos() {
    return process.nanos();
  }

  @Override
  public long idleNanos() {
    return nanos() - busyNanos;
  }

  @Override
  public long computedNanos() {
    return busyNanos - withoutCoreNanos;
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
    return random;
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    Promise<T> result = new Promise<>();
    schedule(timing.nextLong(3), () -> workOn(work, result));
    return result;
  }

  /** The lane runs between the work and the delivery of its result, as it would beside a thread. */
  private <T> void workOn(Supplier<T> work, Promise<T> result) {
    long delayMillis = timing.nextLong(3) + process.workerMillis();
    try {
      world.stepMeter().exemptStep();
      T value = work.get();
      process.heap().watchResult(work.getClass(), value);
      schedule(delayMillis, () -> result.complete(value));
    } catch (Failure failure) {
      schedule(delayMillis, () -> result.fail(failure));
    }
  }

  @Override
  public void report(RuntimeException bug) {
    throw new AssertionError(bug.toString(), bug);
  }

  void afterEachTask(BooleanSupplier check) {
    checks.add(check);
  }

  void wake() {
    if (!turnDue && !tasks.isEmpty()) {
      turnDue = true;
      boolean stalled = timing.chance(process.host().stallChance());
      long longest = stalled ? STALL_MILLIS_MAX * MILLISECOND : 60 * MICROSECOND;
      long wait = timing.nextLong(MICROSECOND, longest) * process.host().slowness();
      wait += owedNanos;
      owedNanos = 0;
      if (process.host().machine() instanceof Machine machine && process.isRunning()) {
        // A turn's cost is known only afterwards, so each pays for the tasks of the one before.
        long waking = world.nanos() == lastTurnNanos ? 0 : Machine.WAKE_NANOS;
        long warm = waking + unpaidTasks * Machine.TASK_NANOS;
        long work = (long) (warm * process.host().coldness());
        long taken = machine.compute(work);
        withoutCoreNanos += taken - machine.processorNanos(work);
        wait += taken;
      }
      unpaidTasks = 0;
      busyNanos += wait;
      world.after(wait, turn);
    }
  }

  private void takeTurn() {
    world.nowRunning(name);
    if (LOGGING) {
      Thread.currentThread().setName(world.toString());
    }
    if (process.isRunning()) {
      preludes.forEach(Runnable::run);
    }
    int count = 1 + timing.nextInt(TASKS_PER_TURN_MAX);
    for (int i = 0; i < count && process.isRunning() && !tasks.isEmpty(); i++) {
      world.stepMeter().run(tasks.remove(), !equals(world.lane()));
      checks.removeIf(check -> !check.getAsBoolean());
      unpaidTasks++;
    }
    lastTurnNanos = world.nanos();
    turnDue = false;
    if (process.isRunning()) {
      wake();
    }
  }
}
