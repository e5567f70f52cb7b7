package org.branchgraph.core.cluster.time;

import static org.branchgraph.core.runtime.Done.DONE;

import com.google.protobuf.Int64Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.cluster.ClockReading;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.NodeState;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;

/**
 * Sets the cluster's clock on this node, by a panel of up to five nodes. A running cluster keeps
 * its time and only drifts towards the panel's wall clocks, so that nodes with wrong clocks cannot
 * move it. In doubt it takes the lower reading. All figures are offsets from this node's own clock.
 *
 * <p>Whoever starts the clock, or makes it leap, begins a new {@linkplain ClusterClock#era era},
 * and the others follow the newest.
 */
public final class TimeKeeper {
  /** The request is the asker's {@link ClusterClock#recalled}. */
  private static final Method<Int64Value, ClockReading> READ =
      new Method<>("cluster.clock", Int64Value.parser(), ClockReading.parser());

  private static final long ANSWER_MILLIS = 500;
  private static final long START_MILLIS = 2000;
  private static final long UNSETTLED_PAUSE_MILLIS = 50;
  private static final long PAUSE_MILLIS = 2000;
  private static final long PAUSE_MILLIS_PER_NODE = 10;

  /** For a node off the panel, once it has not had to touch its clock for a while. */
  private static final long STEADY_PAUSE_MILLIS = 8000;

  /** Half a percent of the pause: a node also takes over the steps of those that went before it. */
  private static final long DRIFT_MAX = 10 * Stamps.MILLISECOND;

  /** Wall clocks further ahead have jumped, and a drift towards them would age data too fast. */
  private static final long DRIFT_RANGE = 60 * Stamps.SECOND;

  /** A longer step begins a new era. */
  private static final long STEP_MAX = Stamps.SECOND;

  private record Samples(
      List<Long> wall, List<Long> own, List<Long> shown, NavigableMap<Long, List<Long>> byEra) {}

  private final Rpc rpc;
  private final Lane lane;
  private final ClusterClock clock;
  private final CatalogService catalog;
  private final NodeState state;
  private final Promise<Done> settled = new Promise<>();

  /** The cluster's time is known to be at least this far ahead. */
  private final long floor;

  private long eraJoinedNanos;
  private long adjustedNanos;
  private Promise<Done> doubted = new Promise<>();

  public TimeKeeper(NodeParts parts) {
    rpc = parts.rpc();
    lane = rpc.lane();
    clock = parts.clock();
    catalog = parts.catalog();
    state = new NodeState(parts.store());
    floor = state.time() - clock.own();
    if (state.time() != 0) {
      clock.setOffset(floor);
    }
    clock.onDoubt(() -> lane.execute(() -> doubted.complete(DONE)));
    rpc.serve(READ, (slot, request) -> reading(request.getValue()));
    catalog.watch(List.of(Ages.HEARTBEAT), () -> lane.execute(() -> adopt(clock.offset())));
  }

  private ClockReading reading(long recalled) {
    if (clock.isAgreed()) {
      clock.recall(recalled);
    }
    long wall = clock.wall();
    return ClockReading.newBuilder()
        .setWall(wall < clock.own() + floor - Stamps.SECOND ? 0 : wall)
        .setShown(Math.max(0, wall))
        .setOwn(clock.own())
        .setCluster(settled.isDone() ? clock.now() : 0)
        .setEra(clock.era())
        .build();
  }

  /**
   * Waits until the clock is set, and opens the replicas. A node that has run before may start with
   * its last time.
   */
  public void start(Runnable openReplicas) {
    boolean resumesAlone = state.time() != 0 && NodeRoster.present(catalog.view()).size() == 1;
    if (resumesAlone) {
      openReplicas.run();
    }
    lane.start(
        () -> {
          if (resumesAlone) {
            awaitRoster();
          }
          keepTime();
        });
    if (state.time() == 0) {
      settled.await();
    } else {
      settled.endsBy(lane.deadline(START_MILLIS));
    }
    if (!resumesAlone) {
      openReplicas.run();
    }
  }

  /** A crash may have taken its copy of the catalog back to before the others joined. */
  private void awaitRoster() {
    Catalog access = catalog.on(lane);
    while (lane.spawn(() -> access.refresh(lane.deadline(ANSWER_MILLIS))).settle() != null
        && NodeRoster.present(catalog.view()).size() == 1) {
      lane.sleep(UNSETTLED_PAUSE_MILLIS);
    }
  }

  private void keepTime() {
    boolean unset = false;
    for (int tries = 1; ; tries++) {
      List<String> nodes = NodeRoster.present(catalog.view());
      List<String> panel = panel(nodes, unset);
      consult(panel, tries == 1);
      unset = !settled.isDone() || clock.mayHaveStood(clock.wallLead());
      if (!unset) {
        state.setTime(clock.now());
        // A young era is often followed by another, so it is checked often.
        long eraMillis = (lane.nanos() - eraJoinedNanos) / 1_000_000;
        long pause = Math.clamp(eraMillis / 4, UNSETTLED_PAUSE_MILLIS, PAUSE_MILLIS);
        if (!panel.contains(rpc.self())) {
          long steadyMillis = (lane.nanos() - Math.max(eraJoinedNanos, adjustedNanos)) / 1_000_000;
          pause = Math.clamp(steadyMillis / 4, pause, STEADY_PAUSE_MILLIS);
        }
        doubted = new Promise<>();
        doubted.endsBy(lane.deadline(Math.max(pause, nodes.size() * PAUSE_MILLIS_PER_NODE)));
      } else {
        lane.sleep(Math.min(ANSWER_MILLIS, tries * UNSETTLED_PAUSE_MILLIS));
      }
    }
  }

  /** The catalog's members and the first other nodes; if they fail, any will do. */
  private List<String> panel(List<String> nodes, boolean any) {
    List<String> others = new ArrayList<>(nodes);
    if (any) {
      Collections.shuffle(others, lane.random());
    }
    Stream<String> first =
        any
            ? Stream.of(rpc.self())
            : PlacedGroups.require(catalog.view(), CatalogMachine.GROUP).getMembersList().stream()
                .map(Member::getNode);
    return Stream.concat(first, others.stream()).distinct().limit(Clock.PANEL).toList();
  }

  private void consult(List<String> panel, boolean firstTry) {
    Samples samples =
        new Samples(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
    long wallLead = clock.wallLead();
    // A clock that may have stood still has no say, unless there is no other.
    boolean inDoubt = clock.mayHaveStood(wallLead) && panel.size() > 1;
    List<Promise<Done>> calls =
        panel.stream()
            .map(
                node ->
                    lane.start(() -> sample(node, samples, !(inDoubt && node.equals(rpc.self())))))
            .toList();
    long answers = calls.stream().filter(call -> call.settle() == null).count();
    List<Long> wall = samples.wall();
    // Of nodes that start together, one goes first, so that they do not each begin an era.
    boolean yields =
        firstTry
            && IntStream.range(0, panel.size())
                .anyMatch(
                    i -> calls.get(i).failure() == null && panel.get(i).compareTo(rpc.self()) < 0);
    if (samples.shown().size() > panel.size() / 2) {
      clock.setWallAheadOfOwn(lowerMedian(samples.shown()));
    }
    if (!samples.byEra().isEmpty()) {
      follow(panel, samples);
      clock.checked(wallLead);
    } else if (!settled.isDone() && answers > panel.size() / 2 && !yields) {
      beginEra(wall.isEmpty() ? floor : Math.max(floor, lowerMedian(wall)), 0);
      clock.checked(wallLead);
    }
  }

  private void follow(List<String> panel, Samples samples) {
    long era = samples.byEra().lastKey();
    long offset = lowerMedian(samples.byEra().lastEntry().getValue());
    boolean whole = samples.wall().size() == panel.size() && samples.own().size() == panel.size();
    long drifted = whole ? drifted(offset, samples) : offset;
    long leap = Math.max(drifted, clock.recalled() - clock.own());
    if (leap - offset <= STEP_MAX) {
      set(drifted, era);
    } else if (panel.contains(rpc.self())) {
      beginEra(leap, era);
    } else {
      set(offset, era);
    }
  }

  /** The random part keeps apart two starts from the same stored time. */
  private void beginEra(long offset, long former) {
    set(offset, Math.max(clock.own() + offset, former) + lane.random().nextLong(1, Stamps.SECOND));
  }

  private void set(long offset, long era) {
    if (clock.own() + offset - state.time() > DRIFT_RANGE) {
      // Stamps from after a leap may be logged before its first heartbeat.
      state.setTimeDurably(clock.own() + offset);
    }
    if (Math.abs(offset - clock.offset()) > Stamps.MILLISECOND) {
      adjustedNanos = lane.nanos();
    }
    long former = clock.now();
    adopt(offset);
    if (era != clock.era() && clock.isAgreed()) {
      // If this was a step back, its reads in the former era may have taken shards that far.
      clock.recall(former);
    }
    if (era != clock.era()) {
      clock.setEra(era);
      eraJoinedNanos = lane.nanos();
    }
    settled.complete(DONE);
  }

  /** A crash can lose the time that this node stored, but not the catalog's heartbeat. */
  private void adopt(long offset) {
    long heartbeat = Ages.lastHeartbeat(catalog.view());
    clock.setOffset(heartbeat == 0 ? offset : Math.max(offset, heartbeat - clock.own()));
  }

  /** Leaps only forward, and only as far as every clock agrees, both now and at its start. */
  private static long drifted(long offset, Samples samples) {
    long behind = lowerMedian(samples.wall()) - offset;
    long drift = behind > DRIFT_RANGE ? 0 : Math.clamp(behind, -DRIFT_MAX, DRIFT_MAX);
    long leap = Math.min(Collections.min(samples.wall()), Collections.min(samples.own()));
    return Math.max(offset + drift, leap);
  }

  private void sample(String node, Samples samples, boolean hasSay) {
    long sent = clock.own();
    Deadline deadline = lane.deadline(ANSWER_MILLIS);
    Int64Value recalled = Int64Value.of(clock.recalled());
    ClockReading reading = rpc.call(node, Exchange.CONTROL_SLOT, READ, recalled, deadline).await();
    long received = clock.own();
    // It was read at some time during the call: take the one that asks for the least change.
    long present = settled.isDone() ? clock.offset() : 0;
    ObjLongConsumer<List<Long>> note =
        (offsets, time) -> {
          if (time != 0) {
            offsets.add(Math.clamp(present, time - received, time - sent));
          }
        };
    note.accept(samples.wall(), reading.getWall());
    if (reading.getShown() != 0) {
      long known = settled.isDone() ? present + clock.wallOffset() : 0;
      samples
          .shown()
          .add(Math.clamp(known, reading.getShown() - received, reading.getShown() - sent));
    }
    note.accept(samples.own(), reading.getOwn());
    if (reading.getEra() != 0 && hasSay) {
      note.accept(
          samples.byEra().computeIfAbsent(reading.getEra(), unused -> new ArrayList<>()),
          reading.getCluster());
    }
  }

  public static long lowerMedian(List<Long> values) {
    return values.stream().sorted().toList().get((values.size() - 1) / 2);
  }
}
