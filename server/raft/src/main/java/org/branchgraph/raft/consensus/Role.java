package org.branchgraph.raft.consensus;

import java.util.Set;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/**
 * What a member is doing in its term. These are all the ways from one role to another:
 *
 * <pre>
 * any           -> follower       a later term, or word from this term's leader
 * follower      -> pre-candidate  silence
 * follower      -> candidate      the leader hands over
 * pre-candidate -> candidate      a majority would vote for it
 * candidate     -> pre-candidate  silence
 * candidate     -> leader         a majority has voted for it
 * leader        -> follower       no majority answers or stores, its disk holds it up, or it was removed
 * </pre>
 */
sealed interface Role permits Role.Follower, Role.Candidate, RaftLeader {
  record Follower(@Nullable Member leader) implements Role {}

  record Candidate(boolean preVote, Set<Member> granted) implements Role {}
}
