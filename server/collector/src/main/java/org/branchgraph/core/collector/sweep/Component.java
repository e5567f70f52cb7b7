package org.branchgraph.core.collector.sweep;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Doomed entities that links join, in either direction. They go in one commit. */
record Component(List<Candidate> members) {
  static List<Component> among(Collection<Candidate> candidates) {
    List<Component> components = new ArrayList<>();
    Set<Candidate> seen = new HashSet<>();
    Deque<Candidate> open = new ArrayDeque<>();
    for (Candidate start : candidates) {
      if (start.isDoomed() && seen.add(start)) {
        List<Candidate> members = new ArrayList<>(1);
        for (Candidate member = start; member != null; member = open.poll()) {
          members.add(member);
          neighbours(member).filter(each -> each.isDoomed() && seen.add(each)).forEach(open::add);
        }
        components.add(new Component(members));
      }
    }
    return components;
  }

  static List<Candidate> membersOf(List<Component> components) {
    return components.stream().flatMap(component -> component.members.stream()).toList();
  }

  long records() {
    return members.stream().mapToLong(member -> member.records).sum();
  }

  /** Whether it is known to end here. */
  boolean isComplete() {
    return members.stream()
        .flatMap(Component::neighbours)
        .noneMatch(
            each -> each.state == Candidate.State.UNREAD || each.state == Candidate.State.LARGE);
  }

  Garbage toGarbage() {
    Garbage.Builder garbage = Garbage.newBuilder().setRecords(records());
    for (Candidate member : members) {
      if (member.condemnedAt == 0) {
        garbage.addUnflagged(member.id);
      } else {
        garbage
            .addFlagged(member.id)
            .setFlaggedAt(Math.max(garbage.getFlaggedAt(), member.condemnedAt));
      }
    }
    members.stream()
        .flatMap(member -> member.targets.stream())
        .distinct()
        .forEach(target -> garbage.addTargets(target.id));
    return garbage.build();
  }

  private static Stream<Candidate> neighbours(Candidate member) {
    return Stream.concat(member.sources.stream(), member.targets.stream());
  }
}
