package org.branchgraph.core.transaction.session;

/**
 * Notices that all of a session's transactions queue for one entity. A client with other work too
 * is left where it is, or one busy entity would draw all of a branch's load to its node.
 */
final class UsualQueue {
  private static final int TIMES_IN_A_ROW = 4;

  private long position;
  private int times;

  /**
   * Takes where a transaction's first read queued, or 0. Returns that if it is usual, or else 0.
   */
  long note(long queuedAt) {
    times = queuedAt == position ? Math.min(times + 1, TIMES_IN_A_ROW) : 1;
    position = queuedAt;
    return times == TIMES_IN_A_ROW ? position : 0;
  }
}
