package org.branchgraph.raft;

import org.branchgraph.core.log.Epochs;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.store.Store;
import org.branchgraph.raft.consensus.LogPoint;
import org.branchgraph.raft.format.MemberState;

/** How a member begins, given what the log and the store hold for its group. */
enum MemberStartup {
  FOUNDED,
  /** It goes on from its log, or has none and waits for a snapshot. */
  RESUMED,
  /** It must never take part. */
  BARRED;

  private static final long FOUNDING_TERM = 1;

  /** Compares the two, and brings the log into line with the member. */
  static MemberStartup of(
      EntryLog entries, Member self, StateMachine machine, Store store, Alarm alarm) {
    GroupLedger ledger = entries.ledger();
    MemberState state = ledger.state();
    long applied = machine.appliedIndex();
    if (state.getRetiredList().contains(self.getIncarnation())) {
      return BARRED;
    }
    if (state.getForsaken()) {
      alarm.forsaken(ledger.group());
      return BARRED;
    }
    if (state.equals(MemberState.getDefaultInstance()) && applied > Replication.FOUNDING_INDEX) {
      alarm.outdated("the store holds group " + ledger.group() + ", but the log does not");
      return BARRED;
    }
    if (state.hasIncarnation() && state.getIncarnation() != self.getIncarnation()) {
      entries.retire();
    }
    ledger.update(changed -> changed.setIncarnation(self.getIncarnation()));
    if (applied < ledger.state().getFlushedIndex() && !store.hasDamageMark(ledger.group())) {
      alarm.outdated(
          "the store holds group %s up to entry %s, but had flushed entry %s"
              .formatted(ledger.group(), applied, ledger.state().getFlushedIndex()));
      return BARRED;
    }
    if (!ledger.state().hasSnapshot()
        && (applied == Replication.FOUNDING_INDEX || Epochs.isStart(applied))
        && machine.founders().contains(self)) {
      found(entries, machine);
      return FOUNDED;
    }
    return RESUMED;
  }

  /** Every founder pretends to have taken the same snapshot. Lost in a crash, it is made again. */
  private static void found(EntryLog entries, StateMachine machine) {
    long index = machine.appliedIndex();
    long term = Epochs.isStart(index) ? index : FOUNDING_TERM;
    LogPoint start =
        LogPoint.newBuilder()
            .setIndex(index)
            .setTerm(term)
            .addAllVoters(machine.founders())
            .build();
    entries.reset(
        start, state -> state.setTerm(Math.max(term, state.getTerm())).setFlushedIndex(index));
  }
}
