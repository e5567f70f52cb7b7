package org.branchgraph.core.cluster.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.branchgraph.core.cluster.status.Census;

/**
 * The ways to take a shard's work off a node, cheapest first. The caller says which nodes have room
 * for it. Each method returns whether it has planned a change.
 */
final class Remedies {
  private final Plan plan;
  private final PlannedNodeLoad from;
  private final Census.Group group;

  Remedies(Plan plan, PlannedNodeLoad from, Census.Group group) {
    this.plan = plan;
    this.from = from;
    this.group = group;
  }

  /** To the replica whose lane and machine have the most time. */
  boolean handOver(Predicate<PlannedNodeLoad> hasRoom) {
    return handOver(
        hasRoom,
        Comparator.<PlannedNodeLoad, Boolean>comparing(planned -> planned.machine.isStarved())
            .thenComparingDouble(planned -> planned.strain(planned.lanes.busy(group))));
  }

  boolean handOver(Predicate<PlannedNodeLoad> hasRoom, Comparator<PlannedNodeLoad> bestFirst) {
    Optional<PlannedNodeLoad> to =
        plan.successors(group)
            .filter(planned -> !planned.equals(from))
            .filter(hasRoom)
            .min(bestFirst);
    to.ifPresent(planned -> plan.prefer(group, planned.memberOf(group)));
    return to.isPresent();
  }

  /** Only a set with more nodes than a shard has replicas allows that. */
  boolean moveWithinCopyset(Predicate<PlannedNodeLoad> hasRoom, boolean urgent, String reason) {
    Copyset home = plan.home(group);
    List<PlannedNodeLoad> fit =
        (home == null ? plan.working() : home.seats)
            .stream()
                .filter(
                    planned ->
                        planned.ready && planned.hasDiskFor(group.bytes()) && hasRoom.test(planned))
                .toList();
    PlannedNodeLoad to = plan.target(group, from.memberOf(group), urgent, fit);
    if (to != null) {
      plan.move(group, from.memberOf(group), to, reason);
    }
    return to != null;
  }

  /** Within its copyset if it can, or else to the best other set with a node that has room. */
  boolean move(Predicate<PlannedNodeLoad> hasRoom, Comparator<Copyset> bestFirst, String reason) {
    return moveWithinCopyset(hasRoom, true, reason)
        || plan.copysets().stream()
            .filter(set -> !set.equals(plan.home(group)) && set.canTake(group.bytes()))
            .filter(set -> set.seats.stream().allMatch(this::canFollow))
            .sorted(bestFirst)
            .anyMatch(
                set ->
                    plan.rehome(group, set.seats.stream().filter(hasRoom).toList(), true, reason));
  }

  private boolean canFollow(PlannedNodeLoad planned) {
    return !planned.machine.isStarved()
        && planned.lanes.busy(group) + from.lanes.following(group) < OverloadRebalancer.OVERLOADED;
  }
}
