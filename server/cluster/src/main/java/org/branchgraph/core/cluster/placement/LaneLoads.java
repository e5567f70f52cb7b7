package org.branchgraph.core.cluster.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Member;

/**
 * How busy a node's lanes are, as shares of their time, once the changes begun are done. A lane's
 * measured time is put down to its shards in proportion to their requests.
 */
final class LaneLoads {
  /** Work that joins a busy lane shares its batches, and takes this part of its former time. */
  static final double JOINING_COST = 0.5;

  /** Load comes and goes, so much data moves only for much load. */
  private static final long BYTES_PER_LANE_MAX = 32L << 30;

  private static final double FOLLOWER_SHARE_OF_COMMIT = 0.3;
  private static final double READ = 0.5;

  private final double[] busy;

  /** For each lane, the share of its time that one commit a second takes. */
  private final double[] prices;

  LaneLoads(NodeReport report, List<Census.Group> groups) {
    busy = new double[Math.max(1, report.getLanesBusyCount())];
    prices = new double[busy.length];
    double[] work = new double[busy.length];
    for (Census.Group group : groups) {
      Member leader = group.leader();
      boolean leads = leader != null && leader.getNode().equals(report.getAddress());
      work[laneOf(group.id())] += toFollow(group) + (leads ? toLead(group) : 0);
    }
    for (int lane = 0; lane < report.getLanesBusyCount(); lane++) {
      busy[lane] = report.getLanesBusy(lane);
      prices[lane] = busy[lane] / Math.max(1, work[lane]);
    }
  }

  static boolean isWorthCopying(Census.Group group, double share) {
    return group.bytes() <= share * BYTES_PER_LANE_MAX;
  }

  static double followersShareOf(double leaders) {
    return FOLLOWER_SHARE_OF_COMMIT * leaders;
  }

  private static double toFollow(Census.Group group) {
    return FOLLOWER_SHARE_OF_COMMIT * group.commitsPerSecond();
  }

  /** Reads count here, since clients go to the leader's node. */
  private static double toLead(Census.Group group) {
    return (1 - FOLLOWER_SHARE_OF_COMMIT) * group.commitsPerSecond()
        + READ * group.readsPerSecond();
  }

  int count() {
    return busy.length;
  }

  int laneOf(int shard) {
    return shard % busy.length;
  }

  int idlest() {
    return IntStream.range(0, busy.length)
        .boxed()
        .min(Comparator.comparingDouble(lane -> busy[lane]))
        .orElseThrow();
  }

  /** Of the idlest. */
  double least() {
    return busy[idlest()];
  }

  /** Of the busiest. */
  double most() {
    return Arrays.stream(busy).max().orElseThrow();
  }

  double mean() {
    return Arrays.stream(busy).average().orElseThrow();
  }

  double busy(int lane) {
    return busy[lane];
  }

  /** Of the lane that has the group here, or would have it. */
  double busy(Census.Group group) {
    return busy[laneOf(group.id())];
  }

  double following(Census.Group group) {
    return prices[laneOf(group.id())] * toFollow(group);
  }

  /** On top of following. */
  double leading(Census.Group group) {
    return prices[laneOf(group.id())] * toLead(group);
  }

  void add(int shard, double share) {
    busy[laneOf(shard)] += share;
  }
}
