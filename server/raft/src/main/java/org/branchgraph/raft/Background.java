package org.branchgraph.raft;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** Runs work that waits for the disk, off the lanes. */
public interface Background {
  /**
   * The result comes on the lane. A {@link Failure} that the work throws is the promise's; anything
   * else stops the node.
   */
  <T> Promise<T> submit(Lane lane, Callable<T> work);

  /** Takes no more work. Once this returns, none is under way. */
  void stop();

  /** Work that has no result. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  /** As {@link #start}, for work that nobody waits for. */
  default void run(Lane lane, Task task) {
    run(lane, task, () -> {});
  }

  /**
   * As {@link #start}, without waking the lane.
   *
   * @param ended may run on any thread
   */
  default void run(Lane lane, Task task, Runnable ended) {
    start(lane, task).onDone(unused -> ended.run());
  }

  default Promise<Done> start(Lane lane, Task task) {
    return submit(
        lane,
        () -> {
          task.run();
          return Done.DONE;
        });
  }
}
