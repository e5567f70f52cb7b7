package org.branchgraph.core.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Lightens the heaviest nodes, by the cheapest means that helps: handing over a leadership, moving
 * a replica, or splitting a shard. One that is too heavy for any node is split without ado.
 */
final class Balancer {
  private static final int NODES_PER_ROUND = 64;
  private static final int SHARDS_PER_NODE_MAX = 8;

  /** The receiver must stay below this share of what the giver carries, or they might swap back. */
  private static final double HAND_OVER_BELOW = 0.85;

  private static final double MOVE_BELOW = 0.75;

  /** A smaller share of a node's weight is not worth the trouble. */
  private static final double SHARE_MIN = 0.05;

  /** Copies and splits are dear, so they need a node that is well above or below the mean. */
  private static final double OVERLOADED = 1.25;

  private static final double UNDERUSED = 0.6;

  private static final long BYTES_PER_WEIGHT_MAX = 256 << 10;

  /** A changed group's figures take a while to be true. */
  private static final long REST_MILLIS = 3000;

  private final Lane lane;
  private final Map<Integer, Deadline> resting = new HashMap<>();
  private final Heat heat;

  Balancer(Lane lane) {
    this.lane = lane;
    heat = new Heat(lane);
  }

  void plan(Census census, Plan plan) {
    resting.values().removeIf(Deadline::passed);
    heat.take(census);
    if (plan.isBusy()) {
      census.groups().forEach(group -> keepStandIn(plan, group));
    }
    List<Seat> seats = plan.working();
    double mean = seats.stream().mapToDouble(seat -> seat.weight).average().orElse(0);
    // Where every node holds every shard, a split leaves them as busy as before.
    boolean maySplit =
        seats.size() > census.rules.getReplicas()
            && census.groups().size() < SHARDS_PER_NODE_MAX * seats.size();
    boolean repairing = plan.isRepairing();
    boolean awaitsWarming = plan.awaitsWarming();
    List<Seat> heavy =
        seats.stream()
            .filter(seat -> seat.weight > mean)
            .sorted(Comparator.comparingDouble(seat -> -seat.weight))
            .limit(NODES_PER_ROUND)
            .toList();
    for (Seat seat : heavy) {
      Census.Group hot = maySplit && seat.weight > OVERLOADED * mean ? hottest(plan, seat) : null;
      boolean fitsNoNode = hot != null && plan.weight(hot, memberAt(hot, seat)) > OVERLOADED * mean;
      boolean urgent = hot != null || seat.weight > census.rules.getSplitLoad();
      boolean waits = repairing || !(urgent || (plan.isCalm(seat) && !awaitsWarming));
      boolean helped =
          !fitsNoNode && !waits && (handOver(plan, seat, urgent) || move(plan, seat, urgent, mean));
      if (!helped && hot != null) {
        plan.split(hot, hot.leading().getLoadSplit(), "it is too busy for one node");
        heat.forget(hot);
        rest(hot);
      }
    }
  }

  /**
   * A node that has been away would take all its shards back at once, and be sent their clients
   * meanwhile. Without that claim, it is given work as any light node is: when it is fit for it.
   */
  private static void keepStandIn(Plan plan, Census.Group group) {
    Member leader = group.leader();
    if (plan.isFree(group)
        && !plan.seat(group.row.getMembers(0)).ready
        && leader != null
        && group.row.getMembersList().indexOf(leader) > 0
        && plan.seat(leader).working) {
      plan.prefer(group, leader);
    }
  }

  /** Of the shards that the node leads and that are due to be split. */
  private Census.@Nullable Group hottest(Plan plan, Seat seat) {
    return seat.groups.stream()
        .filter(group -> heat.isDue(group) && isLedBy(group, seat))
        .filter(group -> plan.isFree(group) && group.hasMajority())
        .max(Comparator.comparingDouble(Seat::ofLeading))
        .orElse(null);
  }

  /** The heaviest first. */
  private List<Census.Group> changeable(Plan plan, Seat seat) {
    return seat.groups.stream()
        .filter(group -> group.id() != CatalogMachine.GROUP)
        .filter(group -> plan.isFree(group) && group.isWhole() && !resting.containsKey(group.id()))
        .sorted(Comparator.comparingDouble(group -> -plan.weight(group, memberAt(group, seat))))
        .toList();
  }

  private boolean handOver(Plan plan, Seat from, boolean urgent) {
    for (Census.Group group : changeable(plan, from)) {
      Member lightest = plan.lightest(group);
      if (isLedBy(group, from)
          && Seat.ofLeading(group) >= SHARE_MIN * from.weight
          && (urgent || plan.isCalm(plan.seat(lightest)))
          && (!plan.isIdle(group) || from.leaders > plan.seat(lightest).leaders + 1)
          && fits(from, plan.seat(lightest), Seat.ofLeading(group), HAND_OVER_BELOW)) {
        plan.prefer(group, lightest);
        rest(group);
        return true;
      }
    }
    return false;
  }

  private boolean move(Plan plan, Seat from, boolean urgent, double mean) {
    for (Census.Group group : changeable(plan, from)) {
      Member member = memberAt(group, from);
      Seat to = plan.target(group, member, urgent);
      double weight = plan.weight(group, member);
      if (to == null || !fits(from, to, weight, MOVE_BELOW)) {
        continue;
      }
      // An idle shard relieves nobody, and where the load will be when it wakes is anyone's guess.
      if (plan.isIdle(group) && from.replicas <= to.replicas + 1) {
        continue;
      }
      boolean relieves = from.weight > OVERLOADED * mean && weight >= SHARE_MIN * from.weight;
      boolean fills = to.weight < UNDERUSED * mean || to.weight + weight <= mean;
      if ((relieves || fills) && isWorthCopying(group, weight, from, to)) {
        plan.move(group, member, to, "to even the load");
        rest(group);
        return true;
      }
    }
    return false;
  }

  /** Load comes and goes, so much data moves only for much load, or if that evens the disks too. */
  private static boolean isWorthCopying(Census.Group group, double weight, Seat from, Seat to) {
    return group.bytes() <= weight * BYTES_PER_WEIGHT_MAX
        || to.bytes() + group.bytes() * 3 / 2 < from.bytes();
  }

  private void rest(Census.Group group) {
    resting.put(group.id(), lane.deadline(REST_MILLIS));
  }

  private static boolean fits(Seat from, Seat to, double weight, double below) {
    return to.ready && to.weight + weight < below * from.weight;
  }

  private static boolean isLedBy(Census.Group group, Seat seat) {
    return group.row.getMembers(0).getNode().equals(seat.node.getAddress());
  }

  private static Member memberAt(Census.Group group, Seat seat) {
    return group.row.getMembersList().stream()
        .filter(member -> member.getNode().equals(seat.node.getAddress()))
        .findFirst()
        .orElseThrow();
  }
}
