package org.branchgraph.core.cluster.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Lane;

/**
 * Keeps forks packed. It undoes the scattering that a passing peak has caused, since a commit would
 * otherwise cost more from then on, and it closes full lanes to new forks.
 */
final class Repacking {
  /** Two parts of a shard are led together again if that leaves the lane clearly below overload. */
  private static final double GATHERED_MAX = 0.55;

  private static final long GATHER_AFTER_MILLIS = 5000;
  private static final int DOUBLINGS_MAX = 9;

  /** A lane that spends more on leading forks takes no new ones, until it spends half as much. */
  private static final double CROWDED = 0.6;

  private final Streaks<Integer> scattered;

  /** Each time that a shard is gathered doubles the wait for the next, in case it did not fit. */
  private final Map<Integer, Integer> gatherings = new HashMap<>();

  Repacking(Lane lane) {
    scattered = new Streaks<>(lane);
  }

  /**
   * @param strained a peak may not be over, so parts are gathered only with room to spare, and
   *     without a copy
   */
  void plan(Census census, Plan plan, boolean strained) {
    scattered.beginRound();
    for (Census.Group group : census.groups()) {
      gather(census, plan, group, strained);
      markIfCrowded(plan, group);
    }
  }

  private void gather(Census census, Plan plan, Census.Group group, boolean strained) {
    Census.Group parent = census.group(group.row.getParent());
    if (parent == null || !parent.isPacked() || !group.isPacked()) {
      gatherings.remove(group.id());
      return;
    }
    PlannedNodeLoad from = plan.sender(group);
    PlannedNodeLoad to = plan.sender(parent);
    double share = from.lanes.leading(group);
    // Parts that wait for the same cores would get more of them together.
    double stretch = from.machine.equals(to.machine) ? to.machine.stretch() : 1;
    long patience = GATHER_AFTER_MILLIS << gatherings.getOrDefault(group.id(), 0);
    if (from.equals(to)
        || !to.ready
        || NoisyHosts.isMuchQuieter(from, to)
        || to.lanes.busy(group) + (strained ? 1 : LaneLoads.JOINING_COST) * share
            > GATHERED_MAX * stretch
        || scattered.extend(group.id()) < patience
        || !plan.isFree(group)
        || !group.isWhole()
        || !from.isPreferredBy(group)) {
      return;
    }
    Member leaving = from.memberOf(group);
    if (to.groups.contains(group)) {
      plan.prefer(group, to.memberOf(group));
    } else if (!strained
        && LaneLoads.isWorthCopying(group, share)
        && !to.machine.isStarved()
        && to.hasDiskFor(group.bytes())
        && plan.target(group, leaving, false, List.of(to)) != null) {
      plan.move(group, leaving, to, "it fits beside shard " + parent.id() + " again");
    } else {
      return;
    }
    scattered.end(group.id());
    gatherings.merge(group.id(), 1, (before, one) -> Math.min(before + one, DOUBLINGS_MAX));
  }

  private static void markIfCrowded(Plan plan, Census.Group group) {
    if (!RangePlanner.isOpen(group.row) || !plan.isFree(group)) {
      return;
    }
    PlannedNodeLoad leader = plan.sender(group);
    double forks =
        leader.shardsAtWorkOn(leader.lanes.laneOf(group.id())).stream()
            .filter(each -> each.isPacked() && leader.isPreferredBy(each))
            .mapToDouble(leader::costOfLeading)
            .sum();
    boolean crowded =
        forks > (group.row.getCrowded() ? CROWDED / 2 : CROWDED)
            || group.row.getMembersList().stream()
                .map(plan::planned)
                .anyMatch(planned -> planned.available && !planned.hasDiskFor(0));
    if (crowded != group.row.getCrowded()) {
      plan.decide(
          group,
          "New forks " + (crowded ? "avoid" : "may again start on") + " shard " + group.id(),
          update -> PlacedGroups.put(update, group.row.toBuilder().setCrowded(crowded)));
    }
  }
}
