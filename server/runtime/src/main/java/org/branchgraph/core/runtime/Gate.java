package org.branchgraph.core.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Lets a bounded number of fibers through at a time. They must belong to one job, or wait for
 * nothing but this node's workers. Any others need a {@link JobGate}.
 */
public final class Gate {
  private final Queue<Promise<Done>> waiting = new ArrayDeque<>();
  private int free;

  public Gate(int width) {
    this.free = width;
  }

  public static Gate oneAtATime() {
    return new Gate(1);
  }

  /** Runs the work when its turn comes. */
  public <T> T pass(Supplier<T> work) {
    if (free > 0) {
      free--;
    } else {
      Promise<Done> turn = new Promise<>();
      waiting.add(turn);
      turn.await();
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
