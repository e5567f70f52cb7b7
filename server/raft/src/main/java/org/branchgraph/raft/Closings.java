package org.branchgraph.raft;

import org.branchgraph.core.log.StateMachine;
import org.branchgraph.raft.format.Closing;

/** The stamps that leaders have closed without an entry. Each counts once its entry is applied. */
final class Closings {
  private final StateMachine machine;
  private Closing latest = Closing.getDefaultInstance();
  private Closing applied = Closing.getDefaultInstance();

  Closings(StateMachine machine) {
    this.machine = machine;
  }

  /** For a leader that has applied all its proposals. */
  Closing close(long stamp) {
    return note(machine.appliedIndex(), stamp);
  }

  Closing note(long index, long stamp) {
    Closing closing = Closing.newBuilder().setIndex(index).setStamp(stamp).build();
    note(closing);
    return closing;
  }

  void note(Closing closing) {
    applied = machine.appliedIndex() >= latest.getIndex() ? latest : applied;
    if (closing.getStamp() > latest.getStamp()) {
      latest = closing;
    }
  }

  long closed() {
    long appliedIndex = machine.appliedIndex();
    Closing known = appliedIndex >= latest.getIndex() ? latest : applied;
    // A machine that is being restored has applied nothing.
    return appliedIndex >= known.getIndex() ? known.getStamp() : 0;
  }
}
