package org.branchgraph.core.log;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.branchgraph.core.runtime.Invariants;

/**
 * The voters of a group, and the one rule for which of them are a quorum. That is a majority,
 * except while one replaces another. A quorum is then a majority of those before the replacement
 * and a majority of those after it, as in Raft's joint consensus.
 *
 * <p>Every quorum shares a member with every quorum of what {@link #with}, {@link #without} or
 * {@link #replacing} returns. So each of those is a safe step for a group.
 *
 * @param all includes both members of a replacement
 * @param replacement empty if none is under way
 */
public record Voters(List<Member> all, VoterReplacement replacement) {
  public static Voters of(List<Member> members) {
    return new Voters(members, VoterReplacement.getDefaultInstance());
  }

  public boolean isJoint() {
    return replacement.hasJoining();
  }

  public boolean contains(Member member) {
    return all.contains(member);
  }

  public boolean isQuorum(Predicate<Member> counted) {
    return reached(voter -> counted.test(voter) ? 1 : 0) == 1;
  }

  /** The highest value that all voters of some quorum have reached. */
  public long reached(ToLongFunction<Member> value) {
    if (isJoint()) {
      return Math.min(
          without(replacement.getJoining()).reached(value),
          without(replacement.getLeaving()).reached(value));
    }
    long[] values = new long[all.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = value.applyAsLong(all.get(i));
    }
    Arrays.sort(values);
    return values.length == 0 ? Long.MIN_VALUE : values[(values.length - 1) / 2];
  }

  public Voters with(Member joining) {
    Invariants.check(!isJoint() && !contains(joining), "one new voter at a time");
    return of(Stream.concat(all.stream(), Stream.of(joining)).toList());
  }

  public Voters replacing(Member leaving, Member joining) {
    Invariants.check(contains(leaving), "a voter is replaced");
    return new Voters(
        with(joining).all,
        VoterReplacement.newBuilder().setLeaving(leaving).setJoining(joining).build());
  }

  /** During a replacement only its two members can go, which completes it or takes it back. */
  public boolean mayRemove(Member member) {
    return !isJoint()
        || member.equals(replacement.getLeaving())
        || member.equals(replacement.getJoining());
  }

  public Voters without(Member removed) {
    Invariants.check(mayRemove(removed), "a replacement ends before another change");
    return of(all.stream().filter(voter -> !voter.equals(removed)).toList());
  }
}
