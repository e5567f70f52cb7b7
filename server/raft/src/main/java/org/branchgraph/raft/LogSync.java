package org.branchgraph.raft;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.branchgraph.core.runtime.Lane;

/**
 * One sync of the log for some members of a lane. Its end wakes the lane only if something waits
 * for it. A leader's own sync mostly ends before a follower's acknowledgement comes, and is then
 * noticed in the turn that reads that.
 */
final class LogSync {
  private enum State {
    UNATTENDED,
    AWAITED,
    ENDED
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.UNATTENDED);
  private final List<GroupMember> members;
  private final Lane lane;
  private final Runnable turn;

  /**
   * Begins it.
   *
   * @param turn is queued on the lane when a sync that is awaited has ended
   */
  LogSync(List<GroupMember> members, Lane lane, MemberHost host, Runnable turn) {
    this.members = members;
    this.lane = lane;
    this.turn = turn;
    long last = begin(members);
    host.syncs().run(lane, () -> host.wal().sync(last), this::ended);
  }

  private static long begin(List<GroupMember> members) {
    long last = 0;
    for (GroupMember member : members) {
      last = Math.max(last, member.beginSync());
    }
    return last;
  }

  private void ended() {
    if (state.getAndSet(State.ENDED) == State.AWAITED) {
      lane.executePromptly(turn);
    }
  }

  /** Call it in each turn, once the members have heard what has come. */
  void awaitIfNeeded(boolean nextIsDue) {
    if (state.get() != State.AWAITED
        && (nextIsDue || members.stream().anyMatch(GroupMember::isHeldUpBySync))
        && !state.compareAndSet(State.UNATTENDED, State.AWAITED)) {
      lane.execute(turn);
    }
  }

  boolean hasEnded() {
    return state.get() == State.ENDED;
  }

  void finish() {
    members.forEach(GroupMember::endSync);
  }
}
