package org.branchgraph.core.collector;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.collector.fence.Fences;
import org.branchgraph.core.collector.mark.AllClear;
import org.branchgraph.core.collector.mark.ForkWrites;
import org.branchgraph.core.collector.mark.Mark;
import org.branchgraph.core.collector.mark.MarkPlan;
import org.branchgraph.core.collector.mark.Staffing;
import org.branchgraph.core.collector.mark.Suspects;
import org.branchgraph.core.collector.mark.WorkerState;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.scan.StepTimes.Step;
import org.branchgraph.core.collector.sweep.Advice;
import org.branchgraph.core.collector.sweep.BranchAccess;
import org.branchgraph.core.collector.sweep.Sweep;
import org.branchgraph.core.collector.sweep.Youth;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.load.LoadJobs;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One pass: a mark, then a sweep of each branch that it has suspects for. */
final class PassRun {
  private static final Logger LOG = LoggerFactory.getLogger(PassRun.class);

  private static final int ATTEMPTS = 4;
  private static final int SWEEPS_AT_ONCE = 48;
  private static final int SWEEP_TRIES = 3;

  /** In a pass, so that a lost shard with thousands of forks does not triple its length. */
  private static final int REPEATED_SWEEPS_MAX = 2 * SWEEPS_AT_ONCE;

  private static final int LOGGED_SECONDS_MIN = 2;
  private static final long CALL_MILLIS = 10_000;

  /** How long a sweep waits for open transactions, until all of a pass's have waited so long. */
  private static final long FENCE_MILLIS = 1500;

  /** Much garbage is dear to survey again, so it waits a millisecond for every so many suspects. */
  private static final int SUSPECTS_PER_FENCE_MILLI = 4;

  private static final long FENCE_MILLIS_MAX = 8000;
  private static final long FENCE_MILLIS_IN_ALL = 30_000;

  /**
   * So long, or a retention if that is longer, garbage waits for transactions newer than its flags.
   */
  private static final long WAIT_MIN = 600 * Stamps.SECOND;

  final Promise<Done> ended = new Promise<>();

  interface Factory {
    PassRun create(Fences fences, boolean dryRun);
  }

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Transactions transactions;
  private final Lane lane;
  private final Fences fences;
  private final Budget budget;
  private final Pass.Builder pass = Pass.newBuilder();
  private final Removals removals = new Removals();
  private final StepTimes times;
  private BooleanSupplier deposed = () -> false;
  private boolean gaveWay;
  private long beganNanos;
  private long markBegan;

  /** Only their sweeps look for forks, which takes a walk over all branches. */
  private Set<Integer> parents = Set.of();

  private long fenceMillis;
  private int repeatedSweeps;
  private long oldestSnapshot = Long.MAX_VALUE;
  private @Nullable AllClear allClear;

  PassRun(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      Fences fences,
      boolean dryRun) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.transactions = transactions;
    this.fences = fences;
    budget = Budget.of(catalog.view());
    lane = rpc.lane();
    times = new StepTimes(lane);
    pass.setDryRun(dryRun).setNode(rpc.self());
  }

  Pass status() {
    if (pass.getPhase() != Pass.Phase.QUEUED && pass.getPhase() != Pass.Phase.DONE) {
      pass.setSeconds(secondsSince(beganNanos));
    }
    pass.clearSteps().addAllSteps(times.report());
    return pass.clearRemovals().addAllRemovals(removals.largest()).build();
  }

  /** Says in the node's log how far it has come, unless it has been brief. */
  void logProgress() {
    Pass now = status();
    if (now.getSeconds() >= LOGGED_SECONDS_MIN) {
      LOG.info(
          "Collection pass after {} s: {}, {} links on {} workers, {} collected, {} deferred; {}{}",
          Math.round(now.getSeconds()),
          now.getPhase().name().toLowerCase(Locale.ROOT),
          now.getLinks(),
          now.getWorkers(),
          now.getCollected(),
          now.getDeferred(),
          times.describe(),
          now.getProblem().isEmpty() ? "" : "; " + now.getProblem());
    }
  }

  boolean isDryRun() {
    return pass.getDryRun();
  }

  /** The horizon must stay below what the sweeps are reading. */
  long oldestSnapshot() {
    return oldestSnapshot;
  }

  /** What the last mark that counts has found, if it was that there is no garbage. */
  @Nullable AllClear allClear() {
    return allClear;
  }

  /** Whether it ended early, because another node had become the coordinator. */
  boolean gaveWay() {
    return gaveWay;
  }

  /** Starts again after a failure; what an earlier attempt removed stays removed. */
  void run(@Nullable AllClear earlier, BooleanSupplier deposed, Runnable prune) {
    this.deposed = deposed;
    allClear = earlier;
    beganNanos = lane.nanos();
    pass.setStartedUnixMillis(Stamps.toUnixMillis(clock.now()));
    Failure failure = lane.start(this::attempt).settle();
    for (int attempts = 1; isWorthRepeating(failure) && attempts < ATTEMPTS; attempts++) {
      LOG.info("The collection pass starts again: {}", requireNonNull(failure).getMessage());
      lane.sleep(500L * attempts);
      failure = lane.start(this::attempt).settle();
    }
    oldestSnapshot = Long.MAX_VALUE;
    if (failure != null) {
      pass.setProblem(failure.getMessage());
    } else if (!isDryRun()) {
      pass.setPhase(Pass.Phase.PRUNING);
      lane.start(() -> times.run(Step.HORIZON, prune)).settle();
    }
    pass.setSeconds(secondsSince(beganNanos)).setPhase(Pass.Phase.DONE).clearMarkingNodes();
  }

  private boolean isWorthRepeating(@Nullable Failure failure) {
    return failure != null && failure.kind() != INVALID_ARGUMENT && !gaveWay;
  }

  /** A worker serves one mark, so two coordinators would take it from each other without end. */
  private List<String> availableWorkers() {
    gaveWay |= deposed.getAsBoolean();
    if (gaveWay) {
      throw UNAVAILABLE.because("another node has taken over the collection");
    }
    return fences.poll().answered();
  }

  private void attempt() {
    pass.setPhase(Pass.Phase.SCANNING).clearDeferred();
    if (!clock.isAgreed()) {
      throw UNAVAILABLE.because("the nodes have not agreed on the time yet; try again");
    }
    // Before the catalog, so that nothing counts as old that a longer retention has just covered.
    Ages ages = Ages.now(catalog, clock);
    // A copy that lacks a new fork would not know what that fork keeps.
    CatalogView catalogView =
        times.get(Step.PREPARE, () -> catalog.refresh(lane.deadline(CALL_MILLIS)));
    oldestSnapshot = clock.now();
    times.run(Step.PREPARE, () -> ImportMigration.run(catalog, views, reader, transactions));

    if (CatalogScalar.REMAINS_SINCE.in(catalogView) == 0) {
      catalog.change(
          lane.deadline(CALL_MILLIS),
          update -> CatalogScalar.REMAINS_SINCE.set(update, clock.now()));
    }
    long old = ages.ago(catalogView.retention());
    if (isDryRun()) {
      try (Account memory = heap.open()) {
        var sets = new EntitySets(heap.heapBytes() / 3, bytes -> memory.claim(bytes, lane));
        dryRun(new DryRun(views, reader, pass, sets), old, catalogView);
      }
    } else if (allClear == null || !allClear.stands(catalog.view(), old)) {
      allClear = null;
      Sweep.Terms terms = new Sweep.Terms(budget.sweepBytes(), pass, times, fences);
      markAndVisit(byRetention(old), pass, (branch, advice) -> sweep(branch, old, advice, terms));
    }
  }

  /**
   * What is not yet due takes a second mark, for which only what changes under it is young. Forks
   * come and go, so a third finds what main has lost and only they still reach.
   */
  private void dryRun(DryRun run, long old, CatalogView catalog) {
    markAndVisit(byRetention(old), pass, (branch, advice) -> run.list(branch, advice, true));
    BiConsumer<Branch, Advice> notYetDue = (branch, advice) -> run.list(branch, advice, false);
    Branch main = requireNonNull(catalog.branchNamed(Charter.MAIN));
    long now = Math.max(views.latest(main, lane.deadline(CALL_MILLIS)).stamp(), clock.now());
    markAndVisit(MarkPlan.newBuilder().setOld(now), Pass.newBuilder(), notYetDue);
    if (catalog.branches().count() > 1) {
      markAndVisit(
          MarkPlan.newBuilder().setOld(now).setAlone(main.getId()), Pass.newBuilder(), notYetDue);
    }
  }

  private static MarkPlan.Builder byRetention(long old) {
    return MarkPlan.newBuilder().setOld(old).setByRetention(true);
  }

  /** Marks, and visits each branch that has suspects. The figures of both go to {@code report}. */
  private void markAndVisit(
      MarkPlan.Builder scope, Pass.Builder report, BiConsumer<Branch, Advice> visitor) {
    Staffing staffing = new Staffing(rpc.self(), budget.markBytes(), this::availableWorkers);
    try (Mark mark =
        new Mark(rpc, catalog, clock, router, heap, staffing, times, scope.setDryRun(isDryRun()))) {
      long began = lane.nanos();
      markBegan = clock.now();
      mark.run(progress -> noteProgress(progress, mark.workerAddresses(), report));
      report.setMarkSeconds(secondsSince(began)).clearMarkingNodes();
      visitAll(mark, report, visitor);
      allClear = isDryRun() ? allClear : mark.allClear();
    }
  }

  private static void noteProgress(WorkerState state, List<String> workers, Pass.Builder report) {
    report.setWorkers(workers.size()).clearMarkingNodes().addAllMarkingNodes(workers);
    report.setPhase(state.getLoaded() ? Pass.Phase.MARKING : Pass.Phase.SCANNING);
    report.setEntities(state.getEntities()).setLinks(state.getLinks());
  }

  /** One branch's trouble does not stop the others' sweeps. */
  private void visitAll(Mark mark, Pass.Builder report, BiConsumer<Branch, Advice> visitor) {
    report.setPhase(Pass.Phase.SWEEPING).clearBranches().clearBranchesSwept();
    List<Failure> failures = new ArrayList<>();
    for (List<Suspects> lot;
        !(lot = times.get(Step.LIST, () -> mark.nextSuspects(budget.listBytes()))).isEmpty(); ) {
      report.setBranches(report.getBranches() + lot.size());
      oldestSnapshot = clock.now();
      CatalogView view = catalog.view();
      parents =
          lane.offload(() -> view.branches().map(Branch::getParent).collect(Collectors.toSet()))
              .await();
      visitAll(mark, lot, report, visitor, failures);
    }
    if (!failures.isEmpty()) {
      throw UNAVAILABLE.because(
          "%s branches were not swept: %s"
              .formatted(failures.size(), failures.getFirst().getMessage()));
    }
  }

  private void visitAll(
      Mark mark,
      List<Suspects> branches,
      Pass.Builder report,
      BiConsumer<Branch, Advice> visitor,
      List<Failure> failures) {
    Parallel.forEach(
        lane,
        branches,
        SWEEPS_AT_ONCE,
        suspects -> {
          Failure failure = visit(mark, suspects, visitor);
          for (int tries = 1; tries < SWEEP_TRIES && maySweepAgain(mark, failure); tries++) {
            LOG.info("A sweep starts again: {}", requireNonNull(failure).getMessage());
            repeatedSweeps++;
            lane.sleep(500L * tries);
            failure = visit(mark, suspects, visitor);
          }
          if (failure != null && liveBranch(suspects.layer()) != null) {
            failures.add(failure);
          }
          report.setBranchesSwept(report.getBranchesSwept() + 1);
        });
  }

  private @Nullable Failure visit(
      Mark mark, Suspects suspects, BiConsumer<Branch, Advice> visitor) {
    Branch branch = liveBranch(suspects.layer());
    ForkWrites forks =
        branch != null && (branch.getParent() == 0 || parents.contains(branch.getId()))
            ? new ForkWrites(router, catalog, suspects, markBegan)
            : null;
    Advice advice = new MarkAdvice(router, mark, suspects, forks, budget.namesAtOnce(), times);
    return branch == null || LoadJobs.isFilling(catalog.view(), branch)
        ? null
        : lane.start(() -> visitor.accept(branch, advice)).settle();
  }

  /**
   * A mark is dear, and a repeated sweep is like one whose turn came late: it takes a new snapshot
   * and a new fence. A dry run would list entities twice.
   */
  private boolean maySweepAgain(Mark mark, @Nullable Failure failure) {
    return failure != null
        && failure.isTransient()
        && repeatedSweeps < REPEATED_SWEEPS_MAX
        && !isDryRun()
        && !mark.isBeyondRepair()
        && !deposed.getAsBoolean();
  }

  private void sweep(Branch branch, long old, Advice advice, Sweep.Terms terms) {
    if (ImportMigration.isDue(catalog.view(), branch)) {
      return; // It was forked or restored during this pass.
    }
    if (Youth.isAllYoung(catalog.view(), branch, old)) {
      return;
    }
    BranchAccess access = new BranchAccess(rpc, catalog, views, reader, heap, transactions, branch);
    // Nothing goes before a fence, so the stamp of the first also serves the report.
    AtomicLong before = new AtomicLong();
    LongUnaryOperator fence =
        flaggedAt -> {
          long latest = access.latest(times).stamp();
          before.compareAndSet(0, latest);
          long stamp = Longs.max(flaggedAt, latest + 1, clock.now());
          return times.get(Step.FENCE, () -> fence(branch, stamp, advice.seedCount()));
        };
    new Sweep(
            access,
            clock,
            old,
            advice,
            fence,
            ids -> removals.add(branch, before.get(), ids),
            terms)
        .run();
  }

  private @Nullable Branch liveBranch(int id) {
    Branch branch = catalog.view().branch(id);
    return branch == null || !BranchStatus.of(branch).isSwept() ? null : branch;
  }

  /**
   * A transaction that is open when garbage goes can no longer read it. So all are waited for, but
   * not without end, since they may overlap one another for ever.
   */
  private long fence(Branch branch, long now, int suspects) {
    long worth = Math.clamp(suspects / SUSPECTS_PER_FENCE_MILLI, FENCE_MILLIS, FENCE_MILLIS_MAX);
    long patience = fenceMillis < FENCE_MILLIS_IN_ALL ? worth : 0;
    long overdue = Ages.now(catalog, clock).ago(Math.max(WAIT_MIN, catalog.view().retention()));
    long fenced = fences.fence(branch.getId(), now, overdue, lane.deadline(patience));
    fenceMillis += fenced < now ? patience : 0;
    return fenced;
  }

  private double secondsSince(long nanos) {
    return (lane.nanos() - nanos) / 1e9;
  }
}
