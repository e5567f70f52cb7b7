package org.branchgraph.sim.world;

import static org.branchgraph.sim.world.World.MICROSECOND;
import static org.branchgraph.sim.world.World.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.raft.Background;

/**
 * A process's threads that wait for the disk. A job takes effect at one instant, somewhere in the
 * time that the disk takes for it. A crash can stop one in the middle.
 */
final class SimBackground implements Background {

  private static final long STUCK_POLL_MILLIS = 50;

  private final SimProcess process;
  private final World world;
  private final RandomSource random;
  private final List<Runnable> waiting = new ArrayList<>();

  SimBackground(SimProcess process) {
    this.process = process;
    world = process.host().world();
    random = process.newRandom("disk");
  }

  @Override
  public <T> Promise<T> submit(Lane lane, Callable<T> work) {
    Promise<T> result = new Promise<>();
    long nanos =
        process.host().diskMillis() * MILLISECOND
            + random.nextLong(50 * MICROSECOND, 500 * MICROSECOND)
            + (process.host().machine() instanceof Machine machine ? machine.useDisk() : 0);

    long before = random.nextLong(nanos);
    Runnable job =
        () -> {
          Runnable delivery = run(work, result);
          world.after(nanos - before, () -> lane.execute(delivery));
        };
    waiting.add(job);
    world.after(before, () -> attempt(job));
    return result;
  }

  @Override
  public void stop() {
    if (!waiting.isEmpty() && !process.host().isDiskStuck()) {
      process.host().folder().interrupt(random.pick(waiting));
    }
    waiting.clear();
  }

  private void attempt(Runnable job) {
    if (process.isRunning() && !process.host().isDiskStuck()) {
      waiting.remove(job);
      job.run();
    } else if (waiting.contains(job)) {
      world.after(STUCK_POLL_MILLIS * MILLISECOND, () -> attempt(job));
    }
  }

  private static <T> Runnable run(Callable<T> work, Promise<T> result) {
    try {
      T value = work.call();
      return () -> result.complete(value);
    } catch (Failure failure) {
      return () -> result.fail(failure);
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
