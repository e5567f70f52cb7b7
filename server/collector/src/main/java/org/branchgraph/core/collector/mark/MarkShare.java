package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.MarkCalls.TIMEOUT_MILLIS;
import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.collector.scan.Pace;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Gateway;

/** One worker's part in one mark: it loads its share from the shards, then traces it. */
final class MarkShare {
  private static final int SCANS_MIN = 36;
  private static final int SCANS_AT_ONCE = 12;
  private static final int VERTICES_PER_RESOLVE = 50_000;
  private static final int THREADS = 8;
  private static final long POLL_MILLIS = 200;

  /** A deep, narrow graph crosses workers in tiny batches, which are not worth a thread's wake. */
  private static final int STEPS_ON_LANE = 1000;

  private static final int STEPS_OFFLOADED = 250_000;

  private final Gateway gateway;
  private final Lane lane;
  private final Pace pace;
  private final MarkPlan plan;
  private final int index;
  private final long bytesMax;
  private final Account memory;
  private final CatalogView catalog;
  private final WorkerState.Builder state = WorkerState.newBuilder();
  private final Deque<Promise<Done>> sends = new ArrayDeque<>();
  private final Promise<Done> loaded = new Promise<>();
  private final Promise<MarkGraph> graph;
  private final Gate turns = Gate.oneAtATime();
  private Promise<Done> tracing;
  private TraceStage stage = TraceStage.TRUNKS;
  private boolean reachedMore;
  private boolean ended;

  MarkShare(Gateway gateway, Pace pace, MarkPlan plan, CatalogView catalog, long bytesMax) {
    this.pace = pace;
    this.gateway = gateway;
    this.lane = gateway.lane();
    this.plan = plan;
    this.bytesMax = bytesMax;
    memory = gateway.heap().open();
    index = plan.getWorkersList().indexOf(gateway.rpc().self());
    this.catalog = catalog;
    graph =
        lane.offload(
            () ->
                new MarkGraph(Lineage.of(catalog, plan.getAlone()), index, plan.getWorkersCount()));
    tracing = lane.start(this::loadAndTrace);
  }

  long id() {
    return plan.getId();
  }

  void end() {
    ended = true;
    memory.close();
  }

  /** Waits a moment for the worker to fall idle. Throws whatever stopped it. */
  WorkerState poll() {
    Promise<Done> waited = new Promise<>();
    lane.schedule(POLL_MILLIS, () -> waited.complete(Done.DONE));
    tracing.onDone(unused -> waited.complete(Done.DONE));
    waited.await();
    Failure failure = tracing.failure();
    if (failure != null && !state.getOverflowed()) {
      throw failure;
    }
    return state.setIdle(tracing.isDone()).build();
  }

  void reach(Sightings sightings) {
    loaded.await(lane.deadline(TIMEOUT_MILLIS / 2), "another worker's scan");
    withGraph(
        sightings.getEntitiesCount() > STEPS_ON_LANE || sightings.getStage() != stage,
        graph -> {
          graph.reach(sightings);
          return Done.DONE;
        });
    stage = sightings.getStage();
    state.setDeliveries(state.getDeliveries() + 1);
    reachedMore = true;
    if (tracing.isDone() && tracing.failure() == null) {
      tracing = lane.start(this::trace);
    }
  }

  /** Gives the work sole use of the graph, on another thread if it is slow. */
  <T> T withGraph(boolean slow, Function<MarkGraph, T> work) {
    return turns.pass(
        () -> {
          requireRunning();
          MarkGraph mine = graph.await();
          return slow ? pace.run(lane, () -> work.apply(mine)) : work.apply(mine);
        });
  }

  private void requireRunning() {
    if (ended || state.getOverflowed()) {
      throw EXPIRED.because("the mark was given up");
    }
  }

  private void loadAndTrace() {
    for (List<ScanRequest> left = catalog.shards().stream().map(this::request).toList();
        !left.isEmpty(); ) {
      left = load(left);
    }
    List<IntList> doubles = withGraph(false, this::index);
    withGraph(true, graph -> graph.join(doubles));
    withGraph(false, this::resolve);
    state.setLoaded(true);
    loaded.complete(Done.DONE);
    trace();
  }

  private List<IntList> index(MarkGraph graph) {
    List<Integer> parts = IntStream.range(0, MarkGraph.INDEX_PARTS).boxed().toList();
    return Parallel.map(lane, parts, THREADS, part -> pace.run(lane, () -> graph.index(part)));
  }

  private List<Done> resolve(MarkGraph graph) {
    int count = graph.vertexCount();
    return Parallel.map(
        lane,
        IntStream.iterate(0, at -> at < count, at -> at + VERTICES_PER_RESOLVE).boxed().toList(),
        THREADS,
        from ->
            pace.run(
                lane, () -> graph.resolve(from, Math.min(count, from + VERTICES_PER_RESOLVE))));
  }

  private ScanRequest request(Shard shard) {
    ScanRequest.Builder request =
        ScanRequest.newBuilder()
            .setPlan(plan.toBuilder().clearWorkers())
            .setTo(shard.getTo())
            .setSlice(index)
            .setSlices(plan.getWorkersCount());
    return ScanRanges.from(request.build(), shard.getFrom());
  }

  /** Returns what it left of the large layers that it met among small ones, to be cut in turn. */
  private List<ScanRequest> load(List<ScanRequest> ranges) {
    List<ScanRequest> scans = new ArrayList<>();
    int parts = Math.ceilDiv(SCANS_MIN, ranges.size());
    ranges.forEach(range -> scans.addAll(ScanRanges.cut(range, parts)));
    // So that the scans under way at one time fall on different nodes.
    Collections.shuffle(scans, lane.random());
    List<ScanRequest> large = new ArrayList<>();
    Parallel.forEach(lane, scans, SCANS_AT_ONCE, scan -> load(scan, large));
    return large;
  }

  /** Goes by position, so that it follows a shard that splits or moves meanwhile. */
  private void load(ScanRequest first, List<ScanRequest> large) {
    for (ScanRequest request = first; ScanRanges.start(request) < request.getTo(); ) {
      int layer = ScanRanges.firstLayer(request);
      ScanPage page = scan(request);
      add(page);
      request = request.toBuilder().setFrom(page.getResume()).build();
      long nextLayer = Keys.firstPosition(layer + 1);
      if (ScanRanges.firstLayer(request) == layer && !ScanRanges.isWithinLayer(first)) {
        large.add(request.toBuilder().setTo(Math.min(nextLayer, first.getTo())).build());
        request = ScanRanges.from(request, nextLayer);
      }
    }
  }

  private ScanPage scan(ScanRequest request) {
    Deadline deadline = lane.deadline(TIMEOUT_MILLIS);
    Router router = gateway.router();
    return router.routed(
        deadline,
        map ->
            router.slowLeaderCall(
                map.shardAt(ScanRanges.start(request)).getId(), MarkCalls.SCAN, request, deadline));
  }

  private void add(ScanPage page) {
    for (LayerSummary scan : page.getLayersList()) {
      state.setEntities(state.getEntities() + scan.getEntitiesCount());
      state.setLinks(state.getLinks() + scan.getTargetsCount());
    }
    long bytes =
        withGraph(
            page.getLayersCount() > 0,
            graph -> {
              page.getLayersList().forEach(graph::add);
              return graph.bytes();
            });
    state.setBytes(bytes).setOverflowed(bytes > bytesMax);
    requireRunning();
    memory.claim(bytes, lane);
  }

  /** Ends only when there is nothing to trace and everything sent has been taken in. */
  private void trace() {
    boolean slow = false;
    while (true) {
      reachedMore = false;
      int steps = slow ? STEPS_OFFLOADED : STEPS_ON_LANE;
      withGraph(slow, graph -> graph.trace(steps)).forEach(this::send);
      slow = !withGraph(false, this::noteProgress);
      while (!slow && !reachedMore && !sends.isEmpty()) {
        sends.remove().await();
      }
      if (!slow && !reachedMore) {
        return;
      }
    }
  }

  /** Returns whether the graph is traced. */
  private boolean noteProgress(MarkGraph graph) {
    state.setKeptByForks(graph.isKeptByForks()).setKeptByYouth(graph.isKeptByYouth());
    return graph.isTraced();
  }

  private void send(int worker, Sightings.Builder sightings) {
    Sightings batch = sightings.setMark(id()).build();
    // Two batches to a worker keep it busy; more would only take memory.
    while (sends.size() >= 2 * plan.getWorkersCount()) {
      sends.remove().await();
    }
    sends.add(lane.start(() -> deliver(plan.getWorkers(worker), batch)));
  }

  /** A worker that is gone fails the coordinator's poll, which ends the mark and these tries. */
  private void deliver(String worker, Sightings batch) {
    while (true) {
      requireRunning();
      Deadline deadline = lane.deadline(TIMEOUT_MILLIS);
      if (gateway.rpc().call(worker, CONTROL_SLOT, MarkCalls.REACH, batch, deadline).settle()
          == null) {
        return;
      }
      lane.sleep(POLL_MILLIS);
    }
  }
}
