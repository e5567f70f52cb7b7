package org.branchgraph.raft;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.raft.format.Envelope;

/**
 * Greets the other voters once more before a member is erased. It may be the only one to remember
 * {@linkplain Counters writes} that one of them has forgotten, and so hold the last copy of those.
 */
final class Farewell {
  /** A voter that is silent for so long counts as down. */
  private static final long PATIENCE_MILLIS = 5000;

  private static final long REPEAT_MILLIS = 200;

  private final GroupMember member;
  private final GroupLedger ledger;
  private final Set<Member> silent = new LinkedHashSet<>();
  private final Promise<List<Member>> over = new Promise<>();

  /** It has lately led or followed, so its log has not parted from the group's. */
  private final boolean inStep;

  Farewell(GroupMember member, GroupLedger ledger, boolean inStep) {
    this.inStep = inStep;
    this.member = member;
    this.ledger = ledger;
    silent.addAll(member.voters());
    silent.remove(member.self());
  }

  /** Never ends for a member that proves forsaken, whose node halts. */
  Promise<List<Member>> begin() {
    greetUntil(member.driver().lane().deadline(PATIENCE_MILLIS));
    return over;
  }

  /**
   * An answer shows that the voter has forgotten nothing that this member saw it write. That the
   * voter is gone shows nothing, so it will do only for a member that is in step.
   */
  void hear(Member voter, Envelope envelope) {
    boolean settles = envelope.hasAnswer() || (envelope.hasAbsent() && inStep);
    if (settles && silent.remove(voter) && silent.isEmpty()) {
      over.complete(List.of());
    }
  }

  private void greetUntil(Deadline patience) {
    if (ledger.state().getForsaken()) {
      return;
    } else if (silent.isEmpty() || member.isStopped() || patience.passed()) {
      over.complete(inStep ? List.of() : List.copyOf(silent));
      return;
    }
    silent.forEach(voter -> member.post(voter, Envelope.newBuilder().setGreeting(0), true));
    member.driver().lane().schedule(REPEAT_MILLIS, () -> greetUntil(patience));
  }
}
