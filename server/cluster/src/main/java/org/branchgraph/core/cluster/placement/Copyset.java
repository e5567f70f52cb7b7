package org.branchgraph.core.cluster.placement;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.cluster.status.Census;

/** One of the {@link Copysets}, with the shards that it holds once the changes begun are done. */
final class Copyset {
  final List<PlannedNodeLoad> seats;
  final List<Census.Group> shards = new ArrayList<>();
  private final Rules rules;

  Copyset(List<PlannedNodeLoad> seats, Rules rules) {
    this.seats = seats;
    this.rules = rules;
  }

  /** The mean of its nodes. */
  double weight() {
    return shards.stream().mapToDouble(this::weightOf).sum();
  }

  /** What the shard adds to that. */
  double weightOf(Census.Group shard) {
    return PlannedNodeLoad.weightOf(shard, rules) * rules.getReplicas() / seats.size();
  }

  /** The sum over the lanes that would have the shard. */
  double strain(Census.Group shard) {
    return seats.stream().mapToDouble(planned -> planned.strain(planned.lanes.busy(shard))).sum();
  }

  /** Those that take new forks. */
  List<Census.Group> openShards() {
    return shards.stream().filter(shard -> RangePlanner.isOpen(shard.row)).toList();
  }

  /** Whether all its nodes may be given more, and have the disk for this much. */
  boolean canTake(long bytes) {
    return seats.stream().allMatch(planned -> planned.ready && planned.hasDiskFor(bytes));
  }
}
