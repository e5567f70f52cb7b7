package org.branchgraph.raft;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.format.Envelope;
import org.jspecify.annotations.Nullable;

/** The cohorts of one lane. */
final class Cohorts {
  private final Lane lane;
  private final Ceiling ceiling;
  private final IntFunction<@Nullable GroupMember> groups;
  private final Map<List<String>, LedCohort> ledByFollowers = new LinkedHashMap<>();
  private final Map<Long, FollowedCohort> followedById = new LinkedHashMap<>();

  Cohorts(Lane lane, Ceiling ceiling, IntFunction<@Nullable GroupMember> groups) {
    this.lane = lane;
    this.ceiling = ceiling;
    this.groups = groups;
  }

  Cohort join(GroupMember leader, Clock clock) {
    List<String> followers =
        leader.voters().stream()
            .filter(voter -> !voter.equals(leader.self()))
            .map(Member::getNode)
            .sorted()
            .toList();
    ledByFollowers.values().removeIf(LedCohort::isEmpty);
    LedCohort cohort =
        ledByFollowers.computeIfAbsent(
            followers, unused -> new LedCohort(followers, lane, clock, ceiling));
    cohort.add(leader);
    return cohort;
  }

  void receive(GroupMember to, Member from, Envelope envelope) {
    if (envelope.hasBeat()) {
      followedById
          .computeIfAbsent(
              envelope.getBeat().getCohort(), id -> new FollowedCohort(id, to, from, ceiling))
          .receive(to, from, envelope.getBeat(), groups);
    } else {
      for (LedCohort cohort : ledByFollowers.values()) {
        cohort.receive(from.getNode(), envelope.getSupport());
      }
    }
  }

  void beat() {
    ledByFollowers.values().removeIf(LedCohort::isEmpty);
    ledByFollowers.values().forEach(LedCohort::beat);
    followedById.values().removeIf(cohort -> !cohort.support());
  }
}
