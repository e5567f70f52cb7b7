package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Done.DONE;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;

/**
 * Sets the cluster's clock on this node, by a panel of up to five nodes. A running cluster keeps
 * its time and only drifts towards the panel's wall clocks, so that nodes with wrong clocks cannot
 * move it. In doubt it takes the lower reading. All figures are offsets from this node's own clock.
 */
final class TimeKeeper {
  private static final Method<Empty, ClockReading> READ =
      new Method<>("cluster.clock", Empty.parser(), ClockReading.parser());
  private static final int PANEL = 5;
  private static final long ANSWER_MILLIS = 500;
  private static final long START_MILLIS = 2000;
  private static final long UNSETTLED_PAUSE_MILLIS = 50;
  private static final long PAUSE_MILLIS = 2000;
  private static final long PAUSE_MILLIS_PER_NODE = 10;

  /** Half a percent of the pause: a node also takes over the steps of those that went before it. */
  private static final long DRIFT_MAX = 10 * Stamps.MILLISECOND;

  /** Wall clocks further ahead have jumped, and a drift towards them would age data too fast. */
  private static final long DRIFT_RANGE = 60 * Stamps.SECOND;

  private record Samples(List<Long> wall, List<Long> own, List<Long> agreed, List<Long> shown) {}

  private final Rpc rpc;
  private final Lane lane;
  private final ClusterClock clock;
  private final CatalogService catalog;
  private final NodeState state;
  private final Promise<Done> settled = new Promise<>();

  /** The cluster's time is known to be at least this far ahead. */
  private final long floor;

  TimeKeeper(NodeParts parts) {
    rpc = parts.rpc();
    lane = rpc.lane();
    clock = parts.clock();
    catalog = parts.catalog();
    state = new NodeState(parts.store());
    floor = state.time() - clock.own();
    if (state.time() != 0) {
      clock.setOffset(floor);
    }
    rpc.serve(READ, (slot, request) -> reading());
    catalog.watch(List.of(Ages.HEARTBEAT), () -> lane.execute(() -> adopt(clock.offset())));
  }

  private ClockReading reading() {
    long wall = clock.wall();
    return ClockReading.newBuilder()
        .setWall(wall < clock.own() + floor - Stamps.SECOND ? 0 : wall)
        .setShown(Math.max(0, wall))
        .setOwn(clock.own())
        .setCluster(settled.isDone() ? clock.now() : 0)
        .build();
  }

  /**
   * Waits until the clock is set, and opens the replicas. A node that has run before may start with
   * its last time.
   */
  void start(Runnable openReplicas) {
    boolean resumesAlone = state.time() != 0 && Roster.present(catalog.view()).size() == 1;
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
        && Roster.present(catalog.view()).size() == 1) {
      lane.sleep(UNSETTLED_PAUSE_MILLIS);
    }
  }

  private void keepTime() {
    for (int tries = 1; ; tries++) {
      List<String> nodes = Roster.present(catalog.view());
      consult(panel(nodes, tries > 1 && !settled.isDone()));
      if (settled.isDone()) {
        state.setTime(clock.now());
        lane.sleep(Math.max(PAUSE_MILLIS, nodes.size() * PAUSE_MILLIS_PER_NODE));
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
            : Groups.require(catalog.view(), CatalogMachine.GROUP).getMembersList().stream()
                .map(Member::getNode);
    return Stream.concat(first, others.stream()).distinct().limit(PANEL).toList();
  }

  private void consult(List<String> panel) {
    Samples samples =
        new Samples(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    List<Promise<Done>> calls =
        panel.stream().map(node -> lane.start(() -> sample(node, samples))).toList();
    long answers = calls.stream().filter(call -> call.settle() == null).count();
    List<Long> wall = samples.wall();
    if (samples.shown().size() > panel.size() / 2) {
      clock.setWallAheadOfOwn(lowerMedian(samples.shown()));
    }
    if (!samples.agreed().isEmpty()) {
      long offset = lowerMedian(samples.agreed());
      boolean whole = wall.size() == panel.size() && samples.own().size() == panel.size();
      set(whole ? drifted(offset, samples) : offset);
    } else if (!settled.isDone() && answers > panel.size() / 2) {
      set(wall.isEmpty() ? floor : Math.max(floor, lowerMedian(wall)));
    }
  }

  private void set(long offset) {
    if (clock.own() + offset - state.time() > DRIFT_RANGE) {
      // Stamps from after a leap may be logged before its first heartbeat.
      state.setTimeDurably(clock.own() + offset);
    }
    adopt(offset);
    clock.markAgreed();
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

  private void sample(String node, Samples samples) {
    long sent = clock.own();
    Deadline deadline = lane.deadline(ANSWER_MILLIS);
    ClockReading reading =
        rpc.call(node, Exchange.CONTROL_SLOT, READ, Empty.getDefaultInstance(), deadline).await();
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
    note.accept(samples.shown(), reading.getShown());
    note.accept(samples.own(), reading.getOwn());
    note.accept(samples.agreed(), reading.getCluster());
  }

  static long lowerMedian(List<Long> values) {
    return values.stream().sorted().toList().get((values.size() - 1) / 2);
  }
}
