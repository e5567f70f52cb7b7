package org.branchgraph.core.cluster.placement;

import java.util.List;
import java.util.stream.Collectors;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.status.Census;

/**
 * A lane that has shards at work, as one survey shows it.
 *
 * @param shards the busiest first
 * @param requests a second, of the shards that it leads
 */
record BusyLane(PlannedNodeLoad planned, int index, List<Census.Group> shards, double requests) {
  /** A split goes by the commits, and does nothing for a job's burst of reads. */
  private static final double READS_PER_COMMIT_MAX = 3;

  /** Stays the same from one survey to the next. */
  record Name(String node, int index) {}

  static BusyLane of(PlannedNodeLoad planned, int index) {
    List<Census.Group> shards = planned.shardsAtWorkOn(index);
    double requests =
        shards.stream().filter(planned::isPreferredBy).mapToDouble(BusyLane::requestsOf).sum();
    return new BusyLane(planned, index, shards, requests);
  }

  static double requestsOf(Census.Group group) {
    double commits = group.commitsPerSecond();
    return commits + Math.min(group.readsPerSecond(), READS_PER_COMMIT_MAX * commits);
  }

  Name name() {
    return new Name(planned.node.getAddress(), index);
  }

  /** The share of its time in which it has work. */
  double busy() {
    return planned.lanes.busy(index);
  }

  /** Whether nearly all commits of its busiest shard are on one branch. It must have a shard. */
  boolean servesOneBranch() {
    return !SplitPoints.isBetweenBranches(shards.getFirst().leading().getLoadSplit());
  }

  /** Those that it leads, and that may be changed now. */
  List<Census.Group> changeableShards(Plan plan) {
    return shards.stream()
        .filter(group -> plan.isFree(group) && group.hasMajority() && !plan.hasBacklog(group))
        .filter(group -> planned.isPreferredBy(group) && planned.equals(plan.sender(group)))
        .toList();
  }

  /** Whether it still leads a part of a {@link HotFork} that is on its way elsewhere. */
  boolean isBeingDivided() {
    return shards.stream()
        .anyMatch(group -> planned.isPreferredBy(group) && GroupChanges.isDivision(group.change));
  }

  double stretch() {
    return planned.machine.stretch();
  }

  /** Whether it leads forks, and would have no time for those of a peer that failed. */
  boolean lacksReserve(Plan plan) {
    double takeover =
        shards.stream()
            .filter(group -> !planned.isPreferredBy(group))
            .collect(
                Collectors.groupingBy(
                    plan::sender,
                    Collectors.summingDouble(group -> plan.sender(group).costOfLeading(group))))
            .values()
            .stream()
            .reduce(0.0, Math::max);
    return shards.stream().anyMatch(each -> each.isPacked() && planned.isPreferredBy(each))
        && busy() + LaneLoads.JOINING_COST * takeover > 1;
  }
}
