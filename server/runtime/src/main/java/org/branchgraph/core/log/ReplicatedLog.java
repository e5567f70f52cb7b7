package org.branchgraph.core.log;

import java.util.List;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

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
   * Has every member apply the proposals so far as soon as it can. Otherwise all but the leader may
   * trail by half a second, which spares them most of their wake-ups.
   */
  void spread();

  /**
   * Ends once a majority has confirmed, after this call, that this member still leads. It takes a
   * round of messages and no disk. Fails with {@code WRONG_REPLICA} if the term ends first.
   */
  Promise<Done> confirmLead();

  /** A caller misses the leader. If it does not answer this member either, another is elected. */
  void doubtLeader();

  /**
   * Lets the group quiesce, if this member leads and every voter has all its proposals. Its closed
   * stamp and its ceiling then move on without entries. Anything else that the group has to do ends
   * the quiescence. The machine is told at that very moment, and must then propose an entry that
   * has both.
   */
  boolean quiesce(Runnable ended);

  void unquiesce();

  /**
   * For a leader that has applied all its proposals: tells every member at once that no later entry
   * commits anything up to the stamp. That is not stored, so the log must have a ceiling above it.
   */
  void announceClosed(long stamp);

  /** No entry that this member has yet to apply commits anything up to this stamp. */
  long closedOutsideLog();

  /** The same by what the disk has, so that it outlasts a restart. */
  long closedOnDisk();

  /** As an entry's ceiling: no successor of this member starts below it. */
  long quiescedCeiling();

  /** For a new leader: at or above the ceiling of any quiescence that no entry has followed. */
  long votersCeiling();

  /** Who gave a promise, and the latest term that it knew then. */
  record Promised(Member member, long term) {}

  /**
   * Raises the {@link #votersCeiling} of any election that this member takes part in, also after a
   * restart. It needs no sync of its own, since the node keeps one ceiling ahead for all groups.
   * Null if that lies below the stamp, or the member is joining, or changing the voters.
   */
  @Nullable Promised promise(long stamp);

  /**
   * For {@link StateMachine#beforeHeartbeat}: has that heartbeat ask every follower for a
   * {@linkplain #promise promise}, and tell it a stamp as {@link #announceClosed} does, unless that
   * is 0.
   */
  void askForPromises(long closed);

  /**
   * On the leader: the stamp that every voter has {@linkplain #promise promised} in this term, or
   * 0. A majority would not do, since one of its disks may go back. The voters do not change until
   * another entry is proposed.
   */
  long promisedByAll();

  /** Moves the node's ceiling on, so that a promise can be given a moment later. */
  void prepareToPromise();

  /** Whether this very entry was in the member's log when that was opened. */
  boolean hadAtOpening(long index);

  /** As far as this member knows. */
  Voters voters();

  default List<Member> members() {
    return voters().all();
  }

  /** Whether it cannot vote until a silent voter answers, since its own folder may be old. */
  boolean awaitsVoter();

  /** On the leader, the voters that do not answer or are more than a moment behind. */
  List<Member> lagging();

  /** Catches the member up, then makes it a voter. Fails with a transient failure. */
  Promise<Done> add(Member member);

  /**
   * As {@link #add}, but the voters stay {@linkplain Voters#isJoint joint} until either of the two
   * is {@linkplain #remove removed}. Meanwhile the group can lose any one member, or both of those.
   */
  Promise<Done> beginReplacing(Member leaving, Member joining);

  /**
   * For a cluster below version 3. As {@link #add}, but removes the leaving voter just before the
   * promotion if it is down. Else the group would need three of four while one is gone, and could
   * not afford to lose the new one.
   */
  Promise<Done> addInPlaceOf(Member member, Member leaving);

  /** Fails the addition under way, unless its member has caught up already. */
  void giveUpAdding();

  Promise<Done> remove(Member member);

  Promise<Done> transferLeadership(Member member);

  /**
   * For a member that has been removed. Ends once the others have had the chance to find that it
   * holds writes which they have forgotten. If they do, it never ends, and the node halts. Gives
   * the voters that did not answer, unless it has lately been in step with a leader.
   */
  Promise<List<Member>> takeLeave();

  /** A member that has once been erased is stopped from the start, and never takes part again. */
  boolean isStopped();

  /** Stops this member and erases its log. The machine gets no further calls. */
  Promise<Done> destroy();
}
