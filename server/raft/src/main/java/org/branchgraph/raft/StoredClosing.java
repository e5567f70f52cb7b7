package org.branchgraph.raft;

import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;

/**
 * Stores how far a member has all commits, for a revival after its restart. Its log alone would not
 * tell: the last entry's commit, and stamps that are closed without an entry, come by heartbeats.
 *
 * <p>It stores only until it has covered the last entry and the last fork, so a quiet member writes
 * nothing.
 */
final class StoredClosing {
  /** All of a node's members store at the same moments, and so share a sync. */
  private static final long PERIOD_MILLIS = 500;

  /** A member that has heard of no closing for so long has lost its leader. */
  private static final long PATIENCE = 5000 * Stamps.MILLISECOND;

  private final GroupMember member;
  private final GroupLedger ledger;
  private final StateMachine machine;
  private final MemberHost host;
  private long seenIndex;
  private long storedIndex;
  private long wanted;
  private boolean isDue;

  StoredClosing(GroupMember member, GroupLedger ledger, StateMachine machine, MemberHost host) {
    this.member = member;
    this.ledger = ledger;
    this.machine = machine;
    this.host = host;
  }

  void coverAppliedEntries() {
    if (seenIndex != machine.appliedIndex() && machine.clock() instanceof Clock clock) {
      seenIndex = machine.appliedIndex();
      cover(clock.now());
    }
  }

  void cover(long stamp) {
    wanted = Math.max(wanted, stamp);
    if (!isDue) {
      isDue = true;
      member.driver().lane().onMultipleOf(PERIOD_MILLIS, this::store);
    }
  }

  private void store() {
    isDue = false;
    if (member.isStopped()) {
      return;
    }
    long index = machine.appliedIndex();
    long closed = Math.max(member.closedOutsideLog(), ledger.closedAt(index));
    if (index != storedIndex || closed > ledger.closedAt(index)) {
      storedIndex = index;
      long position = ledger.keepClosing(index, closed);
      host.syncs().run(member.driver().lane(), () -> host.wal().sync(position));
    }
    if (closed < wanted
        && machine.clock() instanceof Clock clock
        && clock.now() < wanted + PATIENCE) {
      cover(wanted);
    }
  }
}
