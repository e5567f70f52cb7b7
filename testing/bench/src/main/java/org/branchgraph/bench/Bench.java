package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.Pass;
import org.branchgraph.api.PrepareState;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.pump.Pump;
import org.jspecify.annotations.Nullable;

/** One run of a workload: load, fork, mix, collect, sync, and the checks of each. */
public final class Bench {
  public static final String FIRST_HUB = Basin.id(0);
  private static final Duration GARBAGE_WAIT = Duration.ofMinutes(2);

  /** Earlier clusters are measured too, to compare releases. */
  private static final int PREPARES_FROM_VERSION = 4;

  private final Workload workload;
  private final List<Period> periods;
  private final Venue venue;
  private final Database database;
  private final Team team;
  private final Progress progress;
  private final Basin basin;
  private final Branch main;
  private final LongRetention retention;
  private final Garbage garbage;
  private final Rehearsal rehearsal;
  private final Findings findings = new Findings();
  private final Result result = new Result();

  private Bench(
      Workload workload,
      List<Period> periods,
      Venue venue,
      Database database,
      Team team,
      Progress progress) {
    this.periods = periods;
    this.workload = workload;
    this.venue = venue;
    this.database = database;
    this.team = team;
    this.progress = progress;
    this.basin = new Basin(workload.graph(), workload.seed());
    this.main = Patience.get(() -> database.branch("main"));
    this.retention = new LongRetention(database, main);
    this.garbage = new Garbage(basin, main, retention);
    this.rehearsal = new Rehearsal(workload, venue, progress);
  }

  public static Result run(Workload workload, Venue venue, Progress progress) {
    return run(workload, List.of(), venue, progress);
  }

  /** The periods divide up the workload's seconds, and need its fine timeline. */
  public static Result run(
      Workload workload, List<Period> periods, Venue venue, Progress progress) {
    LocalCluster disturbed = venue.disturbed();
    if (disturbed != null) {
      NodeFaults.prepare(disturbed, periods, progress);
    }
    try (Database database = Database.connect(venue.config());
        Team team = new Team(database, venue.run(), venue.part(), venue.parts())) {
      try {
        return new Bench(workload, periods, venue, database, team, progress).run();
      } catch (RuntimeException e) {
        team.giveUp(e);
        throw e;
      }
    }
  }

  /** Writes the workload's basin to a branch. */
  public static void load(Workload.Graph graph, long seed, Database database, Branch branch) {
    try (var retention = new LongRetention(database, branch)) {
      retention.begin();
      Loader.loadThroughManyNodes(graph, seed, branch, Team.alone(database), line -> {});
    }
  }

  private Result run() {
    try (retention;
        rehearsal;
        var clients = new Clients(workload, database, team)) {
      return runPhases(clients);
    }
  }

  private Result runPhases(Clients clients) {
    result.put("client_tls", !venue.config().ca().isEmpty());
    requireBasinAsStated();
    Config partner = workload.sync() && team.isFirst() ? venue.partner() : null;
    SyncPhase sync =
        partner == null ? null : new SyncPhase(database, partner, venue.run(), result, progress);
    Workload.Batch size = workload.sync() ? workload.syncBatch() : null;
    SyncBatch batch = size == null ? null : new SyncBatch(workload, size, database, venue.run());
    if (sync != null && batch != null) {
      batch.forkParent(main);
      Tasks.together(List.of(() -> sync.mirror(batch.branches()), this::load));
    } else {
      load();
    }
    if (sync != null && batch == null) {
      sync.mirror(List.of("main"));
    }
    rehearsal.begin();
    Scenarios scenarios = mix(clients, batch);
    gatherFindings();
    if (sync != null) {
      Pump.Result sent = sync.sync(batch != null ? batch.branches() : scenarios.branches());
      progress.phaseEnded(result);
      sync.compare(sent, findings);
    }
    if (workload.sync()) {
      gatherFindings();
    }
    if (venue.local() == null && team.isFirst()) {
      progress.accept("Deleting the run's branches");
      scenarios.deleteForks(database);
      Patience.delete(database, scenarios.base().name());
      main.deleteTag(scenarios.base().name());
      if (batch != null) {
        batch.delete();
      }
    }
    return result;
  }

  private void gatherFindings() {
    result.setProblems(
        team
            .gather("findings", ByteString.copyFromUtf8(String.join("\n", findings.list())))
            .stream()
            .flatMap(lines -> lines.toStringUtf8().lines())
            .toList());
    progress.accept(
        result.problems().isEmpty()
            ? "The checks so far have passed"
            : "A check has failed: " + result.problems().getFirst());
    progress.phaseEnded(result);
  }

  private void requireBasinAsStated() {
    boolean present = Patience.read(main, tx -> tx.get(Basin.id(0)).isPresent());
    if (present != venue.loaded()) {
      throw new IllegalArgumentException(
          present
              ? "main holds a basin already; pass --loaded if it is this workload's"
              : "main holds no basin; leave out --loaded");
    }
  }

  private void load() {
    if (venue.loaded()) {
      result.put("load_seconds", 0.0);
      return;
    }
    if (team.isFirst()) {
      retention.begin();
    }
    loadShare();
    if (periods.stream().noneMatch(Period::sweeps)) {
      retention.end();
    }
  }

  private void loadShare() {
    team.meet("ready");
    long start = System.nanoTime();
    progress.accept(String.format(Locale.ROOT, "Loading %,d entities", basin.size()));
    Loader.loadThroughManyNodes(workload.graph(), workload.seed(), main, team, progress);
    progress.accept(String.format(Locale.ROOT, "Loaded in %.1f s", Tasks.secondsSince(start)));
    result.put("load_seconds", Tasks.secondsSince(start));
  }

  private Scenarios mix(Clients clients, @Nullable SyncBatch batch) {
    String baseName = venue.run() + "-base";
    if (team.isFirst()) {
      // The tag lets later generations fork at the same stamp, however short the retention.
      main.tag(baseName, main.fork(baseName).forkedAt());
    }
    team.meet("base");
    Branch base = Patience.get(() -> database.branch(baseName));
    Scenario trunk = clients.onMain(main.info());
    var generations = new AtomicInteger();
    Supplier<Scenarios> forks =
        () -> {
          String prefix = venue.run() + "-" + generations.incrementAndGet() + "-";
          if (workload.branches().count() > 0) {
            progress.accept(
                String.format(Locale.ROOT, "Forking %,d branches", workload.branches().count()));
          }
          Scenarios made =
              Scenarios.fork(database, clients, team, workload.branches(), trunk, base, prefix);
          prepareImages();
          rehearsal.finish();
          return made;
        };
    LocalCluster local = venue.local() != null ? venue.local() : venue.disturbed();
    var metrics = new NodeMetrics(database);
    Servers servers = local != null ? new LocalServers(local) : new RemoteServers(metrics);
    checkCacheShare(metrics, List.of(base));
    try (Database observer = Database.connect(venue.config().withStreams(1));
        Passes passes =
            workload.gc() && team.isFirst()
                ? new Passes(
                    database, workload.gcPeriod(), workload.fineTimeline() ? progress : line -> {})
                : null) {
      Measurement.Outcome outcome =
          new Measurement(
                  workload,
                  periods,
                  venue,
                  garbage,
                  database,
                  observer,
                  team,
                  servers,
                  metrics,
                  findings,
                  result,
                  withPasses(passes))
              .run(forks);
      if (passes != null) {
        passes.stop();
      }
      Tasks.together(List.of(() -> countEdits(outcome.scenarios()), () -> write(batch)));
      if (passes != null) {
        findings.attempt("collection", () -> checkCollection(passes, outcome.tally()));
      }
      checkCacheShare(metrics, outcome.scenarios().forks().stream().map(Scenario::branch).toList());
      return outcome.scenarios();
    }
  }

  /** So that a run which is stopped after the mix can be judged. */
  private Progress withPasses(@Nullable Passes passes) {
    return new Progress() {
      @Override
      public void accept(String line) {
        progress.accept(line);
      }

      @Override
      public void phaseEnded(Result sofar) {
        if (passes != null) {
          putPasses(passes.finished());
        }
        progress.phaseEnded(sofar);
      }
    };
  }

  private void write(@Nullable SyncBatch batch) {
    if (batch != null) {
      progress.accept("Writing the changes for the sync");
      batch.write(new Team(team));
    }
  }

  /** As the manual tells an operator to do between the forking and the night. */
  private void prepareImages() {
    if (team.isFirst()
        && workload.branches().count() > 0
        && Patience.status(database).getVersion() >= PREPARES_FROM_VERSION) {
      long start = System.nanoTime();
      boolean walks = workload.weakRead().upstreamShare() > 0;
      PrepareState state = Patience.get(() -> main.prepare(walks, false));
      state.getProblemsList().forEach(problem -> progress.accept("Could not build " + problem));
      result.put("prepare_seconds", Tasks.secondsSince(start));
      progress.accept(
          String.format(
              Locale.ROOT,
              "Prepared %d parts of images in %.1f s; %d nodes are not fully warm",
              state.getParts(),
              Tasks.secondsSince(start),
              state.getColdNodes()));
    }
    team.meet("prepared");
  }

  private void countEdits(Scenarios scenarios) {
    progress.accept("Counting the stored edits");
    if (venue.loaded()) {
      findings.attempt("removed links", () -> StoredEdits.discountLinksGoneBefore(scenarios));
    }
    long stored =
        findings.count("the edits", () -> StoredEdits.check(basin, scenarios, team, findings));
    result.put("edits_stored", team.sum("stored", stored));
  }

  private void checkCacheShare(NodeMetrics metrics, List<Branch> forks) {
    Double share = workload.cacheShare();
    if (share != null && team.isFirst()) {
      ClusterStatus status = Patience.status(database);
      CacheShare.checkCaches(
          workload.graph(),
          share,
          status,
          forks.stream().map(Branch::id).toList(),
          metrics.scrape(),
          findings);
      CacheShare.checkReplicas(status, main.info().getId(), findings);
    }
  }

  private void checkCollection(Passes passes, Tally period) {
    passes.close();
    List<Passes.Finished> finished = passes.finished();
    List<Pass> during =
        finished.stream()
            .filter(one -> period.covers(one.at()))
            .map(Passes.Finished::pass)
            .toList();
    if (during.isEmpty()) {
      findings.add("no collection pass finished during the measured period");
    }
    result.putPasses(during);
    putPasses(finished);
    // Another cluster's retention may be far longer than this run.
    LocalCluster local = venue.local();
    if (local != null) {
      awaitGarbageGone(local);
    } else {
      result.put("gc_garbage_left_share", garbage.shareLeft());
    }
  }

  private void putPasses(List<Passes.Finished> finished) {
    if (workload.fineTimeline()) {
      result.putEachPass(finished.stream().map(Passes.Finished::pass).toList());
    }
    finished.stream()
        .map(Passes.Finished::pass)
        .max(Comparator.comparingDouble(Pass::getSeconds))
        .ifPresent(result::putLongestPass);
    result.put("gc_collected", finished.stream().mapToLong(one -> one.pass().getCollected()).sum());
  }

  private void awaitGarbageGone(LocalCluster local) {
    long deadline = System.nanoTime() + GARBAGE_WAIT.toNanos();
    for (double left; (left = garbage.shareLeft()) > 0; Passes.runOne(database)) {
      if (System.nanoTime() > deadline) {
        findings.add(
            String.format(
                Locale.ROOT,
                "%.1f%% of the unreachable entities were never collected",
                100 * left));
        return;
      }
      local.up(); // Garbage waits for a killed node, which may have had transactions open.
      Tasks.sleep(Duration.ofSeconds(1));
    }
  }
}
