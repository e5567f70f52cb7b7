package org.branchgraph.raft;

import org.branchgraph.raft.consensus.LogPoint;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.raft.consensus.RaftLeader;

/** Drops a member's entries once its store has flushed them. */
final class LogCompaction {
  private final EntryLog entries;
  private final Raft raft;
  private final Counters counters;
  private final SnapshotUploads uploads;
  private final FlushedPoints flushed = new FlushedPoints();

  LogCompaction(EntryLog entries, Raft raft, Counters counters, SnapshotUploads uploads) {
    this.entries = entries;
    this.raft = raft;
    this.counters = counters;
    this.uploads = uploads;
  }

  /** See {@link GroupMember#checkpoint}. */
  void flushed(LogPoint point, long applied, boolean spared) {
    entries
        .ledger()
        .update(state -> state.setFlushedIndex(Math.max(state.getFlushedIndex(), applied)));
    entries.compact(flushed.takeUpTo(spared ? unneededUpTo() : Long.MAX_VALUE));
    flushed.add(point);
  }

  boolean isAnyMemberBehind() {
    return unneededUpTo() < flushed.lastIndex();
  }

  /** Followers keep entries for the others too, since any of them may soon have to lead. */
  private long unneededUpTo() {
    boolean teaches = raft.leading() instanceof RaftLeader leader && leader.hasLaggingLearner();
    return teaches || uploads.isUnderWay() ? 0 : counters.appliedByOthers();
  }
}
