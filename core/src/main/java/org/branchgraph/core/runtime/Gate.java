package org.branchgraph.core.runtime;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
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

  /** Runs the work for every item, so many at a time, and returns the results in order. */
  public static <T, R> List<R> map(Lane lane, int width, List<T> items, Function<T, R> work) {
    List<Promise<R>> results = new ArrayList<>(items.size());
    for (T item : items) {
      if (results.size() >= width && results.get(results.size() - width).settle() != null) {
        break;
      }
      results.add(lane.spawn(() -> work.apply(item)));
    }
    results.forEach(Promise::settle);
    return Promise.awaitAll(results);
  }

  /** Runs the work when its turn comes. */
  public <T> T pass(Deadline deadline, Supplier<T> work) {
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
      if (deadline.passed()) {
        throw UNAVAILABLE.because("timed out behind other long jobs; try again later");
      }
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
