package org.branchgraph.raft;

/** Groups that quiesce together: those of one lane that have the same leader and followers. */
sealed interface Cohort permits LedCohort, FollowedCohort {
  /** The member's group commits nothing more up to this stamp; 0 if that is not known yet. */
  long closedFor(GroupMember member);

  /** Every later leader of the member's group starts above this stamp. */
  long ceilingFor(GroupMember member);

  /** At or above all that the leader may have promised with this member's support. */
  long supportedFor(GroupMember member);

  /** Lets the member go, and makes up for the silence that it has slept through. */
  void release(GroupMember member);
}
