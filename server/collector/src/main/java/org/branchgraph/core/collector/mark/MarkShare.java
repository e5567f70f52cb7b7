package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.MarkCalls.TIMEOUT_MILLIS;
import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;

/**
 * One worker's part in one mark: it loads its share from the shards, finds its shortcuts, and then
 * traces it. One that takes over from a lost worker also fetches what the others have reached of
 * it.
 */
final class MarkShare {
  private static final int THREADS = 8;
  private static final long POLL_MILLIS = 200;

  /** Work on so few fingerprints is not worth a thread's wake. */
  private static final int STEPS_ON_LANE = 2000;

  private static final int STEPS_OFFLOADED = 250_000;

  /** A path of a billion links takes about 50. */
  private static final int CLIMBS_MAX = 64;

  /** The coordinator replaces a dead worker far sooner, so this is for one that only it reaches. */
  private static final long SILENCE_MILLIS_MAX = 45_000;

  /** What only one thread at a time may use. */
  private record Parts(MarkGraph graph, SkipLinks shortcuts, Trace trace) {}

  private final Rpc rpc;
  private final Router router;
  private final Lane lane;
  private final MarkAge age;

  /**
   * How many of the cluster's nodes there are for each worker. One that is alone needs no haste.
   */
  private final int standsFor;

  private final int index;
  private final int firstRevision;
  private final boolean shared;
  private final long bytesMax;
  private final Account memory;
  private final WorkerState.Builder state = WorkerState.newBuilder();
  private final Promise<Done> loaded = new Promise<>();
  private final Promise<Parts> parts;
  private final Gate turns = Gate.oneAtATime();
  private final List<Sightings> inbox = new ArrayList<>();
  private final SightingsOutbox outbox;
  private int inboxCount;

  /** Something has arrived or been delivered. */
  private Promise<Done> news = new Promise<>();

  private MarkPlan plan;
  private Promise<Done> working;
  private int stage;
  private boolean reachedMore;
  private boolean ended;

  MarkShare(
      Rpc rpc, Router router, HeapBudget heap, MarkPlan plan, CatalogView catalog, long bytesMax) {
    this.rpc = rpc;
    this.router = router;
    this.lane = rpc.lane();
    this.plan = plan;
    this.bytesMax = bytesMax;
    memory = heap.open();
    outbox =
        new SightingsOutbox(
            lane, (worker, batch) -> send(MarkCalls.REACH, worker, batch), this::wake);
    index = plan.getWorkersList().indexOf(rpc.self());
    firstRevision = plan.getRevision();
    age = firstRevision == 0 ? MarkAge.fromNow(lane) : MarkAge.utmost(lane);
    int workers = plan.getWorkersCount();
    shared = workers > 1;
    standsFor = shared ? catalog.rows(CatalogTable.NODES, "").size() / workers : 0;
    parts =
        lane.offload(
            () -> {
              MarkGraph graph = new MarkGraph(Lineage.of(catalog, plan));
              return new Parts(
                  graph, new SkipLinks(graph, workers), new Trace(graph, index, workers));
            });
    working = lane.start(() -> work(catalog));
  }

  MarkPlan plan() {
    return plan;
  }

  int firstRevision() {
    return firstRevision;
  }

  /**
   * Takes on a later list of workers, or returns false if the share has to be loaded again. In a
   * revision that it has missed, another node may have got its sightings.
   */
  boolean follow(MarkPlan revised) {
    if (revised.getRevision() <= plan.getRevision()) {
      return true;
    } else if (revised.getRevision() > plan.getRevision() + 1
        || !revised.getWorkers(index).equals(rpc.self())
        || working.failure() != null) {
      return false;
    }
    plan = revised;
    return true;
  }

  void end() {
    ended = true;
    memory.close();
  }

  /** Waits a moment for the worker to fall idle. */
  WorkerState poll() {
    working.endsBy(lane.deadline(POLL_MILLIS));
    Failure failure = working.failure();
    if (failure != null && !state.getOverflowed()) {
      state.setProblem(failure.getMessage());
    }
    return state.setIdle(working.isDone()).build();
  }

  /** The sender does not wait for the trace, unless too much has gathered. */
  Empty reach(Sightings sightings) {
    loaded.await(lane.deadline(TIMEOUT_MILLIS / 2), "another worker's scan");
    requireRunning();
    if (inboxCount > STEPS_OFFLOADED) {
      inTurn(true, mine -> mine.trace.reach(sightings));
    } else {
      inbox.add(sightings);
      inboxCount += sightings.getEntitiesCount();
    }
    state.setDeliveries(state.getDeliveries() + 1);
    reachedMore = true;
    wake();
    if (working.isDone() && working.failure() == null) {
      working = lane.start(this::trace);
    }
    return Empty.getDefaultInstance();
  }

  private void wake() {
    news.complete(Done.DONE);
  }

  Sightings ancestorsOf(Sightings asked) {
    return whenLoaded(isMany(asked), mine -> mine.shortcuts.ancestorsOf(asked));
  }

  /** Those that come once the trace has begun, as from a replacement, are done without. */
  Empty addShortcuts(Sightings links) {
    return whenLoaded(
        isMany(links),
        mine -> {
          if (mine.trace.stage() == TraceStage.SHORTCUTS) {
            mine.shortcuts.addLinks(links);
          }
          return Empty.getDefaultInstance();
        });
  }

  SightingsPage sightingsIn(int owner, int from) {
    return whenLoaded(true, mine -> mine.trace.sightingsIn(owner, from));
  }

  SuspectsPage suspects(int from) {
    return inTurn(true, mine -> mine.trace.suspects(from));
  }

  Sightings unmarkedOf(Sightings asked) {
    return inTurn(isMany(asked), mine -> mine.trace.unmarkedOf(asked));
  }

  private static boolean isMany(Sightings sightings) {
    return sightings.getEntitiesCount() > STEPS_ON_LANE;
  }

  private <T> T whenLoaded(boolean slow, Function<Parts, T> work) {
    loaded.await(lane.deadline(TIMEOUT_MILLIS / 2), "another worker's scan");
    return inTurn(slow, work);
  }

  /** Gives the work sole use of the parts, on another thread if it is slow. */
  private <T> T inTurn(boolean slow, Function<Parts, T> work) {
    return turns.pass(
        () -> {
          requireRunning();
          Parts mine = parts.await();
          return slow
              ? rpc.pacer().run(lane, coresMin(), () -> work.apply(mine))
              : work.apply(mine);
        });
  }

  private double coresMin() {
    return Math.max(age.coresMin(), Pacer.coresMinFor(standsFor));
  }

  private void requireRunning() {
    if (ended || state.getOverflowed()) {
      throw EXPIRED.because("the mark was given up");
    }
  }

  private void work(CatalogView catalog) {
    ScanRequest.Builder slice =
        ScanRequest.newBuilder().setPlan(plan).setSlice(index).setSlices(plan.getWorkersCount());
    new SliceLoader(router, slice, this::add).load(catalog);
    List<IntList> doubles = inTurn(false, mine -> index(mine.graph.homes));
    inTurn(true, mine -> mine.graph.join(doubles));
    state.setLoaded(true);
    loaded.complete(Done.DONE);
    if (shared && !plan.getTracing()) {
      findShortcuts();
    }
    if (firstRevision > 0) {
      List<Integer> others =
          IntStream.range(0, plan.getWorkersCount()).filter(each -> each != index).boxed().toList();
      Parallel.forEach(lane, others, MarkCalls.AT_ONCE, this::catchUpWith);
    }
    trace();
  }

  private void add(ScanPage page) {
    requireRunning();
    for (LayerSummary scan : page.getLayersList()) {
      state.setEntities(state.getEntities() + scan.getEntitiesCount() + scan.getWrittenCount());
      state.setLinks(state.getLinks() + scan.getTargetsCount());
    }
    long bytes =
        inTurn(
            page.getSerializedSize() > Long.BYTES * STEPS_ON_LANE,
            mine -> page.getLayersList().stream().mapToLong(scan -> add(mine, scan)).sum());
    state.setBytes(state.getBytes() + bytes).setOverflowed(state.getBytes() > bytesMax);
    requireRunning();
    memory.claim(state.getBytes(), lane);
  }

  /** Returns the memory that it takes. */
  private long add(Parts mine, LayerSummary scan) {
    int firstVertex = mine.graph.add(scan);
    if (shared) {
      mine.shortcuts.add(firstVertex, scan);
    }
    return MarkGraph.bytesFor(scan) + (shared ? SkipLinks.bytesFor(scan) : 0);
  }

  private List<IntList> index(Homes homes) {
    List<Integer> all = IntStream.range(0, Homes.PARTS).boxed().toList();
    return Parallel.map(
        lane, all, THREADS, part -> rpc.pacer().run(lane, coresMin(), () -> homes.index(part)));
  }

  private void findShortcuts() {
    SkipLinks shortcuts = parts.await().shortcuts;
    for (int round = 0; round < CLIMBS_MAX; round++) {
      for (PrimitiveIterator.OfInt left = shortcuts.climbing(); left.hasNext(); ) {
        climb(left);
      }
    }
    for (PrimitiveIterator.OfInt ends = shortcuts.worthALink(); ends.hasNext(); ) {
      var links = inTurn(true, mine -> shortcuts.toAncestors(ends, STEPS_OFFLOADED, true));
      sendAll(MarkCalls.SHORTCUTS, Maps.transformValues(links, SkipLinks.Batch::sightings));
    }
  }

  private void climb(PrimitiveIterator.OfInt vertices) {
    var asked = inTurn(true, mine -> mine.shortcuts.toAncestors(vertices, STEPS_OFFLOADED, false));
    Iterator<Sightings> answers =
        sendAll(MarkCalls.ANCESTORS, Maps.transformValues(asked, SkipLinks.Batch::sightings))
            .iterator();
    inTurn(
        true,
        mine -> {
          asked.values().forEach(batch -> mine.shortcuts.climb(batch, answers.next()));
          return Done.DONE;
        });
  }

  private void catchUpWith(int other) {
    SightingsPage page = SightingsPage.newBuilder().setResume(0).build();
    while (page.hasResume()) {
      CatchUpRequest request =
          CatchUpRequest.newBuilder()
              .setMark(new MarkWorkers(rpc, plan).share(other))
              .setWorker(index)
              .setFrom(page.getResume())
              .build();
      page = deliver(other, MarkCalls.CATCH_UP, request);
      reach(page.getSightings());
    }
  }

  /**
   * Ends only when there is nothing to trace and everything sent has been taken in. What arrives
   * while it waits is traced in one go, which keeps the batches large.
   */
  private void trace() {
    while (true) {
      reachedMore = false;
      long pending = inTurn(false, mine -> noteProgress(mine.trace));
      outbox.requireNothingLost();
      boolean hasWork = pending > 0 || reachedMore || !inbox.isEmpty();
      if (hasWork && !outbox.isFull()) {
        step(pending);
      } else if (outbox.isEmpty()) {
        return;
      } else {
        news = new Promise<>();
        news.await();
      }
    }
  }

  private void step(long pending) {
    List<Sightings> arrived = List.copyOf(inbox);
    boolean slow = !shared || pending > STEPS_ON_LANE / 4 || inboxCount > STEPS_ON_LANE;
    inbox.clear();
    inboxCount = 0;
    for (Sightings each : arrived) {
      slow |= each.getStageValue() > stage;
      stage = Math.max(stage, each.getStageValue());
    }
    int steps = slow ? STEPS_OFFLOADED : STEPS_ON_LANE;
    inTurn(
            slow,
            mine -> {
              arrived.forEach(mine.trace::reach);
              return mine.trace.follow(steps);
            })
        .forEach(outbox::add);
  }

  /** Returns what is {@linkplain Trace#pending pending}. */
  private long noteProgress(Trace trace) {
    state.setKeptByForks(trace.isKeptByForks()).setKeptByYouth(trace.isKeptByYouth());
    return trace.pending();
  }

  /** Returns the answers in the order of the batches. */
  private <R extends MessageLite> List<R> sendAll(
      Method<Sightings, R> method, Map<Integer, Sightings.Builder> batches) {
    List<Promise<R>> answers = new ArrayList<>();
    batches.forEach((worker, batch) -> answers.add(lane.spawn(() -> send(method, worker, batch))));
    return Promise.awaitAll(answers);
  }

  private <R extends MessageLite> R send(
      Method<Sightings, R> method, int worker, Sightings.Builder batch) {
    batch.getMarkBuilder().setId(plan.getId()).setWorker(worker);
    return deliver(worker, method, batch.build());
  }

  /** Tries until the worker answers, or the node that has replaced it. */
  private <Q extends MessageLite, R extends MessageLite> R deliver(
      int worker, Method<Q, R> method, Q request) {
    Deadline silence = lane.deadline(SILENCE_MILLIS_MAX);
    while (true) {
      requireRunning();
      String node = plan.getWorkers(worker);
      Promise<R> reply =
          rpc.call(node, CONTROL_SLOT, method, request, lane.deadline(TIMEOUT_MILLIS));
      while (!reply.isDone() && node.equals(plan.getWorkers(worker))) {
        reply.endsBy(lane.deadline(POLL_MILLIS));
      }
      Failure failure = reply.failure();
      if (reply.isDone() && failure == null) {
        return reply.await();
      } else if (failure == null || failure.kind() != NO_REPLY) {
        silence = lane.deadline(SILENCE_MILLIS_MAX);
      } else if (silence.passed()) {
        throw failure;
      }
      lane.sleep(POLL_MILLIS);
    }
  }
}
