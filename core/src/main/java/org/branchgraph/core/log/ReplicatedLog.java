package org.branchgraph.core.log;

import java.util.List;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;

/** One member's handle on its group's log. Use it on the member's lane. */
public interface ReplicatedLog {
  /** The most proposals that may be waiting to be applied. */
  int PROPOSALS_IN_FLIGHT_MAX = 8;

  /**
   * Appends an entry of any size, if this member still leads in that term. A term's proposals take
   * effect in order and without gaps. Between {@link StateMachine#lead} and the next {@link
   * StateMachine#follow}, the entries applied are exactly those proposed; what is still outstanding
   * at {@code follow} may or may not be applied later.
   */
  void propose(long term, byte[] entry);

  /**
   * Ends once a majority has confirmed, after this call, that this member still leads. It takes a
   * round of messages and no disk. Fails with {@code WRONG_REPLICA} if the term ends first.
   */
  Promise<Done> confirmLead();

  /** The voters, as far as this member knows. */
  List<Member> members();

  /** On the leader, the voters that do not answer or are more than a moment behind. */
  List<Member> lagging();

  /** Catches the member up, then makes it a voter. Fails with a transient failure. */
  Promise<Done> add(Member member);

  Promise<Done> remove(Member member);

  Promise<Done> transferLeadership(Member member);

  /** Stops this member and erases its log. The machine gets no further calls. */
  Promise<Done> destroy();
}
