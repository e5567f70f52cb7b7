package org.branchgraph.core.collector.mark;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.core.collector.mark.MarkCalls.TIMEOUT_MILLIS;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.scan.StepTimes.Count;
import org.branchgraph.core.collector.scan.StepTimes.Step;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's handle on one mark. The workers keep it, for questions, until it is closed.
 *
 * <p>When a worker is lost, before or after the trace has ended, the plan gets a new revision in
 * which another node has its share. The other workers keep their links and their marks.
 */
public final class Mark implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Mark.class);

  /** A commit is in its leader's store well within this time of its stamp. */
  private static final long LATENESS = Stamps.SECOND;

  /** Ids are hashed, so one such slice shows the size of the whole. */
  private static final int SAMPLE_SLICES = 4096;

  /** For a suspect or one of its links, while they are sorted. */
  private static final int BYTES_PER_LISTED = 64;

  /**
   * Those that a worker reports, such as a shard that it cannot read, which no revision cures. In a
   * row.
   */
  private static final int PROBLEMS_MAX = 2;

  /** A page takes up to 2 MB, and those that are fetched ahead get half of a lot's memory. */
  private static final int BYTES_PER_PAGE_AHEAD = 4 << 20;

  private static final int PAGES_AHEAD_MIN = 8;

  private static final int REVISIONS_MIN = 4;
  private static final long REPOLL_MILLIS = 1000;

  private final Rpc rpc;
  private final Router router;
  private final HeapBudget heap;
  private final Lane lane;
  private final CatalogView catalogView;
  private final Staffing staffing;
  private final StepTimes times;
  private final long beganNanos;
  private final Gate repairs = Gate.oneAtATime();
  private final Map<Integer, Promise<SuspectsPage>> firstPages = new HashMap<>();
  private MarkPlan plan;

  /** The last revision under which the trace ended. Only it may be asked about marks. */
  private MarkPlan finished = MarkPlan.getDefaultInstance();

  private WorkerState state = WorkerState.getDefaultInstance();
  private TraceStage stage = TraceStage.SHORTCUTS;
  private @Nullable Failure beyondRepair;
  private int problems;
  private boolean anySuspects;
  private int listedWorkers;
  private int listedVertices;
  private int listedRevision;
  private boolean closed;

  /**
   * @param scope a plan with only {@code old}, {@code by_retention}, {@code alone} and {@code
   *     dry_run}
   */
  public Mark(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      HeapBudget heap,
      Staffing staffing,
      StepTimes times,
      MarkPlan.Builder scope) {
    this.rpc = rpc;
    this.router = router;
    this.heap = heap;
    this.staffing = staffing;
    this.times = times;
    lane = rpc.lane();
    beganNanos = lane.nanos();
    catalogView = catalog.view();
    plan =
        scope
            .setId(lane.random().nextLong())
            .setRecent(Math.max(scope.getOld(), clock.now() - LATENESS))
            .setCatalogVersion(catalogView.version())
            .build();
  }

  /** A copy that lacks a new fork would not know what that fork keeps. */
  static CatalogView catalogFor(MarkPlan plan, Lane lane, Catalog catalog) {
    CatalogView copy = catalog.view();
    return copy.version() >= plan.getCatalogVersion()
        ? copy
        : catalog.refresh(lane.deadline(TIMEOUT_MILLIS));
  }

  /** Marks, and meanwhile tells the workers' states, summed up. */
  public void run(Consumer<WorkerState> progress) {
    plan = plan.toBuilder().addAllWorkers(times.get(Step.PREPARE, this::chooseWorkers)).build();
    finish(progress);
    while (state.getOverflowed()) {
      LOG.info("The mark does not fit on {} nodes, and starts again on more", workerCount());
      workers().callAll(MarkCalls.END, share -> share);
      List<String> more = staffing.moreThan(workerCount());
      plan =
          plan.toBuilder()
              .setId(lane.random().nextLong())
              .clearRevision()
              .clearTracing()
              .clearWorkers()
              .addAllWorkers(more)
              .build();
      stage = TraceStage.SHORTCUTS;
      finish(progress);
    }
    finished = plan;
    times.add(Count.BATCHES, state.getDeliveries());
    keepAlive();
  }

  /** Their peer addresses. */
  public List<String> workerAddresses() {
    return plan.getWorkersList();
  }

  private int workerCount() {
    return plan.getWorkersCount();
  }

  /** With it, any node can ask the {@link MarkWorkers}. Throws once none could answer. */
  public MarkPlan finishedPlan() {
    if (beyondRepair != null) {
      throw beyondRepair;
    }
    return finished;
  }

  /** Whether it has lost a worker for good, and so answers no more questions. */
  public boolean isBeyondRepair() {
    return beyondRepair != null;
  }

  private List<String> chooseWorkers() {
    AtomicLong graph = new AtomicLong();
    AtomicLong shortcuts = new AtomicLong();
    ScanRequest.Builder sample =
        ScanRequest.newBuilder().setPlan(plan).setSlices(SAMPLE_SLICES).setSample(true);
    Consumer<LayerSummary> count =
        scan -> {
          graph.addAndGet(SAMPLE_SLICES * MarkGraph.bytesFor(scan));
          shortcuts.addAndGet(SAMPLE_SLICES * SkipLinks.bytesFor(scan));
        };
    new SliceLoader(router, sample, page -> page.getLayersList().forEach(count)).load(catalogView);
    return staffing.choose(graph.get(), graph.get() + shortcuts.get());
  }

  /** Brings the trace to its end, or to an overflow, through the loss of workers. */
  private void finish(Consumer<WorkerState> progress) {
    Runnable attempt =
        () -> {
          times.run(Step.SCAN, () -> load(progress));
          times.run(Step.TRACE, () -> trace(progress));
        };
    while (lane.start(attempt).settle() instanceof Failure failure) {
      revise(failure);
    }
    problems = 0;
  }

  private void revise(Failure cause) {
    boolean worthIt =
        workerCount() > 1
            && problems < PROBLEMS_MAX
            && plan.getRevision() < REVISIONS_MIN + workerCount();
    List<String> workers = worthIt ? awaitReplacements() : List.of();
    if (workers.isEmpty()) {
      throw cause;
    }
    LOG.info("The mark goes on after trouble with a worker: {}", cause.getMessage());
    times.add(Count.MARK_REVISIONS, 1);
    plan =
        plan.toBuilder()
            .setRevision(plan.getRevision() + 1)
            .setTracing(stage != TraceStage.SHORTCUTS)
            .clearWorkers()
            .addAllWorkers(workers)
            .build();
  }

  /** With no node to spare, it waits for as long as starting again would take. */
  private List<String> awaitReplacements() {
    Deadline patience =
        lane.deadline(
            Math.min((lane.nanos() - beganNanos) / 1_000_000, MarkWorker.ABANDONED_MILLIS / 2));
    List<String> workers = staffing.replaceSilent(plan.getWorkersList());
    while (workers.isEmpty() && patience.millisLeft() > REPOLL_MILLIS) {
      lane.sleep(REPOLL_MILLIS);
      workers = staffing.replaceSilent(plan.getWorkersList());
    }
    return workers;
  }

  private void load(Consumer<WorkerState> progress) {
    Promise.awaitAll(workers().callAll(MarkCalls.BEGIN, share -> plan));
    do {
      poll(progress);
    } while (!state.getOverflowed() && !state.getLoaded());
  }

  /** A replacement is first brought to the stage that the others are in. */
  private void trace(Consumer<WorkerState> progress) {
    for (TraceStage next : EnumSet.range(stage, TraceStage.YOUTH)) {
      if (!state.getOverflowed()) {
        stage = next;
        Promise.awaitAll(
            workers()
                .callAll(
                    MarkCalls.REACH,
                    share -> Sightings.newBuilder().setMark(share).setStage(next).build()));
        Step step = next == TraceStage.SHORTCUTS ? Step.SHORTCUTS : Step.TRACE;
        times.run(step, () -> awaitStage(progress));
      }
    }
  }

  /**
   * A stage is over when two polls in a row find every worker idle and nothing delivered between
   * them: a worker is not idle while it has a batch on the way.
   */
  private void awaitStage(Consumer<WorkerState> progress) {
    WorkerState before;
    poll(progress);
    do {
      before = state;
      poll(progress);
    } while (!state.getOverflowed() && !(state.getIdle() && state.equals(before)));
  }

  private void poll(Consumer<WorkerState> progress) {
    List<WorkerState> states = Promise.awaitAll(workers().callAll(MarkCalls.POLL, share -> share));
    for (WorkerState each : states) {
      if (each.hasProblem()) {
        problems++;
        throw UNAVAILABLE.because(each.getProblem());
      }
    }
    state = states.stream().reduce(Mark::sum).orElseThrow();
    progress.accept(state);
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

  /**
   * Null unless the mark met no unreachable entity, old or young. A replacement cannot tell in
   * which stage its entities were first reached. Ask after the last suspects.
   */
  public @Nullable AllClear allClear() {
    return anySuspects || state.getKeptByYouth() || plan.getRevision() > 0
        ? null
        : new AllClear(catalogView, plan.getRecent(), state.getKeptByForks());
  }

  private void keepAlive() {
    lane.schedule(
        MarkWorker.ABANDONED_MILLIS / 4,
        () -> {
          if (!closed) {
            workers().callAll(MarkCalls.POLL, share -> share);
            keepAlive();
          }
        });
  }

  /** The next lot of suspects, by branch; none once all have been taken. */
  public List<Suspects> nextSuspects(long bytesMax) {
    try (Account memory = heap.open()) {
      List<SuspectsPage> pages = nextPages(bytesMax, memory);
      List<Suspects> lot = lane.offload(() -> Suspects.of(pages)).await();
      anySuspects |= !lot.isEmpty();
      return lot;
    }
  }

  private List<SuspectsPage> nextPages(long bytesMax, Account memory) {
    List<SuspectsPage> pages = new ArrayList<>();
    for (long count = 0; count * BYTES_PER_LISTED < bytesMax && listedWorkers < workerCount(); ) {
      SuspectsPage page = ask(workers -> nextPage(workers, bytesMax));
      pages.add(page);
      count +=
          (long) page.getDegreesCount()
              + page.getTargetsCount()
              + page.getFlagged().getEntitiesCount();
      memory.claim(count * BYTES_PER_LISTED, lane);
      listedVertices = page.getResume();
      listedWorkers += page.hasResume() ? 0 : 1;
    }
    return pages;
  }

  /** A replacement numbers its vertices otherwise, so its list is taken from the start. */
  private SuspectsPage nextPage(MarkWorkers workers, long bytesMax) {
    if (listedRevision != workers.plan().getRevision()) {
      listedRevision = workers.plan().getRevision();
      listedVertices = 0;
      firstPages.clear();
    }
    if (listedVertices > 0) {
      return suspects(workers, listedWorkers, listedVertices).await();
    }
    // Most workers have one page, and asking them in turn would add up all their delays.
    long ahead = Math.max(PAGES_AHEAD_MIN, bytesMax / BYTES_PER_PAGE_AHEAD);
    long end = Math.min(workerCount(), listedWorkers + ahead);
    for (int worker = listedWorkers; worker < end; worker++) {
      firstPages.computeIfAbsent(worker, each -> suspects(workers, each, 0));
    }
    return requireNonNull(firstPages.remove(listedWorkers)).await();
  }

  private static Promise<SuspectsPage> suspects(MarkWorkers workers, int worker, int from) {
    SuspectsRequest request =
        SuspectsRequest.newBuilder().setMark(workers.share(worker)).setFrom(from).build();
    return workers.call(worker, MarkCalls.SUSPECTS, request);
  }

  /** See {@link MarkWorkers#unmarked}. */
  public List<String> unmarked(int layer, List<String> ids) {
    return ask(workers -> workers.unmarked(layer, ids));
  }

  private <T> T ask(Function<MarkWorkers, T> question) {
    while (true) {
      MarkWorkers asked = new MarkWorkers(rpc, finished);
      Promise<T> answer = lane.spawn(() -> question.apply(asked));
      if (!(answer.settle() instanceof Failure failure)) {
        return answer.await();
      }
      repairs.pass(
          () -> {
            if (beyondRepair == null && finished.getRevision() == asked.plan().getRevision()) {
              beyondRepair = closed ? failure : lane.start(() -> repair(failure)).settle();
            }
            if (beyondRepair != null) {
              throw beyondRepair;
            }
            return Done.DONE;
          });
    }
  }

  private void repair(Failure cause) {
    revise(cause);
    finish(progress -> {});
    if (state.getOverflowed()) {
      throw cause;
    }
    finished = plan;
  }

  @Override
  public void close() {
    closed = true;
    workers().callAll(MarkCalls.END, share -> share);
  }

  private MarkWorkers workers() {
    return new MarkWorkers(rpc, plan);
  }
}
