package org.branchgraph.core.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Lightens the heaviest nodes, by the cheapest means that helps: handing over a leadership, moving
 * a replica, or splitting a shard so that one of those helps next time.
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

  /** A burst is no reason to split, and a changed group's figures take a while to be true. */
  private static final long PATIENCE_MILLIS = 5000;

  private final Lane lane;
  private final Map<Integer, Deadline> resting = new HashMap<>();
  private Map<Integer, Deadline> hot = Map.of();

  Balancer(Lane lane) {
    this.lane = lane;
  }

  void plan(Census census, Plan plan) {
    resting.values().removeIf(Deadline::passed);
    if (plan.isRepairing()) {
      return;
    }
    List<Seat> seats = plan.available();
    double mean = seats.stream().mapToDouble(seat -> seat.weight).average().orElse(0);
    // Where every node holds every shard, a split leaves them as busy as before.
    boolean maySplit =
        seats.size() > census.rules.getReplicas()
            && census.groups().size() < SHARDS_PER_NODE_MAX * seats.size();
    List<Seat> heavy =
        seats.stream()
            .filter(seat -> seat.weight > mean)
            .sorted(Comparator.comparingDouble(seat -> -seat.weight))
            .limit(NODES_PER_ROUND)
            .toList();
    Map<Integer, Deadline> stillHot = new HashMap<>();
    for (Seat seat : heavy) {
      List<Census.Group> groups = changeable(plan, seat);
      boolean helped = handOver(plan, seat, groups) || move(plan, seat, groups, mean);
      if (!helped && maySplit && seat.weight > OVERLOADED * mean) {
        groups.stream()
            .filter(group -> isHot(group, census.rules) && isLedBy(group, seat))
            .findFirst()
            .ifPresent(group -> split(plan, group, stillHot));
      }
    }
    hot = stillHot;
  }

  /** The heaviest first. */
  private List<Census.Group> changeable(Plan plan, Seat seat) {
    return seat.groups.stream()
        .filter(group -> group.id() != CatalogMachine.GROUP)
        .filter(group -> plan.isFree(group) && group.isWhole() && !resting.containsKey(group.id()))
        .sorted(Comparator.comparingDouble(group -> -plan.weight(group, memberAt(group, seat))))
        .toList();
  }

  private boolean handOver(Plan plan, Seat from, List<Census.Group> groups) {
    for (Census.Group group : groups) {
      Member lightest =
          Collections.min(
              group.row.getMembersList(),
              Comparator.comparingDouble(each -> plan.seat(each).weight));
      if (isLedBy(group, from)
          && Seat.ofLeading(group) >= SHARE_MIN * from.weight
          && fits(from, plan.seat(lightest), Seat.ofLeading(group), HAND_OVER_BELOW)) {
        plan.prefer(group, lightest);
        rest(group);
        return true;
      }
    }
    return false;
  }

  private boolean move(Plan plan, Seat from, List<Census.Group> groups, double mean) {
    for (Census.Group group : groups) {
      Member member = memberAt(group, from);
      Seat to = plan.target(group, member);
      double weight = plan.weight(group, member);
      if (to == null || !fits(from, to, weight, MOVE_BELOW)) {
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

  private void split(Plan plan, Census.Group group, Map<Integer, Deadline> stillHot) {
    Deadline due = hot.getOrDefault(group.id(), lane.deadline(PATIENCE_MILLIS));
    if (due.passed()) {
      plan.split(group, group.leading().getLoadSplit(), "it is too busy for one node");
      rest(group);
    } else {
      stillHot.put(group.id(), due);
    }
  }

  private void rest(Census.Group group) {
    resting.put(group.id(), lane.deadline(PATIENCE_MILLIS));
  }

  private static boolean fits(Seat from, Seat to, double weight, double below) {
    return to.available && to.weight + weight < below * from.weight;
  }

  private static boolean isHot(Census.Group group, Rules rules) {
    return group.leading().getLoadSplit() != 0
        && group.commitsPerSecond() + group.readsPerSecond() > rules.getSplitLoad();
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
