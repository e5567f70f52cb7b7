package org.branchgraph.raft;

import org.branchgraph.raft.format.Closing;

/** The stamps that leaders have closed without an entry. Each counts once its entry is applied. */
final class Closings {
  private Closing latest = Closing.getDefaultInstance();
  private Closing applied = Closing.getDefaultInstance();

  void note(Closing closing, long appliedIndex) {
    applied = appliedIndex >= latest.getIndex() ? latest : applied;
    if (closing.getStamp() > latest.getStamp()) {
      latest = closing;
    }
  }

  long closed(long appliedIndex) {
    Closing known = appliedIndex >= latest.getIndex() ? latest : applied;
    // A machine that is being restored has applied nothing.
    return appliedIndex >= known.getIndex() ? known.getStamp() : 0;
  }
}
