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
  private final Seat from;
  private final Census.Group group;

  Remedies(Plan plan, Seat from, Census.Group group) {
    this.plan = plan;
    this.from = from;
    this.group = group;
  }

  /** To the replica whose lane and machine have the most time. */
  boolean handOver(Predicate<Seat> hasRoom) {
    return handOver(
        hasRoom,
        Comparator.<Seat, Boolean>comparing(seat -> seat.machine.isStarved())
            .thenComparingDouble(seat -> seat.strain(seat.lanes.busy(group))));
  }

  boolean handOver(Predicate<Seat> hasRoom, Comparator<Seat> bestFirst) {
    Optional<Seat> to =
        plan.successors(group).filter(seat -> !seat.equals(from)).filter(hasRoom).min(bestFirst);
    to.ifPresent(seat -> plan.prefer(group, seat.memberOf(group)));
    return to.isPresent();
  }

  /** Only a set with more nodes than a shard has replicas allows that. */
  boolean moveWithinCopyset(Predicate<Seat> hasRoom, boolean urgent, String reason) {
    Copyset home = plan.home(group);
    List<Seat> fit =
        (home == null ? plan.working() : home.seats)
            .stream()
                .filter(seat -> seat.ready && seat.hasDiskFor(group.bytes()) && hasRoom.test(seat))
                .toList();
    Seat to = plan.target(group, from.memberOf(group), urgent, fit);
    if (to != null) {
      plan.move(group, from.memberOf(group), to, reason);
    }
    return to != null;
  }

  /** Within its copyset if it can, or else to the best other set with a node that has room. */
  boolean move(Predicate<Seat> hasRoom, Comparator<Copyset> bestFirst, String reason) {
    return moveWithinCopyset(hasRoom, true, reason)
        || plan.copysets().stream()
            .filter(set -> !set.equals(plan.home(group)) && set.canTake(group.bytes()))
            .filter(set -> set.seats.stream().allMatch(this::canFollow))
            .sorted(bestFirst)
            .anyMatch(
                set ->
                    plan.rehome(group, set.seats.stream().filter(hasRoom).toList(), true, reason));
  }

  private boolean canFollow(Seat seat) {
    return !seat.machine.isStarved()
        && seat.lanes.busy(group) + from.lanes.following(group) < Relief.OVERLOADED;
  }
}
