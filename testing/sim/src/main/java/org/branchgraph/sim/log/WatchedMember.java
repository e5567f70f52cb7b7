package org.branchgraph.sim.log;

import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.RaftLog;
import org.branchgraph.raft.consensus.Log;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.sim.world.SimProcess;

/** One life of a member. It tells the group's history what each step has changed. */
final class WatchedMember {

  final int group;
  final Member self;
  final Log log;

  private final SimProcess process;
  private final Lane lane;
  private final RaftLog handle;
  private final Raft raft;
  private final GroupHistory history;
  private long lastIndex;
  private long lastTerm;
  private long commit;
  private long ledTerm;

  WatchedMember(
      int group, Member self, SimProcess process, Lane lane, RaftLog handle, GroupHistory history) {
    this.group = group;
    this.self = self;
    this.process = process;
    this.lane = lane;
    this.handle = handle;
    this.history = history;
    raft = handle.consensus();
    log = raft.log();
  }

  boolean isAlive() {
    return !handle.isStopped() && !process.ended().isDone();
  }

  boolean leads() {
    return isAlive() && raft.leading() != null;
  }

  Voters voters() {
    return raft.voters();
  }

  boolean isLearner() {
    return isAlive() && raft.leader() != null && log.baseIndex() > 0 && !voters().contains(self);
  }

  boolean isAheadOf(WatchedMember other) {
    return lastTerm != other.lastTerm ? lastTerm > other.lastTerm : lastIndex > other.lastIndex;
  }

  void standForElection() {
    lane.execute(handle::standForElection);
  }

  /** Returns whether there will be more to check. */
  boolean check() {
    if (!isAlive()) {
      return false;
    }
    checkEntries();
    boolean advanced = commit < raft.commit();
    for (long index = Math.max(commit + 1, log.baseIndex()); index <= raft.commit(); index++) {
      history.commits(log, index);
    }
    commit = raft.commit();
    if (raft.leading() != null && (advanced || ledTerm != log.term())) {
      ledTerm = log.term();
      history.leads(self, log);
    }
    return true;
  }

  private void checkEntries() {
    long last = log.lastIndex();
    boolean truncated =
        lastIndex > last || lastIndex < log.baseIndex() || log.termAt(lastIndex) != lastTerm;
    if (truncated || last > lastIndex) {
      long checked = Math.max(truncated ? commit : lastIndex, log.baseIndex());
      for (long index = checked + 1; index <= last; index++) {
        history.logs(log, index);
      }
      lastIndex = last;
      lastTerm = log.termAt(last);
    }
  }
}
