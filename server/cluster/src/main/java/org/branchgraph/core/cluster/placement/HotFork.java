package org.branchgraph.core.cluster.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.BusiestBranch;
import org.branchgraph.core.cluster.ShardPart;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/**
 * A shard's busiest fork, measured by the load that it is offered. If that is too much for the lane
 * that it shares, one plan gives it as many idle lanes as it needs, each in a copyset of its own.
 * Its neighbours stay. See journal/design/hot-forks.md.
 */
final class HotFork {
  /** Of a lane. The rest is for bursts, and for seconds in which a machine is slow. */
  static final double PART_LOAD = 0.5;

  /** Of a lane. A fork that needs less stays on one shard, where it commits in one round. */
  private static final double WHOLE_MAX = 0.85;

  /** The same for a part of one that is divided already. */
  private static final double PART_MAX = 0.7;

  /** Of a lane. A fork that needs more leaves no room for the usual number of neighbours. */
  private static final double SHARING_MAX = 0.45;

  /** Of the shard's commits. */
  private static final double NEIGHBOURS_MIN = 0.1;

  /** In {@code split_load}s: what a lane is expected to serve once it is warm, at the least. */
  private static final double LANE_CAPACITY_MIN = 4;

  /** Of what a full lane serves, whose batches are large because all its work waits. */
  private static final double WITHOUT_QUEUE = 0.6;

  /** Of a lane that is to lead a part. */
  private static final double BUSY_MAX = 0.3;

  /** More takes seconds to copy, and the shard's own replicas can share the load sooner. */
  private static final long BYTES_MAX = 128 << 20;

  private static final int PARTS_MAX = 16;

  final BusyLane.Name lane;
  private final Census census;
  private final Plan plan;
  private final Census.Group group;
  private final BusiestBranch fork;
  private final long from;
  private final long to;

  /** How many lanes it would fill with what this shard has of it; 0 if that is not known. */
  private final double lanesNeeded;

  /** Those that would fill a lane, a second. */
  private final double commitsPerLane;

  private final double laneBusy;

  HotFork(Census census, Plan plan, BusyLane lane, Census.Group group) {
    this.lane = lane.name();
    this.census = census;
    this.plan = plan;
    this.group = group;
    fork = group.leading().getBusiestBranch();
    from = Math.max(group.row.getFrom(), Keys.firstPosition(fork.getId()));
    to = Math.min(group.row.getTo(), Keys.firstPosition(fork.getId() + 1));
    double requests = group.commitsPerSecond() + group.readsPerSecond();
    // Reads that come without commits count as little as they do in what is served.
    double counted = BusyLane.requestsOf(group) / Math.max(1, requests);
    double offered =
        counted * census.offeredTo(fork.getId()) * Math.max(0, to - from) / Spans.HASHES;
    double served = lane.requests() * lane.stretch() / Math.max(lane.busy(), BUSY_MAX);
    if (lane.busy() > OverloadRebalancer.SATURATED || lane.busy() * fork.getShare() > PART_MAX) {
      served *= WITHOUT_QUEUE;
    }
    double capacity = Math.max(served, LANE_CAPACITY_MIN * census.rules.getSplitLoad());
    lanesNeeded = offered / capacity;
    commitsPerLane =
        capacity * Math.max(1, group.commitsPerSecond()) / Math.max(1, BusyLane.requestsOf(group));
    laneBusy = lane.busy();
  }

  double lanesNeeded() {
    return lanesNeeded;
  }

  /** Whether a warm lane would carry it, however the present one does. */
  boolean fitsOneLane() {
    return lanesNeeded > 0 && lanesNeeded <= (to - from == Spans.HASHES ? WHOLE_MAX : PART_MAX);
  }

  /** Returns whether it has planned that. */
  boolean spread() {
    boolean crowded =
        laneBusy > OverloadRebalancer.HEADROOM_GONE && fork.getShare() < 1 - NEIGHBOURS_MIN;
    if (lanesNeeded <= SHARING_MAX
        || laneBusy <= SHARING_MAX
        || (fitsOneLane() && !crowded)
        || !group.isPacked()
        || !group.row.getMembersList().stream().allMatch(each -> plan.planned(each).available)
        || group.bytes() > BYTES_MAX
        || plan.isRepairing()
        || !ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, census.view)) {
      return false;
    }
    List<Long> starts = starts((int) Math.min(PARTS_MAX, homes().count()));
    if (starts.isEmpty() || lanesNeeded / starts.size() > WHOLE_MAX) {
      return false;
    }
    List<ShardPart> parts = new ArrayList<>();
    List<Copyset> taken = new ArrayList<>();
    Map<Member, Double> led = new LinkedHashMap<>();
    group.row.getMembersList().stream()
        .filter(member -> !group.behind().contains(member) && plan.planned(member).ready)
        .forEach(member -> led.put(member, plan.planned(member).machine.forkCommits()));
    led.merge(group.row.getMembers(0), -fork.getShare() * group.commitsPerSecond(), Double::sum);
    for (long start : starts) {
      PlannedNodeLoad leader =
          homes()
              .filter(each -> !taken.contains(each.copyset))
              .min(Comparator.comparingDouble(this::strainOfLeading))
              .orElseThrow();
      taken.add(leader.copyset);
      double commits = commitsPerLane * lanesNeeded / starts.size();
      Member meanwhile =
          starts.size() == 1 || start == group.row.getFrom()
              ? group.row.getMembers(0)
              : leastBusy(led);
      led.merge(meanwhile, commits, Double::sum);
      parts.add(
          plan.reserve(group, start, commits, leader).toBuilder()
              .setChildLeader(meanwhile)
              .build());
    }
    parts.add(ShardPart.newBuilder().setFrom(to).setChildLeader(group.row.getMembers(0)).build());
    return plan.divide(
        group,
        parts,
        "a fork is offered %s transactions a second, would fill %s%% of a lane, and gets %s"
            .formatted(
                Math.round(census.offeredTo(fork.getId())),
                Math.round(100 * lanesNeeded),
                starts.size()));
  }

  /**
   * The replica whose machine leads the fewest commits. It leads a part until that has moved, which
   * relieves the full lane at once, and keeps the move from queueing behind that lane's work.
   */
  private static Member leastBusy(Map<Member, Double> led) {
    return Collections.min(led.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Where its parts begin, each with as many of its commits. One entity cannot be divided. */
  private List<Long> starts(int partsMax) {
    List<Long> samples =
        fork.getHashesList().stream()
            .map(hash -> Keys.firstPosition(fork.getId()) + Integer.toUnsignedLong(hash))
            .filter(position -> position >= from && position < to)
            .toList();
    int wanted = fitsOneLane() ? 1 : (int) Math.ceil(lanesNeeded / PART_LOAD);
    int parts = Math.min(Math.min(wanted, partsMax), samples.size());
    List<Long> starts = new ArrayList<>();
    long sampleBefore = -1;
    for (int part = 0; part < parts; part++) {
      long sample = samples.get(part * samples.size() / parts);
      if (sample > sampleBefore) {
        starts.add(part == 0 ? from : sample);
      }
      sampleBefore = sample;
    }
    return starts;
  }

  /** Of each other copyset that has room, the node that had best lead a part. */
  private Stream<PlannedNodeLoad> homes() {
    return plan.copysets().stream()
        .filter(set -> !set.equals(plan.home(group)) && set.canTake(group.bytes()))
        .map(this::bestLeader)
        .filter(Objects::nonNull);
  }

  private @Nullable PlannedNodeLoad bestLeader(Copyset set) {
    double followerMax = OverloadRebalancer.OVERLOADED - LaneLoads.followersShareOf(PART_LOAD);
    return set.seats.stream().anyMatch(node -> node.lanes.most() > followerMax)
        ? null
        : set.seats.stream()
            .filter(node -> node.lanes.most() < BUSY_MAX)
            .filter(plan.suits(group, null))
            .min(Comparator.comparingDouble(this::strainOn))
            .orElse(null);
  }

  private double strainOfLeading(PlannedNodeLoad leader) {
    List<PlannedNodeLoad> set = Objects.requireNonNull(leader.copyset).seats;
    double usual = set.stream().mapToDouble(this::strainOn).average().orElseThrow();
    return strainOn(leader) + LaneLoads.followersShareOf(usual);
  }

  /** Forks that a machine leads fill its network card before they fill its cores. */
  private double strainOn(PlannedNodeLoad node) {
    return node.strain(node.lanes.most()) + node.machine.forkCommits() / commitsPerLane;
  }
}
