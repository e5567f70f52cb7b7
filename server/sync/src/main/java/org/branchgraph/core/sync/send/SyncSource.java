package org.branchgraph.core.sync.send;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.CutChunk;
import org.branchgraph.api.CutChunkList;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.api.Released;
import org.branchgraph.api.Run;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.ForeignStamps;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.PlanPins;
import org.branchgraph.core.catalog.RecordedSweeps;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Timelines;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.NameSearch;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.BackupContents;
import org.branchgraph.core.sync.backup.BackupLog;
import org.branchgraph.core.sync.backup.BackupPlanner;
import org.branchgraph.core.sync.backup.CopiedForkPoints;
import org.branchgraph.core.sync.backup.Goals;
import org.branchgraph.core.sync.backup.ManifestWriter;
import org.branchgraph.core.sync.backup.MirroredMerges;
import org.branchgraph.core.sync.chunk.ChunkBounds;
import org.branchgraph.core.sync.chunk.ChunkFormat;
import org.branchgraph.core.sync.chunk.Cutter;
import org.branchgraph.core.sync.chunk.Retries;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.sync.lineage.LostCopies;
import org.branchgraph.core.sync.lineage.Predecessors;
import org.branchgraph.core.sync.lineage.Rollbacks;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.lineage.SentLog;
import org.branchgraph.core.sync.lineage.SyncPins;
import org.branchgraph.core.sync.lineage.SyncedGoals;
import org.branchgraph.core.sync.lineage.TimelineAnnotator;
import org.branchgraph.core.sync.load.LoadJobs;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** The source's end of sync. It keeps only pins, and a record of what it has sent. */
public final class SyncSource {
  private static final int CHUNK_RECORDS_DEFAULT = 10_000;

  /** A piece may turn out to take some megabytes, however small those before it were. */
  private static final int PIECES_AT_ONCE_MAX =
      Math.clamp(Runtime.getRuntime().maxMemory() / (64 << 20), 8, 128);

  /**
   * More would mostly be copied by the JVM's collector, or be cut in vain once the reply is full.
   */
  private static final int CARGO_BYTES_AT_ONCE = 1 << 20;

  private static final int PIECES_MAX = 1024;

  /**
   * No further piece is begun in a reply of this size. A sender's window counts calls, so large
   * chunks travel alone.
   */
  private static final int FULL_REPLY_BYTES = 1 << 20;

  private static final int REPLY_BYTES_MAX = 4 << 20;
  private static final long YOUNG_ERA = 5 * Stamps.SECOND;
  private static final long POLL_MILLIS = 50;

  private record Packed(CutChunk chunk, int cargoBytes) {}

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Snapshots snapshots;

  public SyncSource(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    snapshots = new Snapshots(catalog, views);
  }

  public SyncPlan plan(Caller caller, PlanRequest request, Deadline deadline) {
    List<Branch> fit = new ArrayList<>();
    List<String> unfit = new ArrayList<>();
    for (Branch branch : snapshots.match(request.getBranchesList(), false, deadline)) {
      String mirror = request.getHoldings().getOrigin() + "/" + branch.getName();
      if (request.getSkipsUnfit() && Utf8.encodedLength(mirror) > Limits.NAME_BYTES_MAX) {
        unfit.add(
            "the mirror's name '%s' would be over %s bytes; fork the branch under a shorter one"
                .formatted(mirror, Limits.NAME_BYTES_MAX));
      } else {
        fit.add(branch);
      }
    }
    if (fit.isEmpty()) {
      throw INVALID_ARGUMENT.because(unfit.getFirst());
    }
    new NameSearch(catalog.view(), deadline).requireUnambiguous(request.getBranchesList());
    CatalogView before = catalog.refresh(deadline);
    deadline.account().reserve(PlanWeight.of(before, fit, request), deadline);
    SyncPlan plan = planFor(fit, caller, request, deadline);
    return new SentLabels(before, catalog.view())
        .addTo(plan).toBuilder().addAllUnfit(unfit).build();
  }

  private SyncPlan planFor(
      List<Branch> branches, Caller caller, PlanRequest request, Deadline deadline) {
    // A backup is a full one unless its `since` is on record.
    if (request.getSince() != 0 && !request.getBackup()) {
      views.requirePast(request.getSince());
    }
    if (request.getTakeOver()) {
      noteRollbacks(caller, request.getHoldings(), deadline);
      overtakeLostStamps(caller, request.getHoldings(), deadline);
    }
    for (int tries = 0; ; tries++) {
      List<NamedSnapshot> latest = snapshots.latest(branches, deadline);
      List<NamedSnapshot> readable =
          request.getBackup() ? LoadJobs.beforeLoads(catalog.refresh(deadline), latest) : latest;
      Goals goals = new Goals(snapshots.withAncestors(readable), ownStamp(catalog.view(), latest));
      awaitClock(goals.stamp());
      awaitParting(deadline);
      var marker = new ShardMarker(catalog, clock, router, goals.stamp(), deadline);
      Set<Integer> asked = ownLayers(goals.snapshots().stream().flatMap(SyncSource::layersOf));
      if (marker.mark(asked)) {
        SyncPlan plan = plan(caller, request, goals, deadline);
        // Only the plan tells which other branches travel as merge bases.
        if (marker.mark(Sets.difference(ownLayers(layersOf(plan)), asked))) {
          return plan;
        }
      }
      deadline.backOff(tries, UNAVAILABLE.because("a shard has gone back in time; try again"));
    }
  }

  private static Stream<Integer> layersOf(NamedSnapshot goal) {
    return Stream.concat(Stream.of(goal.getSnapshot()), goal.getAncestorsList().stream())
        .map(Snapshot::getBranch);
  }

  private static Stream<Integer> layersOf(SyncPlan plan) {
    return plan.getWavesList().stream()
        .flatMap(wave -> wave.getRunsList().stream())
        .map(run -> run.getRun().getBranch().getId());
  }

  private Set<Integer> ownLayers(Stream<Integer> layers) {
    CatalogView catalogView = catalog.view();
    return layers
        .filter(layer -> catalogView.branch(layer) instanceof Branch branch && !branch.getMirror())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private SyncPlan plan(Caller caller, PlanRequest request, Goals goals, Deadline deadline) {
    // A fork made during the barrier should be among the stops.
    CatalogView catalogView = catalog.refresh(deadline);
    MirroredMerges mirrored = new MirroredMerges();
    // A base may lie in another mirror, which has bases of its own.
    for (boolean more = request.getBackup(); more; ) {
      List<BasePin> bases = mirrored.bases(catalogView, new Retained(catalogView));
      List<Branch> mirrors = new ManifestWriter(catalogView, goals, bases, clock.now()).mirrors();
      more = mirrored.read(reader, catalogView, mirrors, deadline);
    }
    return Retries.update(
        catalog, deadline, update -> plan(update, caller, request, goals, mirrored));
  }

  /**
   * A shard's stamps can run ahead of the clock. A mirror never goes back, so the next branch of a
   * name, on whatever shard, must not be sent at a lower stamp than this one.
   */
  private void awaitClock(long stamp) {
    router.lane().sleep(Math.max(0, stamp - clock.now()) / Stamps.MILLISECOND);
  }

  /**
   * A new timeline learns where it left its parent as the shards enter its era, which takes a
   * second or two. A run that left before would name an earlier stamp, and a rescue of it be
   * refused.
   */
  private void awaitParting(Deadline deadline) {
    Deadline patience = deadline.halfWithin(YOUNG_ERA / Stamps.MILLISECOND);
    while (!patience.passed()
        && clock.now() < clock.era() + YOUNG_ERA
        && !(Resumptions.last(catalog.view()) instanceof Resumption last
            && last.getEra() == clock.era()
            && last.getAwaitedCount() == 0)) {
      router.lane().sleep(POLL_MILLIS);
    }
  }

  /** 0 if all the goals are mirrors, whose stamps are another cluster's. */
  private static long ownStamp(CatalogView catalog, List<NamedSnapshot> goals) {
    return goals.stream()
        .map(NamedSnapshot::getSnapshot)
        .filter(goal -> !Snapshots.branch(catalog, goal.getBranch()).getMirror())
        .mapToLong(Snapshot::getStamp)
        .reduce(0, Math::max);
  }

  private SyncPlan plan(
      Catalog.Update update,
      Caller caller,
      PlanRequest request,
      Goals wanted,
      MirroredMerges mirrored) {
    List<NamedSnapshot> goals = wanted.snapshots();
    long forgotten = CatalogScalar.PARTNERS_FORGOTTEN.in(update);
    if (request.hasForgotten() && request.getForgotten() != forgotten) {
      return SyncPlan.newBuilder().setForgotten(forgotten).build();
    }
    CatalogView catalog = update.unguarded();
    Retained retained = new Retained(update);
    for (NamedSnapshot goal : goals) {
      Snapshot snapshot = goal.getSnapshot();
      if (!retained.holds(Snapshots.branch(catalog, snapshot.getBranch()), snapshot.getStamp())) {
        throw UNAVAILABLE.because("planning the sync took longer than retention; try again");
      }
    }
    SyncPlan.Builder plan = SyncPlan.newBuilder().addAllGoals(goals);
    long stamp = wanted.stamp();
    Timelines timelines = new Timelines(catalog);
    if (stamp != 0) {
      timelines.enter(clock.era(), clock.now(), router.lane().random());
      timelines.noteSent(stamp);
      timelines.store(update);
    }
    Histories histories = new Histories(catalog, timelines);
    if (request.getBackup()) {
      planBackup(
          update,
          retained,
          new TimelineAnnotator(catalog, histories),
          request,
          wanted,
          mirrored,
          plan);
    } else {
      RunPlanner planner =
          new RunPlanner(catalog, retained, histories, goals, request.getTakeOver());
      if (request.hasHoldings()) {
        plan.addAllWaves(planner.forPartner(request.getHoldings()));
        SyncedGoals.add(update, request.getHoldings(), goals, stamp, clock.now());
      } else {
        plan.addAllWaves(planner.forFiles(request.getSince()));
        MirrorExportLog.add(
            update, Lists.transform(goals, NamedSnapshot::getSnapshot), request.getSince());
      }
    }
    SyncPins pins = new SyncPins(update, caller, request.getHoldings());
    plan.setBegunAt(clock.now());
    for (SyncPlan.Wave wave : plan.getWavesList()) {
      wave.getRunsList().forEach(run -> pins.pin(run.getRun(), plan.getBegunAt()));
    }
    LostCopies.survivors(catalog, retained, request.getHoldings().getBasesList())
        .forEach(pins::pinBase);
    if (stamp != 0) {
      SentLog.add(update, stamp, plan.build());
    }
    return plan.build();
  }

  private void planBackup(
      Catalog.Update update,
      Retained retained,
      TimelineAnnotator annotator,
      PlanRequest request,
      Goals wanted,
      MirroredMerges mirrored,
      SyncPlan.Builder plan) {
    CatalogView catalog = update.unguarded();
    List<NamedSnapshot> goals = wanted.snapshots();
    ManifestWriter listed =
        new ManifestWriter(catalog, wanted, mirrored.bases(catalog, retained), clock.now());
    LostCopies.survivors(catalog, retained, LostCopies.all(catalog)).forEach(listed::addOwnBase);
    new CopiedForkPoints(catalog, retained).originalsAmong(goals).forEach(listed::addOwnBase);
    BackupContents earlier = BackupLog.at(catalog, request.getSince());
    BackupPlanner planner =
        new BackupPlanner(catalog, retained, earlier, goals, annotator, listed.kept());
    long since = earlier.getChainsCount() == 0 ? 0 : request.getSince();
    Manifest manifest = listed.manifest(request.getBranchesList()).setSince(since).build();
    goals.forEach(
        goal ->
            RecordedSweeps.begin(
                update, Snapshots.branch(catalog, goal.getSnapshot().getBranch())));
    BackupLog.add(update, manifest.getStamp(), since, planner.contents());
    plan.addAllWaves(planner.waves()).setManifest(manifest);
    annotator.addHistories(plan.getManifestBuilder());
  }

  /** Before the clock leaps, since the timeline that begins then would hide the sign. */
  private void noteRollbacks(Caller caller, Holdings holdings, Deadline deadline) {
    clock.requireAgreed();
    catalog.refresh(deadline);
    Retries.update(
        catalog,
        deadline,
        update -> {
          Timelines timelines = new Timelines(update.unguarded());
          timelines.enter(clock.era(), clock.now(), router.lane().random());
          var found = new Rollbacks(update.unguarded(), timelines).shownBy(holdings);
          if (found.isEmpty()) {
            return found;
          } else if (caller.role() != Caller.Role.ADMIN) {
            throw DENIED.because(
                "a mirror shows that this cluster was rolled back, which concerns all its partners;"
                    + " have an admin take it over");
          }
          found.forEach((id, each) -> timelines.noteRollback(id, each, router.lane().random()));
          timelines.store(update);
          return found;
        });
  }

  /**
   * A mirror never goes back, nor do those made from it, and the lost history may have run ahead.
   */
  private void overtakeLostStamps(Caller caller, Holdings holdings, Deadline deadline) {
    CatalogView catalogView = catalog.view();
    List<Long> clusters = new ArrayList<>(Predecessors.of(catalogView));
    clusters.add(Runs.cluster(catalogView));
    long last =
        holdings.getBranchesList().stream()
            .filter(held -> clusters.contains(held.getBranch().getCluster()))
            // What it only passes on has another clock's stamps.
            .filter(
                held ->
                    !(catalogView.branch(held.getBranch().getId()) instanceof Branch own
                        && own.getMirror()
                        && Runs.identity(Runs.cluster(catalogView), own).equals(held.getBranch())))
            .flatMap(held -> held.getPublishedList().stream())
            .reduce(0L, Math::max);
    if (caller.role() != Caller.Role.ADMIN && ForeignStamps.needsLeap(clock, last)) {
      throw DENIED.because(
          ("a mirror is %s ahead of this cluster's clock, which would have to leap there for good;"
                  + " wait, or have an admin take it over")
              .formatted(ForeignStamps.lead(clock, last)));
    }
    ForeignStamps.overtake(catalog, clock, last, deadline);
  }

  public Released release(Caller caller, Holdings holdings, Deadline deadline) {
    return release(
        deadline,
        update ->
            new SyncPins(update, caller, holdings)
                .releaseSuperseded(Runs.cluster(update), clock.now()));
  }

  private Released release(Deadline deadline, Function<Catalog.Update, Integer> pins) {
    deadline.account().reserve(PlanWeight.ofRelease(catalog.refresh(deadline)), deadline);
    return Released.newBuilder().setPins(Retries.update(catalog, deadline, pins)).build();
  }

  public CutChunkList cut(CutRequest request, Deadline deadline) {
    if (request.getPiecesCount() == 0 || request.getChunkSize() < 0) {
      throw INVALID_ARGUMENT.because("ask for at least one piece, in chunks of below 2^31 records");
    }
    int records = request.getChunkSize() == 0 ? CHUNK_RECORDS_DEFAULT : request.getChunkSize();
    List<CutRequest.Piece> pieces = request.getPiecesList().stream().limit(PIECES_MAX).toList();
    List<Snapshot> read = new ArrayList<>();
    for (CutRequest.Piece piece : pieces) {
      Run run = piece.getRun();
      Runs.check(run);
      run.getStopsList().forEach(stop -> read.add(Snapshots.of(run.getBranch().getId(), stop)));
      if (run.hasBase()) {
        read.add(Snapshots.of(run.getBase().getId(), run.getBaseStamp()));
      }
    }
    renewPlans(pieces.getFirst().getRun(), deadline);
    return snapshots.reading(read, deadline, catalog -> cut(catalog, pieces, records, deadline));
  }

  /** A sync, backup or export may take days. */
  private void renewPlans(Run run, Deadline deadline) {
    List<Long> due =
        PlanPins.dueForRenewal(
            catalog.view(), Pins.of(run.getBranch().getId(), Runs.stamp(run)), clock.now());
    if (!due.isEmpty()) {
      catalog.change(deadline, update -> PlanPins.renew(update, due, clock.now()));
    }
  }

  /** The more pieces are cut side by side, the more look-ups in their parent they share. */
  private CutChunkList cut(
      CatalogView catalog, List<CutRequest.Piece> pieces, int records, Deadline deadline) {
    CutChunkList.Builder reply = CutChunkList.newBuilder();
    Lookups lookups = new Lookups(reader);
    long bytes = 0;
    long cargoBytes = 0;
    while (reply.getChunksCount() < pieces.size() && bytes < FULL_REPLY_BYTES) {
      int done = reply.getChunksCount();
      long fitting = (long) done * CARGO_BYTES_AT_ONCE / (cargoBytes + 1);
      int width = Math.clamp(fitting, 1, PIECES_AT_ONCE_MAX);
      List<CutRequest.Piece> wave = pieces.subList(done, Math.min(pieces.size(), done + width));
      List<Packed> fitted =
          Parallel.mapWhatFits(
              heap, wave, deadline, (piece, paid) -> cut(catalog, lookups, piece, records, paid));
      if (fitted.isEmpty() && done == 0) {
        try (Account account = heap.open()) {
          Deadline paid = deadline.chargedTo(account);
          return reply
              .addChunks(cut(catalog, lookups, wave.getFirst(), records, paid).chunk())
              .build();
        }
      }
      for (Packed packed : fitted) {
        reply.addChunks(packed.chunk());
        bytes += packed.chunk().getChunk().size();
        cargoBytes += packed.cargoBytes();
        if (bytes >= REPLY_BYTES_MAX) {
          return reply.build();
        }
      }
      if (fitted.size() < wave.size()) {
        break;
      }
    }
    return reply.build();
  }

  private Packed cut(
      CatalogView catalogView,
      Lookups lookups,
      CutRequest.Piece piece,
      int records,
      Deadline deadline) {
    Run run = piece.getRun();
    Branch branch = branch(catalogView, run.getBranch());
    View base =
        run.hasBase()
            ? Snapshots.view(catalogView, branch(catalogView, run.getBase()), run.getBaseStamp())
            : ViewDiff.NOTHING;
    Span span = ChunkBounds.span(piece.getRange());
    Cutter.Cut cut =
        new Cutter(
                catalog,
                router,
                reader,
                lookups,
                base,
                run,
                stop -> Snapshots.view(catalogView, branch, stop))
            .cut(span, records, deadline);
    CutChunk.Builder chunk =
        CutChunk.newBuilder()
            .setChunk(router.inBackground(() -> ChunkFormat.write(run, cut.span(), cut.cargo())))
            .setRecords(cut.cargo().getRecordsCount());
    if (!cut.span().equals(span)) {
      chunk.setRest(piece.getRange().toBuilder().setFrom(cut.span().getTo()));
    }
    return new Packed(chunk.build(), cut.cargo().getSerializedSize());
  }

  private static Branch branch(CatalogView catalog, SourceBranch identity) {
    Branch branch = Snapshots.branch(catalog, identity.getId());
    if (!Runs.identity(Runs.cluster(catalog), branch).equals(identity)) {
      throw NOT_FOUND.because("the run is of another cluster's branch, or of one that is gone");
    }
    return branch;
  }
}
