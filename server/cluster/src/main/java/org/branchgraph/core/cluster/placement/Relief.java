package org.branchgraph.core.cluster.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.Groups;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Lane;

/**
 * Takes work off the lanes and the disks that are running out, by the cheapest means that helps:
 * handing over a leadership, moving a shard, or splitting one. It leaves all other load where it
 * is, however uneven, because a commit is the cheaper the more share its lane.
 */
final class Relief {
  /** Beyond this, bursts queue for longer than a request may take. */
  private static final double OVERLOADED = 0.8;

  private static final double SATURATED = 0.95;

  /** Work that joins a busy lane shares its batches, and takes this part of its former time. */
  private static final double JOINING_COST = 0.5;

  /** A shard with more of its lane's time would only overload the next lane if it went whole. */
  private static final double DOMINANT = 0.6;

  /** A new leader has cold caches and code, and for so long seems busier than it will be. */
  private static final long WARMING_MILLIS = 30_000;

  /** A burst passes, and so do the first slow seconds of a JVM; another one would be as cold. */
  private static final long PATIENCE_MILLIS = 7500;

  /**
   * A lane that serves so many times {@code split_load} is not cold, and its backlog grows fast.
   */
  private static final double VERY_HOT = 5;

  private static final long VERY_HOT_PATIENCE_MILLIS = 500;

  /** The receiver must stay below this share of what the giver carries, or they might swap back. */
  private static final double RECEIVER_BELOW = 0.85;

  /** A smaller share of a lane is not worth the trouble. */
  private static final double SHARE_MIN = 0.05;

  /** A lane that spends more on leading forks takes no new ones, until it spends half as much. */
  private static final double CROWDED = 0.6;

  /** Two parts of a shard are led together again once they have long needed less than this. */
  private static final double GATHERED_MAX = 0.5;

  /** Load comes and goes, so much data moves only for much load. */
  private static final long BYTES_PER_LANE_MAX = 32L << 30;

  private static final long GATHER_AFTER_MILLIS = 10_000;
  private static final int DOUBLINGS_MAX = 8;
  private static final double DISK_FULL = 0.8;

  /** A split falls where it halves the commits, which does nothing for a job's burst of reads. */
  private static final double READS_PER_COMMIT_MAX = 3;

  private record LaneOf(String node, int lane) {}

  private final Streaks<LaneOf> overloaded;
  private final Streaks<Integer> scattered;
  private final Streaks<LaneOf> leading;
  private final Lane clock;
  private long strainedUntilNanos = Long.MIN_VALUE;

  /** Each time that a shard is gathered doubles the wait for the next, in case it did not fit. */
  private final Map<Integer, Integer> gatherings = new HashMap<>();

  Relief(Lane lane) {
    overloaded = new Streaks<>(lane);
    scattered = new Streaks<>(lane);
    leading = new Streaks<>(lane);
    clock = lane;
  }

  void plan(Census census, Plan plan) {
    overloaded.beginRound();
    scattered.beginRound();
    leading.beginRound();
    for (Seat seat : plan.working()) {
      for (int lane = 0; lane < seat.lanes.count(); lane++) {
        LaneOf key = new LaneOf(seat.node.getAddress(), lane);
        List<Census.Group> shards = shardsOn(seat, lane);
        double requests =
            shards.stream().filter(seat::isPreferredBy).mapToDouble(Relief::requests).sum();
        boolean veryHot = requests > VERY_HOT * census.rules.getSplitLoad();
        boolean warming =
            requests > census.rules.getSplitLoad() / 2.0 && leading.extend(key) < WARMING_MILLIS;
        boolean strained = isOverloaded(plan, seat, lane, shards, warming ? SATURATED : OVERLOADED);
        if (strained) {
          strainedUntilNanos = clock.nanos() + WARMING_MILLIS * 1_000_000;
        }
        long patience = veryHot ? VERY_HOT_PATIENCE_MILLIS : PATIENCE_MILLIS;
        if (strained && overloaded.extend(key) >= patience && relieve(census, plan, seat, shards)) {
          overloaded.end(key);
        }
      }
      if (seat.diskShare() > DISK_FULL) {
        freeDisk(plan, seat);
      }
    }
    for (Census.Group group : census.groups()) {
      gather(census, plan, group);
      markIfCrowded(plan, group);
    }
  }

  /** Whether some lane was short of time lately. Changes that can wait would only add to that. */
  boolean isStrained() {
    return clock.nanos() < strainedUntilNanos;
  }

  /** The busiest first. */
  private static List<Census.Group> shardsOn(Seat seat, int lane) {
    return seat.groups.stream()
        .filter(group -> group.id() != CatalogMachine.GROUP && !group.isIdle())
        .filter(group -> seat.lanes.laneOf(group.id()) == lane)
        .sorted(Comparator.comparingDouble(group -> -share(seat, group)))
        .toList();
  }

  private static double requests(Census.Group group) {
    double commits = group.commitsPerSecond();
    return commits + Math.min(group.readsPerSecond(), READS_PER_COMMIT_MAX * commits);
  }

  private static double share(Seat seat, Census.Group group) {
    return seat.lanes.following(group)
        + (seat.isPreferredBy(group) ? seat.lanes.leading(group) : 0);
  }

  private static boolean isOverloaded(
      Plan plan, Seat seat, int lane, List<Census.Group> shards, double busyMax) {
    double takeover =
        shards.stream()
            .filter(group -> !seat.isPreferredBy(group))
            .collect(
                Collectors.groupingBy(
                    plan::sender,
                    Collectors.summingDouble(group -> plan.sender(group).lanes.leading(group))))
            .values()
            .stream()
            .reduce(0.0, Math::max);
    double busy = seat.lanes.busy(lane);
    boolean leadsForks =
        shards.stream().anyMatch(each -> each.isPacked() && seat.isPreferredBy(each));
    return busy > busyMax || (leadsForks && busy + JOINING_COST * takeover > 1);
  }

  private static boolean relieve(Census census, Plan plan, Seat seat, List<Census.Group> shards) {
    return shards.stream()
        .filter(group -> plan.isFree(group) && group.hasMajority())
        .filter(group -> seat.isPreferredBy(group) && seat.equals(plan.sender(group)))
        .filter(group -> share(seat, group) >= SHARE_MIN)
        .anyMatch(
            group ->
                (isDominant(seat, group) && split(census, plan, seat, group))
                    || handOver(plan, seat, group)
                    || move(plan, seat, group)
                    || split(census, plan, seat, group));
  }

  private static boolean isDominant(Seat seat, Census.Group group) {
    return share(seat, group) > DOMINANT * seat.lanes.busy(group);
  }

  /** Whether a lane that is so busy may take this share from the group's lane on that node. */
  private static boolean fits(double busy, double share, Seat from, Census.Group group) {
    return busy + share < RECEIVER_BELOW * from.lanes.busy(group);
  }

  private static boolean handOver(Plan plan, Seat from, Census.Group group) {
    Optional<Seat> to =
        plan.successors(group)
            .min(Comparator.comparingDouble(seat -> seat.lanes.busy(group)))
            .filter(seat -> fits(seat.lanes.busy(group), from.lanes.leading(group), from, group));
    to.ifPresent(seat -> plan.prefer(group, seat.memberOf(group)));
    return to.isPresent();
  }

  /** To a node of its own copyset if one has room, or else to the idlest other set. */
  private static boolean move(Plan plan, Seat from, Census.Group group) {
    double share = share(from, group);
    if (!group.isWhole() || plan.isRepairing() || !isWorthCopying(group, share)) {
      return false;
    }
    Predicate<Seat> hasRoom = seat -> fits(seat.lanes.busy(group), share, from, group);
    List<Seat> near =
        plan.working().stream()
            .filter(seat -> seat.ready && plan.isAtHome(group, seat) && hasRoom.test(seat))
            .filter(seat -> seat.hasDiskFor(group.bytes()))
            .toList();
    Seat to = plan.target(group, from.memberOf(group), true, near);
    if (to != null) {
      plan.move(group, from.memberOf(group), to, "its node is overloaded");
      return true;
    }
    return others(plan, group)
        .filter(set -> set.seats.stream().allMatch(hasRoom))
        .sorted(Comparator.comparingDouble(set -> set.busy(group)))
        .anyMatch(set -> plan.rehome(group, set, true, "its nodes are overloaded"));
  }

  private static Stream<Copyset> others(Plan plan, Census.Group group) {
    return plan.copysets().stream()
        .filter(set -> !set.equals(plan.home(group)) && set.canTake(group.bytes()));
  }

  /** Only if some lane in the cluster has room for a half. */
  private static boolean split(Census census, Plan plan, Seat from, Census.Group group) {
    long position = group.leading().getLoadSplit();
    // A branch on several shards commits in two rounds, which only further nodes make up for.
    boolean betweenBranches = position == Keys.firstPosition(Keys.layerAt(position));
    boolean worthwhile = betweenBranches || plan.working().size() > census.rules.getReplicas();
    double half = from.lanes.leading(group) / 2;
    if (position == 0
        || requests(group) <= census.rules.getSplitLoad()
        || !worthwhile
        || plan.working().stream().noneMatch(seat -> fits(seat.lanes.least(), half, from, group))) {
      return false;
    }
    Seat to =
        plan.successors(group)
            .min(Comparator.comparingDouble(seat -> seat.lanes.mean()))
            .orElse(from);
    plan.split(group, position, to, "it is too busy for one lane");
    return true;
  }

  private static void freeDisk(Plan plan, Seat seat) {
    var unused =
        seat.groups.stream()
            .filter(group -> group.id() != CatalogMachine.GROUP && group.bytes() > 0)
            .filter(group -> plan.isFree(group) && group.isWhole())
            .sorted(Comparator.comparingLong(group -> -group.bytes()))
            .anyMatch(group -> moveOffDisk(plan, seat, group));
  }

  private static boolean moveOffDisk(Plan plan, Seat from, Census.Group group) {
    String reason = "the disk of " + from.node.getName() + " is filling up";
    if (!plan.isAtHome(group, from)) {
      // It is leaving already.
      return true;
    }
    List<Seat> near =
        plan.working().stream()
            .filter(seat -> plan.isAtHome(group, seat) && seat.hasDiskFor(group.bytes()))
            .toList();
    Seat to = plan.target(group, from.memberOf(group), true, near);
    if (to != null) {
      plan.move(group, from.memberOf(group), to, reason);
      return true;
    }
    return others(plan, group)
        .sorted(Comparator.comparingDouble(Copyset::weight))
        .anyMatch(set -> plan.rehome(group, set, true, reason));
  }

  /** Undoes the scattering that a passing peak has caused. */
  private void gather(Census census, Plan plan, Census.Group group) {
    Census.Group parent = census.group(group.row.getParent());
    if (parent == null || !parent.isPacked() || !group.isPacked()) {
      gatherings.remove(group.id());
      return;
    }
    Seat from = plan.sender(group);
    Seat to = plan.sender(parent);
    double share = from.lanes.leading(group);
    long patience = GATHER_AFTER_MILLIS << gatherings.getOrDefault(group.id(), 0);
    if (from.equals(to)
        || !to.ready
        || to.lanes.busy(group) + JOINING_COST * share > GATHERED_MAX
        || scattered.extend(group.id()) < patience
        || !plan.isFree(group)
        || !group.isWhole()
        || !from.isPreferredBy(group)) {
      return;
    }
    Member leaving = from.memberOf(group);
    if (to.groups.contains(group)) {
      plan.prefer(group, to.memberOf(group));
    } else if (isWorthCopying(group, share)
        && to.hasDiskFor(group.bytes())
        && plan.target(group, leaving, false, List.of(to)) != null) {
      plan.move(group, leaving, to, "it fits beside shard " + parent.id() + " again");
    } else {
      return;
    }
    scattered.end(group.id());
    gatherings.merge(group.id(), 1, (before, one) -> Math.min(before + one, DOUBLINGS_MAX));
  }

  private static boolean isWorthCopying(Census.Group group, double share) {
    return group.bytes() <= share * BYTES_PER_LANE_MAX;
  }

  private static void markIfCrowded(Plan plan, Census.Group group) {
    if (!Ranges.isOpen(group.row) || !plan.isFree(group)) {
      return;
    }
    Seat leader = plan.sender(group);
    double forks =
        shardsOn(leader, leader.lanes.laneOf(group.id())).stream()
            .filter(each -> each.isPacked() && leader.isPreferredBy(each))
            .mapToDouble(leader.lanes::leading)
            .sum();
    boolean crowded =
        forks > (group.row.getCrowded() ? CROWDED / 2 : CROWDED)
            || group.row.getMembersList().stream()
                .map(plan::seat)
                .anyMatch(seat -> seat.available && !seat.hasDiskFor(0));
    if (crowded != group.row.getCrowded()) {
      plan.decide(
          group,
          "New forks " + (crowded ? "avoid" : "may again start on") + " shard " + group.id(),
          update -> Groups.put(update, group.row.toBuilder().setCrowded(crowded)));
    }
  }
}
