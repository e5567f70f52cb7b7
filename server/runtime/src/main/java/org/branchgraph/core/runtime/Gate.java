package org.branchgraph.core.runtime;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Lets a bounded number of fibers through at a time, and a bounded number wait. */
public final class Gate {
  private final int waitingMax;
  private final Queue<Promise<Done>> waiting = new ArrayDeque<>();
  private int free;

  public Gate(int width, int waitingMax) {
    this.free = width;
    this.waitingMax = waitingMax;
  }

  /** For fibers whose number is bounded already. */
  public static Gate oneAtATime() {
    return new Gate(1, Integer.MAX_VALUE);
  }

  /** Runs the work when its turn comes, unless that is too late. */
  public <T> T pass(Deadline deadline, Supplier<T> work) {
    return pass(
        () -> {
          if (deadline.passed()) {
            throw UNAVAILABLE.because("timed out behind other long jobs; try again later");
          }
          return work.get();
        });
  }

  /** Runs the work when its turn comes. */
  public <T> T pass(Supplier<T> work) {
    if (free > 0) {
      free--;
    } else if (waiting.size() < waitingMax) {
      Promise<Done> turn = new Promise<>();
      waiting.add(turn);
      turn.await();
    } else {
      throw UNAVAILABLE.because("this node has too many long jobs under way; try again later");
    }
    try {
      return work.get();
    } finally {
      if (waiting.isEmpty()) {
        free++;
      } else {
        waiting.remove().complete(Done.DONE);
      }
    }
  }
}
