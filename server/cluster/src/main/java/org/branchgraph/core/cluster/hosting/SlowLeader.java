package org.branchgraph.core.cluster.hosting;

import com.google.protobuf.UInt32Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Condition;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a site hand over what it leads once its processor, disk or network is slow, and a follower's
 * is not. That takes a few hundred milliseconds, and no placement controller.
 *
 * <p>A lane that is full of its own work is not slow: it would be as full anywhere, and is left to
 * the controller, which can split shards. See journal/design/slow-leaders.md.
 */
public final class SlowLeader {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLeader.class);

  /** While it has work or is in doubt. Otherwise it looks when the lane wakes anyway. */
  private static final long LOOK_MILLIS = 100;

  private static final long QUIET_LOOK_MILLIS = 500;

  /** A pause, however long, spoils only one look, and is over by the time that it is seen. */
  private static final int BAD_LOOKS = 5;

  /** For a lane that keeps up all the same. A shorter spell costs less than a change of leader. */
  private static final int BAD_LOOKS_UNLESS_FULL = 12;

  private static final int RATE_LOOKS = 3;
  private static final double AT_WORK_REQUESTS = 100;

  private static final double NEWEST_WEIGHT = 0.05;

  /** A load varies so much from moment to moment. */
  private static final double LOAD_NOISE = 1.4;

  /** Virtual machines stall a busy lane for a tenth of its time when all is well. */
  private static final double STALLED_MAX = 0.3;

  private static final double STALLED_USUAL_MAX = 0.2;

  private static final double FULL = 0.9;
  private static final long SYNC_MILLIS_MAX = 25;
  private static final double RESENT_MAX = 0.02;

  /** A successor must be so many times better, or the two would differ only by chance. */
  private static final int TIMES_BETTER = 2;

  /** The same for disks, of which a follower asks less. */
  private static final int TIMES_FASTER = 5;

  /** A noisier machine has passed its trial by luck. */
  private static final double NOISE_MARGIN = 0.05;

  private static final double SUCCESSOR_BUSY_MAX = 0.9;

  /** Of a lane, for a quiet group, so that those are dealt out among the followers. */
  private static final double COST_MIN = 0.002;

  private static final long TRIAL_MILLIS = 50;
  private static final int TRIALS_SMOOTHED = 3;
  private static final long TRIALS_KEPT_MILLIS = 15_000;
  private static final long RETEST_MILLIS = 4000;
  private static final long ASK_MILLIS = 300;

  /** It doubles while nobody is better, as when all machines are overloaded. */
  private static final long RETRY_MILLIS = 250;

  private static final int DOUBLINGS_MAX = 4;

  private enum Trouble {
    // A light lane is less often caught at work, so it suffices that it waits more than it runs.
    PROCESSOR(
        it ->
            it.getStalled()
                > Math.clamp(it.getBusy() - it.getStalled(), STALLED_USUAL_MAX, STALLED_MAX)),
    DISK(it -> it.getSyncMillis() > SYNC_MILLIS_MAX),
    NETWORK(it -> it.getResentShare() > RESENT_MAX);

    // Predicates of this enum hold no state.
    @SuppressWarnings("ImmutableEnumChecker")
    final Predicate<Condition> shows;

    Trouble(Predicate<Condition> shows) {
      this.shows = shows;
    }
  }

  private final Site site;
  private final Lane lane;
  private final Catalog catalog;
  private final Fitness fitness;
  private LaneSample sampled = new LaneSample(0, 0, 0);

  /** Of the groups that it led at the last look: their totals, and their requests a second. */
  private Map<Integer, Long> totals = Map.of();

  private long countedNanos;

  private final Map<Integer, Double> rates = new LinkedHashMap<>();

  /** A second, over the last few seconds in which all was well. */
  private double copedRequests;

  /** By follower, smoothed over the trials that followed each other closely. */
  private final Map<String, Float> stalledInTrials = new HashMap<>();

  private Deadline trialsForgotten;
  private float lastBusy;
  private int badLooks;
  private int tries;
  private Deadline nextTry;

  /** Set while the node stands aside for this lane's sake. */
  private @Nullable Deadline retest;

  public SlowLeader(Site site, Catalog catalog, Fitness fitness) {
    this.site = site;
    this.catalog = catalog;
    this.fitness = fitness;
    lane = site.lane();
    nextTry = lane.deadline(0);
    trialsForgotten = nextTry;
  }

  public void start() {
    lane.execute(
        () -> {
          sampled = LaneSample.of(lane);
          lane.onMultipleOf(QUIET_LOOK_MILLIS, this::look);
        });
  }

  /**
   * A lane that mostly sleeps gets a core whenever it wants one, even on a full machine. So it
   * keeps itself busy for a moment, behind its other tasks. Waits, on the site's lane.
   */
  public Condition measure() {
    float busy = lastBusy;
    LaneSample before = LaneSample.of(lane);
    for (Deadline end = lane.deadline(TRIAL_MILLIS); !end.passed(); ) {
      Fiber.stepBack();
    }
    LaneSample trial = LaneSample.of(lane).since(before);
    sampled = LaneSample.of(lane);
    return fitness.conditionOf(trial).toBuilder().setBusy(busy).build();
  }

  private void look() {
    LaneSample now = LaneSample.of(lane);
    LaneSample period = now.since(sampled);
    sampled = now;
    lastBusy = period.busy();
    double requests = countRequests();
    boolean atWork = requests >= AT_WORK_REQUESTS;
    if (atWork) {
      fitness.watchPackets();
    }
    Condition own = fitness.conditionOf(period);
    if (own.getBusy() < FULL
        && own.getStalled() < STALLED_USUAL_MAX
        && own.getResentShare() < RESENT_MAX / TIMES_BETTER) {
      copedRequests += NEWEST_WEIGHT * (requests - copedRequests);
    }
    if (Trouble.DISK.shows.test(own)) {
      site.rpc().pacer().noteStrain();
    }
    Trouble trouble =
        !rates.isEmpty() && (atWork || fitness.isClusterBusy()) ? judge(own, requests) : null;
    badLooks = Math.clamp(badLooks + (trouble == null ? -1 : 1), 0, BAD_LOOKS_UNLESS_FULL);
    tries = badLooks == 0 ? 0 : tries;
    boolean keepsUp = trouble == Trouble.PROCESSOR && own.getBusy() < FULL;
    if (trouble != null
        && badLooks >= (keepsUp ? BAD_LOOKS_UNLESS_FULL : BAD_LOOKS)
        && nextTry.passed()) {
      lane.start(() -> handOverAll(trouble, own)).onDone(unused -> lookAgain(true));
    } else if (retest != null && retest.passed()) {
      lane.start(this::testAgain).onDone(unused -> lookAgain(true));
    } else {
      lookAgain(atWork || badLooks > 0);
    }
  }

  /** Without work it would not notice that it is still slow, and would be given some again. */
  private void testAgain() {
    Condition own = measure();
    if (own.getStalled() > STALLED_MAX || Trouble.DISK.shows.test(own)) {
      fitness.stayAside();
    }
    retest = fitness.standsAside() ? lane.deadline(RETEST_MILLIS) : null;
  }

  private void lookAgain(boolean soon) {
    if (soon) {
      lane.schedule(LOOK_MILLIS, this::look);
    } else {
      lane.onMultipleOf(QUIET_LOOK_MILLIS, this::look);
    }
  }

  /** Returns how many a second it leads. The rates are smoothed, so a pause does not end work. */
  private double countRequests() {
    // Not the look's period, which leaves out the lane's trials.
    long elapsedNanos = Math.max(1, lane.nanos() - countedNanos);
    countedNanos = lane.nanos();
    Map<Integer, Long> before = totals;
    totals = new HashMap<>();
    List<Integer> led = site.led();
    rates.keySet().retainAll(led);
    double sum = 0;
    for (int group : led) {
      long total = site.requests(group);
      totals.put(group, total);
      double rate = (total - before.getOrDefault(group, total)) * 1e9 / elapsedNanos;
      sum += rates.merge(group, rate, (old, latest) -> old + (latest - old) / RATE_LOOKS);
    }
    return sum;
  }

  /** A lane that has not coped with such a load before is cold or overloaded, and not slowed. */
  private @Nullable Trouble judge(Condition own, double requests) {
    boolean hasCoped = requests >= AT_WORK_REQUESTS && requests < LOAD_NOISE * copedRequests;
    // Beside a full lane, the thread that syncs may itself be waiting for a core.
    boolean diskShows = own.getBusy() < FULL;
    for (Trouble trouble : Trouble.values()) {
      if (trouble.shows.test(own) && (hasCoped || (trouble == Trouble.DISK && diskShows))) {
        return trouble;
      }
    }
    return null;
  }

  private void handOverAll(Trouble trouble, Condition own) {
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, catalog.view())) {
      return;
    }
    Map<String, Double> successors = findSuccessors(trouble, own);
    double requests = Math.max(1, rates.values().stream().mapToDouble(rate -> rate).sum());
    List<Promise<Done>> handOvers = new ArrayList<>();
    for (int group :
        rates.keySet().stream().sorted(Comparator.comparing(rates::get).reversed()).toList()) {
      double share = rates.getOrDefault(group, 0.0) / requests;
      double cost = Math.max(COST_MIN, share * (own.getBusy() - own.getStalled()));
      followers(group).stream()
          .filter(each -> successors.getOrDefault(each.getNode(), 1.0) + cost < SUCCESSOR_BUSY_MAX)
          .min(Comparator.comparing(each -> successors.getOrDefault(each.getNode(), 1.0)))
          .ifPresent(
              successor -> {
                successors.merge(successor.getNode(), cost, Double::sum);
                fitness.standAside();
                retest = lane.deadline(RETEST_MILLIS);
                handOvers.add(lane.start(() -> site.handOver(group, successor)));
              });
    }
    if (!handOvers.isEmpty()) {
      // On a slow disk the line itself may take long, so it comes last.
      long done = handOvers.stream().filter(each -> each.settle() == null).count();
      LOG.info(
          "Handed over {} of {} groups, since this node is slow ({}): a lane was {}% busy and {}%"
              + " stalled, a sync took {} ms, and {}% of packets were sent again",
          done,
          rates.size(),
          trouble,
          Math.round(100 * own.getBusy()),
          Math.round(100 * own.getStalled()),
          own.getSyncMillis(),
          Math.round(100 * own.getResentShare()));
    }
    nextTry = lane.deadline(RETRY_MILLIS << Math.min(tries++, DOUBLINGS_MAX));
  }

  /** The nodes that would do better, and how busy their lanes are. */
  private Map<String, Double> findSuccessors(Trouble trouble, Condition own) {
    if (trialsForgotten.passed()) {
      stalledInTrials.clear();
    }
    trialsForgotten = lane.deadline(TRIALS_KEPT_MILLIS);
    Map<String, Promise<Condition>> answers = new LinkedHashMap<>();
    Deadline deadline = lane.deadline(ASK_MILLIS);
    for (int group : rates.keySet()) {
      for (Member follower : followers(group)) {
        answers.computeIfAbsent(
            follower.getNode(),
            node ->
                site.rpc()
                    .call(
                        node,
                        Exchange.CONTROL_SLOT,
                        Fitness.MEASURE,
                        UInt32Value.of(group),
                        deadline));
      }
    }
    Map<String, Double> successors = new HashMap<>();
    answers.forEach(
        (node, answer) -> {
          if (answer.settle() == null && isBetter(overTrials(node, answer.await()), own, trouble)) {
            successors.put(node, (double) answer.await().getBusy());
          }
        });
    return successors;
  }

  /** A follower that is as overloaded would pass one of many short trials by luck. */
  private Condition overTrials(String node, Condition newest) {
    float stalled =
        stalledInTrials.merge(
            node, newest.getStalled(), (old, latest) -> old + (latest - old) / TRIALS_SMOOTHED);
    return newest.toBuilder().setStalled(stalled).build();
  }

  private static boolean isBetter(Condition other, Condition own, Trouble trouble) {
    double stalledMax =
        trouble == Trouble.PROCESSOR
            ? Math.min(STALLED_MAX, own.getStalled() / own.getBusy() / TIMES_BETTER)
            : STALLED_MAX + own.getNoise();
    return other.getStalled() < stalledMax
        && (trouble != Trouble.PROCESSOR || other.getNoise() < own.getNoise() + NOISE_MARGIN)
        && !Trouble.NETWORK.shows.test(other)
        && other.getSyncMillis() <= Math.max(SYNC_MILLIS_MAX, own.getSyncMillis() / TIMES_FASTER)
        && (trouble != Trouble.DISK || other.getSyncMillis() * TIMES_FASTER < own.getSyncMillis());
  }

  private boolean isMarkedSlow(Member member) {
    return NodeRoster.row(catalog.view(), member.getNode()) instanceof NodeRow node
        && node.getSlow();
  }

  /**
   * Those that are caught up, and that the catalog lists. None if it no longer leads, or if the
   * shard is being divided: a new leader would have to begin the step again.
   */
  private List<Member> followers(int group) {
    Shard row = PlacedGroups.get(catalog.view(), group);
    if (row == null
        || !site.led().contains(group)
        || GroupChanges.isDivision(GroupChanges.of(catalog.view(), group))) {
      return List.of();
    }
    ReplicatedLog log = site.log(group);
    return row.getMembersList().stream()
        .filter(member -> !member.getNode().equals(site.rpc().self()))
        .filter(member -> !isMarkedSlow(member))
        .filter(member -> log.members().contains(member) && !log.lagging().contains(member))
        .toList();
  }
}
