package org.branchgraph.core.collector;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.branchgraph.api.CollectionStatus;
import org.branchgraph.api.GetCollectionRequest;
import org.branchgraph.api.Pass;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.collector.fence.Fences;
import org.branchgraph.core.collector.mark.AllClear;
import org.branchgraph.core.collector.prune.DeletedBranchEraser;
import org.branchgraph.core.collector.prune.Horizons;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Runs passes, one at a time, and raises the horizon. Every node has one, and the {@link
 * Appointment} says whose job it is. One that has lost the job finishes its pass, unless that needs
 * workers anew.
 */
final class Coordinator {
  static final Method<RunPassRequest, Pass> RUN =
      new Method<>("collector.run", RunPassRequest.parser(), Pass.parser());
  static final Method<GetCollectionRequest, CollectionStatus> STATUS =
      new Method<>("collector.status", GetCollectionRequest.parser(), CollectionStatus.parser());

  /** A request is answered after this long, with how far its pass has come. */
  static final long WAIT_MILLIS = 500;

  private static final long HORIZON_REST_MILLIS_MAX = 5000;
  private static final long TICK_MILLIS = 1000;
  private static final long PROGRESS_MILLIS = 10_000;
  private static final long PAUSE_MILLIS_MIN = 20_000;
  private static final long PAUSE_MILLIS_MAX = 3_600_000;
  private static final int PAUSE_PER_PASS = 20;
  private static final int REQUESTS_REMEMBERED = 256;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final PassRun.Factory runs;
  private final Lane lane;
  private final Appointment appointment;
  private final Fences fences;
  private final Horizons horizons;
  private final PassLog log;
  private final SequencedMap<Long, PassRun> requests = new LinkedHashMap<>();

  /** The running pass, then at most one of each kind that waits. */
  private final Deque<PassRun> passes = new ArrayDeque<>();

  private @Nullable AllClear allClear;
  private long idleSinceMillis;
  private Deadline horizonRest;
  private long buriedAtHorizon;
  private long buriedAtPurges;

  Coordinator(Rpc rpc, Catalog catalog, Clock clock, Router router, PassRun.Factory runs) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.runs = runs;
    lane = rpc.lane();
    appointment = new Appointment(rpc, catalog, router);
    fences = new Fences(rpc, catalog, clock);
    horizons = new Horizons(rpc.lane(), catalog, clock, fences);
    log = new PassLog(rpc.lane(), catalog);
    horizonRest = lane.deadline(0);
  }

  void start() {
    rpc.serve(RUN, (slot, request) -> run(request));
    rpc.serve(STATUS, (slot, request) -> status());
    lane.every(TICK_MILLIS, appointment::takeIfVacant);
    whileAppointed(this::startPassIfDue);
    whileAppointed(this::raiseHorizonIfDue);
    whileAppointed(this::buryIfDue);
    lane.every(TICK_MILLIS, this::logRunningPass);
    lane.every(PROGRESS_MILLIS, () -> passes.stream().limit(1).forEach(PassRun::logProgress));
  }

  private void whileAppointed(Runnable job) {
    lane.every(
        TICK_MILLIS,
        () -> {
          if (clock.isAgreed() && appointment.isMine()) {
            job.run();
          }
        });
  }

  private Pass run(RunPassRequest request) {
    clock.requireAgreed();
    PassRun pass = requests.get(request.getRequestId());
    if (pass == null) {
      pass = enqueue(request.getDryRun());
      requests.put(request.getRequestId(), pass);
      if (requests.size() > REQUESTS_REMEMBERED) {
        requests.pollFirstEntry();
      }
    }
    Promise<Done> ended = pass.ended;
    ended.endsBy(lane.deadline(WAIT_MILLIS));
    if (pass.gaveWay()) {
      requests.remove(request.getRequestId());
      throw UNAVAILABLE.because("another node has taken over the collection; try again");
    }
    Pass status = pass.status();
    return ended.isDone() || status.getPhase() != Pass.Phase.DONE
        ? status
        : status.toBuilder().setPhase(Pass.Phase.PRUNING).build();
  }

  private CollectionStatus status() {
    CatalogView catalogView = catalog.view();
    CollectionStatus.Builder status =
        CollectionStatus.newBuilder().setCoordinator(rpc.self()).addAllRecent(log.recent());
    if (!passes.isEmpty()) {
      status.setRunning(passes.element().status().toBuilder().clearGarbage().clearUnreachable());
    }
    Pass last = log.last();
    if (last != null) {
      status.setLast(last);
    }
    if (catalogView.horizon() > 0) {
      status.setHorizonUnixMillis(new WallTimes(catalogView).toUnixMillis(catalogView.horizon()));
    }
    return status.build();
  }

  /** A pass that has not begun yet. */
  private PassRun enqueue(boolean dryRun) {
    for (PassRun waiting : passes.stream().skip(1).toList()) {
      if (waiting.isDryRun() == dryRun) {
        return waiting;
      }
    }
    PassRun pass = runs.create(fences, dryRun);
    passes.add(pass);
    if (passes.size() == 1) {
      lane.start(this::runPasses);
    }
    return pass;
  }

  private void runPasses() {
    while (!passes.isEmpty()) {
      PassRun pass = passes.element();
      pass.run(allClear, appointment::isAnothers, this::raiseHorizon);
      pass.logProgress();
      allClear = pass.allClear();
      if (!pass.isDryRun()) {
        idleSinceMillis = Stamps.toUnixMillis(clock.now());
        log.note(pass.status());
        lane.start(log::save).settle();
      }
      passes.remove().ended.complete(Done.DONE);
    }
  }

  private void logRunningPass() {
    if (!passes.isEmpty() && !passes.element().isDryRun()) {
      log.note(passes.element().status());
    }
    log.save();
  }

  /** Garbage ripens no faster than retention, and passes take a twentieth of the time at most. */
  private void startPassIfDue() {
    CatalogView catalogView = catalog.view();
    long now = Stamps.toUnixMillis(clock.now());
    Pass last = log.last();
    long tookMillis = last == null ? 0 : (long) (1000 * last.getSeconds());
    if (last != null) {
      idleSinceMillis = Math.max(idleSinceMillis, last.getStartedUnixMillis() + tookMillis);
    } else if (idleSinceMillis == 0) {
      idleSinceMillis = now;
    }
    long pause = Math.clamp(retentionMillis() / 4, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX);
    long workMillis = last == null ? 0 : (long) (1000 * last.getMarkSeconds());
    boolean due = now - idleSinceMillis >= Math.max(pause, PAUSE_PER_PASS * workMillis);
    if (passes.isEmpty() && (due || ImportMigration.isDue(catalogView))) {
      enqueue(false);
    }
  }

  private void raiseHorizonIfDue() {
    if (horizonRest.passed()) {
      raiseHorizon();
    }
  }

  private void raiseHorizon() {
    horizonRest = lane.deadline(Math.min(retentionMillis() / 4, HORIZON_REST_MILLIS_MAX));
    horizons.raise(passes.isEmpty() ? Long.MAX_VALUE : passes.element().oldestSnapshot());
  }

  private void buryIfDue() {
    long horizon = catalog.view().horizon();
    long purges = CatalogScalar.PURGES.in(catalog.view());
    if (horizon > buriedAtHorizon || purges > buriedAtPurges) {
      new DeletedBranchEraser(catalog, clock, router).run();
      buriedAtHorizon = horizon;
      buriedAtPurges = purges;
    }
  }

  private long retentionMillis() {
    return catalog.view().retention() / Stamps.MILLISECOND;
  }
}
