package org.branchgraph.core.cluster.placement;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node is short of time or disk, and has work taken off it. It leaves all other load
 * where it is, however uneven, because a commit is the cheaper the more share its lane.
 *
 * <p>A change costs a cold cache and new connections, so the question is whether an overload will
 * pass by itself. The other busy lanes tell. One that has far more requests than they has a trouble
 * of its own, and is helped at once, even before it is full. If most are overloaded together, it is
 * a burst or a cold start, which is given time to end. A lane that lacks a core helps itself: see
 * {@code SlowLeader}.
 */
final class OverloadRebalancer {
  private static final Logger LOG = LoggerFactory.getLogger(OverloadRebalancer.class);

  /** Beyond this, bursts queue for longer than a request may take. */
  static final double OVERLOADED = 0.8;

  /** A busier lane is full as soon as a third of its core is withheld. */
  static final double HEADROOM_GONE = 0.65;

  static final double SATURATED = 0.95;

  /** A new leader has cold caches and code, and for so long seems busier than it will be. */
  static final long WARMING_MILLIS = 30_000;

  private static final double DISK_FULL = 0.8;

  /** Why a lane is overloaded, and for how many seconds that is left to pass by itself. */
  private enum Cause {
    HOT(2),
    /** It is not full yet, but has no headroom. That is not worth dividing a branch. */
    CROWDED(2),
    /** Its machine's network card is full, as it is for a moment after any change of leader. */
    CONGESTED(4),
    UNKNOWN(9),
    COMMON(25);

    final int patience;

    Cause(int patience) {
      this.patience = patience;
    }
  }

  /** Of the others' requests. A saturated lane serves little more, however much it is offered. */
  private static final double HOT = 1.3;

  /** A lane that serves so many times {@code split_load} is not merely cold. */
  static final double VERY_HOT = 5;

  /** Of the others' requests. Cold code does not explain that, and it will not pass. */
  private static final double OUTSTANDING = 2;

  /** A full lane that waits for a core has a growing queue, and serves too little to seem hot. */
  private static final double STARVED_HASTE = 2;

  private record Overload(BusyLane.Name lane, Cause cause) {}

  private final OverloadTimes<Overload> lasted = new OverloadTimes<>();
  private final Streaks<BusyLane.Name> leading;
  private final Lane clock;
  private long strainedUntilNanos = Long.MIN_VALUE;

  OverloadRebalancer(Lane lane) {
    clock = lane;
    leading = new Streaks<>(lane);
  }

  void plan(Census census, Plan plan) {
    lasted.beginRound(clock.nanos());
    leading.beginRound();
    List<BusyLane> lanes = new ArrayList<>();
    for (PlannedNodeLoad planned : plan.working()) {
      IntStream.range(0, planned.lanes.count()).forEach(i -> lanes.add(BusyLane.of(planned, i)));
      if (planned.diskShare() > DISK_FULL) {
        freeDisk(plan, planned);
      }
    }
    List<BusyLane> leaders = lanes.stream().filter(lane -> leadsMuch(lane, census.rules)).toList();
    Set<BusyLane.Name> helped = spreadHotForks(census, plan, leaders);
    // All others are judged before any is helped, which changes the figures.
    List<Runnable> due = new ArrayList<>();
    for (BusyLane lane : lanes) {
      Cause cause = causeOf(plan, census.rules, lane, leaders);
      if (helped.contains(lane.name())) {
        strainedUntilNanos = clock.nanos() + WARMING_MILLIS * 1_000_000;
        lasted.forget(overload -> overload.lane().equals(lane.name()));
      } else if (cause != null) {
        strainedUntilNanos = clock.nanos() + WARMING_MILLIS * 1_000_000;
        boolean starved =
            cause == Cause.UNKNOWN && lane.busy() > SATURATED && lane.planned().machine.isStarved();
        if (lasted.extend(new Overload(lane.name(), cause), starved ? STARVED_HASTE : 1)
            >= cause.patience) {
          due.add(() -> relieve(census, plan, lane, cause));
        }
      }
    }
    due.forEach(Runnable::run);
  }

  /** Returns the lanes that a hot fork is leaving. The busiest gets the best of the idle lanes. */
  private static Set<BusyLane.Name> spreadHotForks(
      Census census, Plan plan, List<BusyLane> leaders) {
    Set<BusyLane.Name> helped = new HashSet<>();
    List<HotFork> forks = new ArrayList<>();
    for (BusyLane lane : leaders) {
      if (lane.isBeingDivided()) {
        helped.add(lane.name());
      } else {
        lane.changeableShards(plan)
            .forEach(each -> forks.add(new HotFork(census, plan, lane, each)));
      }
    }
    forks.sort(Comparator.comparingDouble(HotFork::lanesNeeded).reversed());
    for (HotFork fork : forks) {
      if (fork.spread()) {
        helped.add(fork.lane);
      }
    }
    return helped;
  }

  /** Whether some lane was short of time lately. Changes that can wait would only add to that. */
  boolean isStrained() {
    return clock.nanos() < strainedUntilNanos;
  }

  private static boolean leadsMuch(BusyLane lane, Rules rules) {
    return lane.requests() > rules.getSplitLoad() / 2.0;
  }

  /** Null if the lane needs no help. */
  private @Nullable Cause causeOf(Plan plan, Rules rules, BusyLane lane, List<BusyLane> leaders) {
    boolean warming = leadsMuch(lane, rules) && leading.extend(lane.name()) < WARMING_MILLIS;
    boolean overloaded =
        lane.busy() > (warming ? SATURATED : OVERLOADED) || lane.lacksReserve(plan);
    if (!overloaded && lane.busy() <= HEADROOM_GONE) {
      return null;
    }
    List<BusyLane> others =
        leaders.stream().filter(other -> !other.name().equals(lane.name())).toList();
    boolean alone = others.isEmpty();
    boolean common = !alone && median(others, BusyLane::busy) > OVERLOADED;
    double times = alone ? 0 : lane.requests() / median(others, BusyLane::requests);
    boolean veryBusy =
        lane.requests() > VERY_HOT * rules.getSplitLoad() && (alone || lane.servesOneBranch());
    boolean standsOut = veryBusy || times > (common ? OUTSTANDING : HOT);
    if (lane.busy() > SATURATED && standsOut) {
      return Cause.HOT;
    } else if (lane.planned().machine.congested && lane.busy() > OVERLOADED) {
      return Cause.CONGESTED;
    } else if (times > OUTSTANDING && !(overloaded && lane.servesOneBranch())) {
      return Cause.CROWDED;
    }
    return !overloaded ? null : common ? Cause.COMMON : Cause.UNKNOWN;
  }

  private static double median(List<BusyLane> lanes, ToDoubleFunction<BusyLane> figure) {
    return Quantiles.median().computeInPlace(lanes.stream().mapToDouble(figure).toArray());
  }

  private void relieve(Census census, Plan plan, BusyLane lane, Cause cause) {
    Machine machine = lane.planned().machine;
    if (cause != Cause.HOT && machine.isStarved() && plan.areMostOthersStarved(machine)) {
      // Idle nodes cannot show that they would wait for the same cores.
      return;
    }
    long percent = Math.round(100 * lane.busy());
    Unloading unloading = new Unloading(census, plan, lane);
    boolean planned =
        switch (cause) {
          case CROWDED -> unloading.bySheddingOthers();
          case CONGESTED -> unloading.byPartingLanes() || unloading.byAnyMeans();
          case HOT, UNKNOWN, COMMON -> unloading.byAnyMeans();
        };
    if (planned) {
      lasted.forget(overload -> overload.lane().equals(lane.name()));
      LOG.info(
          "Relieving {} ({}): a lane is {}% busy with {} requests a second, stretched {} times",
          lane.planned().node.getName(),
          cause,
          percent,
          Math.round(lane.requests()),
          Math.round(10 * lane.stretch()) / 10.0);
    }
  }

  private static void freeDisk(Plan plan, PlannedNodeLoad from) {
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
