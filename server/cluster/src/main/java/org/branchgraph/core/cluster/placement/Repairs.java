package org.branchgraph.core.cluster.placement;

import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** Plans the changes that a group needs for its safety, before any for the sake of balance. */
final class Repairs {
  private static final long JOINER_SILENCE_MILLIS = 10_000;

  private Repairs() {}

  static void plan(Census census, Attendance attendance, Plan plan) {
    for (Census.Group group : census.groups()) {
      Change change = group.change;
      if (change != null && change.hasJoining()) {
        Member joiner = change.getJoining();
        if (trouble(census, joiner) != null
            || census.lacksRoom(joiner.getNode(), group)
            || replacesReturned(census, change)
            || attendance.silentMillis(joiner.getNode()) > JOINER_SILENCE_MILLIS) {
          plan.decide(
              group,
              "Giving up the copy of " + PlacedGroups.name(group.id()),
              update -> GroupChanges.cancel(update, change));
        }
      } else if (plan.isFree(group)) {
        repair(census, plan, group);
      }
    }
  }

  /** The node keeps the member that has come back, so the joiner could never start there. */
  private static boolean replacesReturned(Census census, Change change) {
    Member leaving = change.getLeaving();
    return leaving.getNode().equals(change.getJoining().getNode())
        && !NodeRoster.isLost(census.view, leaving);
  }

  private static void repair(Census census, Plan plan, Census.Group group) {
    List<Member> members = group.row.getMembersList();
    int wanted = PlacedGroups.wantedMembers(group.id(), census.rules, plan.size());
    // Those that are down come first, so that a retirement never weakens a group further.
    Member troubled =
        Stream.concat(group.behind().stream(), members.stream())
            .filter(member -> trouble(census, member) != null)
            .findFirst()
            .orElse(null);
    boolean spare = group.isWhole() || (troubled != null && group.behind().contains(troubled));
    Member erased = members.stream().filter(group::isErased).findFirst().orElse(null);
    // If all are erased, the catalog has forgotten moves, and follows them once it finds a leader.
    if (erased != null && members.size() > 1) {
      plan.decide(
          group,
          "Taking an erased member off " + PlacedGroups.name(group.id()),
          update -> GroupChanges.beginRemoval(update, group.row, erased));
    } else if (members.size() > wanted && spare) {
      Member surplus = troubled == null ? members.getLast() : troubled;
      plan.decide(
          group,
          "Shrinking " + PlacedGroups.name(group.id()),
          update -> GroupChanges.beginRemoval(update, group.row, surplus));
    } else if (troubled != null) {
      replace(census, plan, group, troubled);
    } else if (members.size() < wanted) {
      copy(plan, group, null, "it has too few replicas");
    } else if (group.isWhole()) {
      members.reversed().stream()
          .filter(member -> !plan.suits(group, member).test(plan.planned(member)))
          .findFirst()
          .ifPresent(member -> copy(plan, group, member, "it shared a host or a zone"));
    }
  }

  /** A node that lost its disk gets its own replicas back, which keeps the cluster balanced. */
  private static void replace(Census census, Plan plan, Census.Group group, Member member) {
    PlannedNodeLoad planned = plan.planned(member);
    String reason = Invariants.present(trouble(census, member), "a reason");
    if (!planned.available || !plan.suits(group, member).test(planned)) {
      copy(plan, group, member, reason);
    } else if (planned.canReceive(group) && plan.sender(group).canSend(group)) {
      plan.move(group, member, planned, reason);
    }
  }

  private static void copy(Plan plan, Census.Group group, @Nullable Member leaving, String reason) {
    // A group that has all its members can wait.
    PlannedNodeLoad target = plan.target(group, leaving, !group.isWhole());
    if (target != null) {
      plan.move(group, leaving, target, reason);
    }
  }

  /** Why the member must go; null if it may stay. */
  private static @Nullable String trouble(Census census, Member member) {
    NodeRow node = NodeRoster.row(census.view, member.getNode());
    if (NodeRoster.isLost(census.view, member)) {
      return "its node lost its data";
    } else if (node.getAbsent() && census.report(node.getAddress()) == null) {
      return "its node is gone";
    }
    return node.getRetiring() ? "its node is retiring" : null;
  }
}
