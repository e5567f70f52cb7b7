package org.branchgraph.core.cluster.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.cluster.status.Census;

/**
 * Finds the cheapest way to take work off one overloaded lane. Work goes only where the receiver
 * stays clearly less busy than the giver was, and never to a {@link Machine} that is short of
 * cores.
 *
 * <p>Say a lane leads 24 forks, of which one makes half of the commits. The others are split off
 * and handed to a follower, and the busy fork keeps its warm lane. It is divided only if that is
 * not enough, since a branch on several shards commits in two rounds.
 *
 * <p>Forks that have just come to a lane are not copied on. It is cold, and would be warm by the
 * time that the copy gave them to another cold one.
 */
final class Unloading {
  /** A shard with more of its lane's time would only overload the next lane if it went whole. */
  private static final double DOMINANT = 0.6;

  /** The receiver must stay below this share of what the giver carries, or they might swap back. */
  private static final double RECEIVER_BELOW = 0.85;

  /** Three copies take half a minute, and until they are done the lane has more work, not less. */
  private static final double WORTH_A_COPY = 0.9;

  /** A smaller share of a lane is not worth the trouble. */
  private static final double SHARE_MIN = 0.05;

  /** Of {@code split_load}. A lane's time for reads and sessions would not leave with the shard. */
  private static final double COPIED_COMMITS_MIN = 0.1;

  /** A copy to one of only a few free machines takes longer than to share among the replicas. */
  private static final int FREE_ONE_IN = 4;

  private static final double FILLS_MACHINE = 0.8;

  private final Census census;
  private final Plan plan;
  private final Rules rules;
  private final BusyLane lane;
  private final PlannedNodeLoad from;

  /** A machine that leads no more commits a second counts as leading none. */
  private final double little;

  /** While such machines are common, no other is filled beyond the mean of those that lead. */
  private final double forkCommitsMax;

  /** Those that it leads, and that may be changed now. */
  private final List<Census.Group> shards;

  Unloading(Census census, Plan plan, BusyLane lane) {
    this.census = census;
    this.plan = plan;
    rules = census.rules;
    this.lane = lane;
    from = lane.planned();
    double[] led =
        plan.working().stream()
            .filter(planned -> planned.ready)
            .map(planned -> planned.machine)
            .distinct()
            .mapToDouble(Machine::forkCommits)
            .toArray();
    little = SHARE_MIN * from.machine.forkCommits();
    forkCommitsMax =
        Arrays.stream(led).filter(commits -> commits <= little).count() * FREE_ONE_IN < led.length
            ? Double.POSITIVE_INFINITY
            : Arrays.stream(led).filter(commits -> commits > little).average().orElse(0);
    shards =
        lane.changeableShards(plan).stream()
            .filter(group -> from.share(group) >= SHARE_MIN)
            // What forks inherit is read from the same replica, whoever leads.
            .filter(
                group ->
                    PlacedGroups.holdsForks(group.row)
                        || BusyLane.requestsOf(group) >= SHARE_MIN * lane.requests())
            .toList();
  }

  /** Returns whether it has planned a change. */
  boolean byAnyMeans() {
    return bySheddingOthers()
        || tryInTurn(
            Stream.of(this::splitWithinSet, this::handOver, this::splitForCopy, this::move));
  }

  /** The lane keeps its busiest fork, and no branch is divided. */
  boolean bySheddingOthers() {
    return tryInTurn(
        Stream.of(
            group -> !isDominant(group) && handOver(group),
            group -> isDominant(group) && cutsNoBranch(group) && splitWithinSet(group),
            group -> !isDominant(group) && move(group)));
  }

  /** Where the forks of several lanes fill a machine together, no branch need be divided. */
  boolean byPartingLanes() {
    return shards.stream()
        .filter(group -> group.commitsPerSecond() < FILLS_MACHINE * from.machine.forkCommits())
        .anyMatch(this::handOver);
  }

  private boolean tryInTurn(Stream<Predicate<Census.Group>> remedies) {
    return remedies.anyMatch(remedy -> shards.stream().anyMatch(remedy));
  }

  private boolean isDominant(Census.Group group) {
    return from.share(group) > DOMINANT * lane.busy();
  }

  private static boolean cutsNoBranch(Census.Group group) {
    return SplitPoints.isBetweenBranches(group.leading().getLoadSplit());
  }

  /** A shard that overloads its next leader too is itself the cause, and is not handed round. */
  private boolean handOver(Census.Group group) {
    return !plan.hasJustMoved(group)
        && new Remedies(plan, from, group).handOver(hasRoomFor(from.costOfLeading(group), group));
  }

  private boolean move(Census.Group group) {
    double busyMin = isDominant(group) ? WORTH_A_COPY : OverloadRebalancer.OVERLOADED;
    // A starved lane that keeps up at all does better than a cold one, and its spell will pass.
    return lane.busy() > (from.machine.isStarved() ? OverloadRebalancer.SATURATED : busyMin)
        && group.isWhole()
        && !plan.hasColdLeader(group)
        && !plan.isRepairing()
        && group.commitsPerSecond() > COPIED_COMMITS_MIN * rules.getSplitLoad()
        && LaneLoads.isWorthCopying(group, from.share(group))
        && new Remedies(plan, from, group)
            .move(
                hasRoomFor(from.share(group) / lane.stretch(), group),
                Comparator.comparingDouble(set -> set.strain(group)),
                "its node is overloaded");
  }

  private boolean splitWithinSet(Census.Group group) {
    return split(group, planned -> hasRoomForPart(planned, group));
  }

  /** So that a part can then be copied to another set. */
  private boolean splitForCopy(Census.Group group) {
    return lane.busy() > WORTH_A_COPY
        && isDominant(group)
        && !plan.hasColdLeader(group)
        && plan.working().stream().anyMatch(planned -> hasRoomForPart(planned, group))
        && split(
            group,
            planned ->
                planned.equals(from)
                    || !(planned.machine.isStarved()
                        || wouldCrowd(planned, group.commitsPerSecond() / 2)));
  }

  /** A part that is much the larger keeps its warm node. */
  private boolean split(Census.Group group, Predicate<PlannedNodeLoad> takesPart) {
    Optional<PlannedNodeLoad> to =
        plan.successors(group)
            .filter(planned -> canSplit(group) && takesPart.test(planned))
            .min(Comparator.comparingDouble(planned -> planned.strain(planned.lanes.mean())));
    boolean upperStays = group.leading().getLoadAboveSplit() > DOMINANT;
    long position = group.leading().getLoadSplit();
    to.ifPresent(
        planned ->
            plan.split(
                group,
                position,
                upperStays ? planned : from,
                upperStays ? from : planned,
                "it is too busy for one lane"));
    return to.isPresent();
  }

  private boolean canSplit(Census.Group group) {
    return group.leading().getLoadSplit() != 0
        && BusyLane.requestsOf(group) > rules.getSplitLoad()
        // Only further nodes make up for the second round.
        && (cutsNoBranch(group)
            || (plan.working().size() > rules.getReplicas() && !isOnlyCold(group)));
  }

  private boolean isOnlyCold(Census.Group group) {
    return plan.hasColdLeader(group) && new HotFork(census, plan, lane, group).fitsOneLane();
  }

  private boolean hasRoomForPart(PlannedNodeLoad planned, Census.Group group) {
    double above = group.leading().getLoadAboveSplit();
    double part = Math.min(above, 1 - above);
    return fits(planned, planned.lanes.least(), part * from.costOfLeading(group))
        && !wouldCrowd(planned, part * group.commitsPerSecond());
  }

  private Predicate<PlannedNodeLoad> hasRoomFor(double cost, Census.Group group) {
    return to -> fits(to, to.lanes.busy(group), cost) && !wouldCrowd(to, group.commitsPerSecond());
  }

  private boolean wouldCrowd(PlannedNodeLoad to, double commits) {
    double led = to.machine.forkCommits();
    return !to.machine.equals(from.machine) && led > little && led + commits > forkCommitsMax;
  }

  private boolean fits(PlannedNodeLoad to, double busy, double cost) {
    return !to.machine.isStarved()
        && busy + cost * plan.stretchAt(to) < RECEIVER_BELOW * lane.busy();
  }
}
