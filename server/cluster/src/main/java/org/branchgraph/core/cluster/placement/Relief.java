package org.branchgraph.core.cluster.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Takes work off the nodes that are short of something, by the cheapest of the {@link Remedies}
 * that helps. It leaves all other load where it is, however uneven, because a commit is the cheaper
 * the more share its lane.
 *
 * <p>A lane's score is the share of its time in which it has work. Work goes only where the
 * receiver's score stays clearly below the giver's, and never to a {@link Machine} that is short of
 * cores. So when the whole cluster is overloaded nothing changes, and it is as it was afterwards.
 */
final class Relief {
  /** Beyond this, bursts queue for longer than a request may take. */
  static final double OVERLOADED = 0.8;

  private static final double SATURATED = 0.95;

  /** A shard with more of its lane's time would only overload the next lane if it went whole. */
  private static final double DOMINANT = 0.6;

  /** A new leader has cold caches and code, and for so long seems busier than it will be. */
  private static final long WARMING_MILLIS = 30_000;

  /** A burst passes, and so do the first slow seconds of a JVM; another one would be as cold. */
  private static final long PATIENCE_MILLIS = 7500;

  /** For a lane that is very hot, or alone in waiting for a core. Its backlog grows fast. */
  private static final long SHORT_PATIENCE_MILLIS = 500;

  /** A lane that serves so many times {@code split_load} is not merely cold. */
  private static final double VERY_HOT = 5;

  /** The receiver must stay below this share of what the giver carries, or they might swap back. */
  private static final double RECEIVER_BELOW = 0.85;

  /** A smaller share of a lane is not worth the trouble. */
  private static final double SHARE_MIN = 0.05;

  private static final double DISK_FULL = 0.8;

  /** A split falls where it halves the commits, which does nothing for a job's burst of reads. */
  private static final double READS_PER_COMMIT_MAX = 3;

  /** Of {@code split_load}. A lane's time for reads and sessions would not leave with the shard. */
  private static final double COPIED_COMMITS_MIN = 0.1;

  private static final long HANDED_OVER_MILLIS = 60_000;

  private record LaneOf(String node, int lane) {}

  private final Streaks<LaneOf> overloaded;
  private final Streaks<LaneOf> leading;

  private final Map<Integer, Deadline> handedOver = new HashMap<>();
  private final Lane clock;
  private long strainedUntilNanos = Long.MIN_VALUE;

  Relief(Lane lane) {
    clock = lane;
    overloaded = new Streaks<>(lane);
    leading = new Streaks<>(lane);
  }

  void plan(Census census, Plan plan) {
    overloaded.beginRound();
    leading.beginRound();
    handedOver.values().removeIf(Deadline::passed);
    for (Seat seat : plan.working()) {
      for (int lane = 0; lane < seat.lanes.count(); lane++) {
        relieveIfDue(census, plan, seat, lane);
      }
      if (seat.diskShare() > DISK_FULL) {
        freeDisk(plan, seat);
      }
    }
  }

  private void relieveIfDue(Census census, Plan plan, Seat seat, int lane) {
    LaneOf key = new LaneOf(seat.node.getAddress(), lane);
    List<Census.Group> shards = seat.shardsAtWorkOn(lane);
    double requests =
        shards.stream().filter(seat::isPreferredBy).mapToDouble(Relief::requests).sum();
    boolean warming =
        requests > census.rules.getSplitLoad() / 2.0 && leading.extend(key) < WARMING_MILLIS;
    if (!isOverloaded(plan, seat, lane, shards, warming ? SATURATED : OVERLOADED)) {
      return;
    }
    strainedUntilNanos = clock.nanos() + WARMING_MILLIS * 1_000_000;
    boolean pressing =
        requests > VERY_HOT * census.rules.getSplitLoad()
            || (seat.machine.isStarved()
                && plan.haveMostMachinesCores()
                && shards.stream()
                    .filter(seat::isPreferredBy)
                    .noneMatch(each -> handedOver.containsKey(each.id())));
    if (overloaded.extend(key) >= (pressing ? SHORT_PATIENCE_MILLIS : PATIENCE_MILLIS)
        && shards.stream().anyMatch(group -> relieve(census, plan, seat, group))) {
      overloaded.end(key);
    }
  }

  private static double requests(Census.Group group) {
    double commits = group.commitsPerSecond();
    return commits + Math.min(group.readsPerSecond(), READS_PER_COMMIT_MAX * commits);
  }

  private static boolean isOverloaded(
      Plan plan, Seat seat, int lane, List<Census.Group> shards, double busyMax) {
    double takeover =
        shards.stream()
            .filter(group -> !seat.isPreferredBy(group))
            .collect(
                Collectors.groupingBy(
                    plan::sender,
                    Collectors.summingDouble(group -> plan.sender(group).costOfLeading(group))))
            .values()
            .stream()
            .reduce(0.0, Math::max);
    double busy = seat.lanes.busy(lane);
    boolean leadsForks =
        shards.stream().anyMatch(each -> each.isPacked() && seat.isPreferredBy(each));
    return busy > busyMax || (leadsForks && busy + LaneLoads.JOINING_COST * takeover > 1);
  }

  private boolean relieve(Census census, Plan plan, Seat from, Census.Group group) {
    double share = from.share(group);
    if (!plan.isFree(group)
        || !group.hasMajority()
        || plan.hasBacklog(group)
        || !from.isPreferredBy(group)
        || !from.equals(plan.sender(group))
        || share < SHARE_MIN) {
      return false;
    }
    boolean starved = from.machine.isStarved();
    if (starved && plan.areMostOthersStarved(from.machine)) {
      // Idle nodes cannot show that they would wait for the same cores.
      return false;
    }
    Remedies remedies = new Remedies(plan, from, group);
    if (starved) {
      return group.isPacked() && relieveStarved(census, plan, from, group);
    }
    boolean dominant = share > DOMINANT * from.lanes.busy(group);
    return (dominant && split(census, plan, from, group))
        || remedies.handOver(hasRoomFor(from.costOfLeading(group), from, group))
        || (group.isWhole()
            && !plan.isRepairing()
            && group.commitsPerSecond() > COPIED_COMMITS_MIN * census.rules.getSplitLoad()
            && LaneLoads.isWorthCopying(group, share)
            && remedies.move(
                hasRoomFor(share / from.machine.stretch(), from, group),
                Comparator.comparingDouble(set -> set.busy(group)),
                "its node is overloaded"))
        || split(census, plan, from, group);
  }

  /**
   * A copy would cost the machine more of what it lacks. And a shard that starves its next machine
   * too is itself the cause, so it is divided and not handed round.
   */
  private boolean relieveStarved(Census census, Plan plan, Seat from, Census.Group group) {
    if (handedOver.containsKey(group.id())) {
      return plan.haveMostMachinesCores() && split(census, plan, from, group);
    }
    boolean planned =
        new Remedies(plan, from, group)
            .handOver(hasRoomFor(from.costOfLeading(group), from, group));
    if (planned) {
      handedOver.put(group.id(), clock.deadline(HANDED_OVER_MILLIS));
    }
    return planned;
  }

  /** Whether some lane was short of time lately. Changes that can wait would only add to that. */
  boolean isStrained() {
    return clock.nanos() < strainedUntilNanos;
  }

  private static Predicate<Seat> hasRoomFor(double cost, Seat from, Census.Group group) {
    return to -> fits(to, to.lanes.busy(group), cost, from.lanes.busy(group));
  }

  private static boolean fits(Seat to, double score, double cost, double giversScore) {
    return !to.machine.isStarved()
        && score + cost * to.machine.stretch() < RECEIVER_BELOW * giversScore;
  }

  /** Only if some lane in the cluster has room for a half. */
  private static boolean split(Census census, Plan plan, Seat from, Census.Group group) {
    long position = group.leading().getLoadSplit();
    // A branch on several shards commits in two rounds, which only further nodes make up for.
    boolean betweenBranches = position == Keys.firstPosition(Keys.layerAt(position));
    boolean worthwhile = betweenBranches || plan.working().size() > census.rules.getReplicas();
    double half = from.costOfLeading(group) / 2;
    if (position == 0
        || requests(group) <= census.rules.getSplitLoad()
        || !worthwhile
        || plan.working().stream()
            .noneMatch(seat -> fits(seat, seat.lanes.least(), half, from.lanes.busy(group)))) {
      return false;
    }
    Seat to =
        plan.successors(group)
            .filter(seat -> !seat.machine.isStarved())
            .min(Comparator.comparingDouble(seat -> seat.lanes.mean()))
            .orElse(from);
    plan.split(group, position, to, "it is too busy for one lane");
    return true;
  }

  private static void freeDisk(Plan plan, Seat from) {
    String reason = "the disk of " + from.node.getName() + " is filling up";
    var unused =
        from.groups.stream()
            .filter(group -> group.id() != CatalogMachine.GROUP && group.bytes() > 0)
            .filter(group -> plan.isFree(group) && group.isWhole())
            .sorted(Comparator.comparingLong(group -> -group.bytes()))
            .anyMatch(
                group ->
                    // One that is not at home here is leaving already.
                    !plan.isAtHome(group, from)
                        || new Remedies(plan, from, group)
                            .move(
                                any -> true, Comparator.comparingDouble(Copyset::weight), reason));
  }
}
