package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.MarkCalls.TIMEOUT_MILLIS;
import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.scan.StepTimes.Step;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Gateway;
import org.jspecify.annotations.Nullable;

/** The coordinator's handle on one mark. The workers keep it, for questions, until it is closed. */
public final class Mark implements AutoCloseable {
  /** So many are held at a time. */
  private static final int SUSPECTS_MAX = 4_000_000;

  /** A commit is in its leader's store well within this time of its stamp. */
  private static final long LATENESS = Stamps.SECOND;

  private final Gateway gateway;
  private final CatalogView catalog;
  private final MarkPlan plan;
  private WorkerState state = WorkerState.getDefaultInstance();
  private boolean anySuspects;
  private int listedWorkers;
  private int listedVertices;
  private boolean closed;

  /**
   * @param old versions above this stamp are young, and make their entities roots
   * @param alone the one branch to mark as if there were no others, or 0 for all
   */
  public Mark(Gateway gateway, List<String> workers, long old, int alone, boolean dryRun) {
    this.gateway = gateway;
    catalog = gateway.catalog().view();
    plan =
        MarkPlan.newBuilder()
            .setId(gateway.lane().random().nextLong())
            .addAllWorkers(workers)
            .setOld(old)
            .setRecent(Math.max(old, gateway.clock().now() - LATENESS))
            .setCatalogVersion(catalog.version())
            .setAlone(alone)
            .setDryRun(dryRun)
            .build();
  }

  /** A copy that lacks a new fork would not know what that fork keeps. */
  static CatalogView catalogFor(MarkPlan plan, Gateway gateway) {
    CatalogView copy = gateway.catalog().view();
    return copy.version() >= plan.getCatalogVersion()
        ? copy
        : gateway.catalog().refresh(gateway.lane().deadline(TIMEOUT_MILLIS));
  }

  /** Marks, and returns the workers' states summed up; the mark is of no use if they overflowed. */
  public WorkerState run(StepTimes times, Consumer<WorkerState> progress) {
    times.run(Step.SCAN, () -> load(progress));
    times.run(Step.TRACE, () -> trace(progress));
    keepAlive();
    return state;
  }

  private void load(Consumer<WorkerState> progress) {
    askAll(MarkCalls.BEGIN, plan);
    do {
      poll(progress);
    } while (!state.getOverflowed() && !state.getLoaded());
  }

  private void trace(Consumer<WorkerState> progress) {
    awaitStage(progress);
    for (TraceStage stage : List.of(TraceStage.FORKS, TraceStage.YOUTH)) {
      if (!state.getOverflowed()) {
        askAll(
            MarkCalls.REACH, Sightings.newBuilder().setMark(plan.getId()).setStage(stage).build());
        awaitStage(progress);
      }
    }
  }

  private void poll(Consumer<WorkerState> progress) {
    state = askAll(MarkCalls.POLL, id()).stream().reduce(Mark::sum).orElseThrow();
    progress.accept(state);
  }

  /**
   * A stage is over when two polls in a row find every worker idle and nothing delivered between
   * them: a worker is not idle while it has a batch on the way.
   */
  private void awaitStage(Consumer<WorkerState> progress) {
    WorkerState before;
    do {
      before = state;
      poll(progress);
    } while (!state.getOverflowed() && !(state.getIdle() && state.equals(before)));
  }

  /** Null unless the mark met no unreachable entity, old or young. Ask after the last suspects. */
  public @Nullable AllClear allClear() {
    return anySuspects || state.getKeptByYouth()
        ? null
        : new AllClear(catalog, plan.getRecent(), state.getKeptByForks());
  }

  private static WorkerState sum(WorkerState one, WorkerState other) {
    return WorkerState.newBuilder()
        .setLoaded(one.getLoaded() && other.getLoaded())
        .setIdle(one.getIdle() && other.getIdle())
        .setOverflowed(one.getOverflowed() || other.getOverflowed())
        .setKeptByForks(one.getKeptByForks() || other.getKeptByForks())
        .setKeptByYouth(one.getKeptByYouth() || other.getKeptByYouth())
        .setDeliveries(one.getDeliveries() + other.getDeliveries())
        .setEntities(one.getEntities() + other.getEntities())
        .setLinks(one.getLinks() + other.getLinks())
        .setBytes(one.getBytes() + other.getBytes())
        .build();
  }

  private void keepAlive() {
    gateway
        .lane()
        .schedule(
            MarkWorker.ABANDONED_MILLIS / 4,
            () -> {
              if (!closed) {
                callAll(MarkCalls.POLL, id());
                keepAlive();
              }
            });
  }

  /** The next lot of suspects, by branch; none once all have been taken. */
  public Collection<Suspects> nextSuspects() {
    SortedMap<Integer, Suspects> byLayer = new TreeMap<>();
    for (int count = 0; count < SUSPECTS_MAX && listedWorkers < plan.getWorkersCount(); ) {
      SuspectsRequest request =
          SuspectsRequest.newBuilder().setMark(plan.getId()).setFrom(listedVertices).build();
      SuspectsPage page = call(plan.getWorkers(listedWorkers), MarkCalls.SUSPECTS, request).await();
      count += file(page.getUnmarked(), byLayer, Suspects::unmarked);
      count += file(page.getFlagged(), byLayer, Suspects::flagged);
      listedVertices = page.getResume();
      listedWorkers += page.hasResume() ? 0 : 1;
    }
    anySuspects |= !byLayer.isEmpty();
    return byLayer.values();
  }

  private static int file(
      Sightings sightings, Map<Integer, Suspects> byLayer, Function<Suspects, LongList> list) {
    for (int i = 0; i < sightings.getEntitiesCount(); i++) {
      list.apply(byLayer.computeIfAbsent(sightings.getLayers(i), Suspects::new))
          .add(sightings.getEntities(i));
    }
    return sightings.getEntitiesCount();
  }

  /** Those of the ids whose entities, as that layer knows them, nothing reaches. */
  public List<String> unmarked(int layer, Collection<String> ids) {
    SortedMap<Integer, Sightings.Builder> questions = new TreeMap<>();
    for (String id : ids) {
      long entity = Fingerprints.of(id);
      questions
          .computeIfAbsent(
              Fingerprints.worker(entity, plan.getWorkersCount()),
              unused -> Sightings.newBuilder().setMark(plan.getId()))
          .addLayers(layer)
          .addEntities(entity);
    }
    List<Promise<Sightings>> answers = new ArrayList<>();
    questions.forEach(
        (worker, asked) ->
            answers.add(call(plan.getWorkers(worker), MarkCalls.UNMARKED, asked.build())));
    LongSet unmarked = new LongOpenHashSet();
    Promise.awaitAll(answers).forEach(answer -> unmarked.addAll(answer.getEntitiesList()));
    return ids.stream().filter(id -> unmarked.contains(Fingerprints.of(id))).toList();
  }

  /** The ids behind fingerprints of entities that the layer has records for. */
  public List<String> names(int layer, List<Long> entities) {
    Deadline deadline = gateway.lane().deadline(TIMEOUT_MILLIS);
    Router router = gateway.router();
    return router.routed(
        deadline,
        map -> {
          SortedMap<Integer, NamesRequest.Builder> byShard = new TreeMap<>();
          for (long entity : entities) {
            int shard = map.shardAt(Fingerprints.position(layer, entity)).getId();
            byShard.computeIfAbsent(shard, unused -> NamesRequest.newBuilder()).addEntities(entity);
          }
          List<String> ids = new ArrayList<>();
          byShard.forEach(
              (shard, request) -> {
                NamesRequest asked = request.setLayer(layer).build();
                ids.addAll(
                    router.slowLeaderCall(shard, MarkCalls.NAMES, asked, deadline).getIdsList());
              });
          return ids;
        });
  }

  @Override
  public void close() {
    closed = true;
    callAll(MarkCalls.END, id());
  }

  private MarkId id() {
    return MarkId.newBuilder().setId(plan.getId()).build();
  }

  private <Q extends MessageLite, R extends MessageLite> List<R> askAll(
      Method<Q, R> method, Q request) {
    return Promise.awaitAll(callAll(method, request));
  }

  private <Q extends MessageLite, R extends MessageLite> List<Promise<R>> callAll(
      Method<Q, R> method, Q request) {
    return plan.getWorkersList().stream().map(worker -> call(worker, method, request)).toList();
  }

  private <Q extends MessageLite, R extends MessageLite> Promise<R> call(
      String worker, Method<Q, R> method, Q request) {
    Deadline deadline = gateway.lane().deadline(TIMEOUT_MILLIS);
    return gateway.rpc().call(worker, CONTROL_SLOT, method, request, deadline);
  }
}
