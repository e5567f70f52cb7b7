package org.branchgraph.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import org.branchgraph.raft.consensus.LogPoint;

/** The places of one group's log at which {@link Checkpoints} have flushed the store. */
final class FlushedPoints {
  private final Deque<LogPoint> oldestFirst = new ArrayDeque<>();

  void add(LogPoint point) {
    oldestFirst.removeIf(earlier -> earlier.getIndex() >= point.getIndex());
    oldestFirst.add(point);
  }

  long lastIndex() {
    return oldestFirst.isEmpty() ? 0 : oldestFirst.getLast().getIndex();
  }

  /** Forgets those up to the index, and returns the last of them, or else the log's beginning. */
  LogPoint takeUpTo(long index) {
    LogPoint last = LogPoint.getDefaultInstance();
    while (!oldestFirst.isEmpty() && oldestFirst.getFirst().getIndex() <= index) {
      last = oldestFirst.remove();
    }
    return last;
  }
}
