package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.Pass;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.pump.Moved;

/** One run of a workload: load, fork, mix, collect, sync, and the checks of each. */
public final class Bench {
  public static final String FIRST_HUB = Basin.id(0);
  private static final int GARBAGE_SAMPLE = 1_000;
  private static final Duration GARBAGE_WAIT = Duration.ofMinutes(2);

  private final Workload workload;
  private final Venue venue;
  private final Database database;
  private final Team team;
  private final Consumer<String> progress;
  private final Basin basin;
  private final Findings findings = new Findings();
  private final Result result = new Result();

  private Bench(
      Workload workload, Venue venue, Database database, Team team, Consumer<String> progress) {
    this.workload = workload;
    this.venue = venue;
    this.database = database;
    this.team = team;
    this.progress = progress;
    this.basin = new Basin(workload.graph(), workload.seed());
  }

  public static Result run(Workload workload, Venue venue, Consumer<String> progress) {
    try (Database database = Database.connect(venue.config());
        Team team = new Team(database, venue.run(), venue.part(), venue.parts())) {
      try {
        return new Bench(workload, venue, database, team, progress).run();
      } catch (RuntimeException e) {
        team.giveUp(e);
        throw e;
      }
    }
  }

  /** Writes the workload's basin to a branch. */
  public static void load(Workload.Graph graph, long seed, Database database, Branch branch) {
    load(graph, seed, database, branch, new Team(database, "", 0, 1));
  }

  private static void load(
      Workload.Graph graph, long seed, Database database, Branch branch, Team team) {
    Runnable load =
        () -> {
          team.meet("retention");
          try (var loader = new Loader(graph, seed, database, branch, team)) {
            loader.load();
          }
        };
    if (team.isFirst()) {
      LongRetention.during(database, branch, load);
    } else {
      load.run();
    }
  }

  private Result run() {
    Branch main = Patience.get(() -> database.branch("main"));
    result.put("client_tls", !venue.config().ca().isEmpty());
    load(main);
    Config partner = workload.sync() && team.isFirst() ? venue.partner() : null;
    if (partner != null) {
      withMirrors(partner, this::mirrorMain);
    }
    Scenarios scenarios = mix(main);
    if (partner != null) {
      withMirrors(partner, mirrors -> syncAll(mirrors, scenarios));
    }
    result.setProblems(
        team
            .gather("findings", ByteString.copyFromUtf8(String.join("\n", findings.list())))
            .stream()
            .flatMap(lines -> lines.toStringUtf8().lines())
            .toList());
    if (venue.local() == null && team.isFirst()) {
      scenarios.deleteForks(database);
      Patience.delete(database, scenarios.base().name());
      main.deleteTag(scenarios.base().name());
    }
    return result;
  }

  private void load(Branch main) {
    boolean present = Patience.read(main, tx -> tx.get(Basin.id(0)).isPresent());
    if (present != venue.loaded()) {
      throw new IllegalArgumentException(
          present
              ? "main holds a basin already; pass --loaded if it is this workload's"
              : "main holds no basin; leave out --loaded");
    }
    team.meet("ready");
    long start = System.nanoTime();
    if (!present) {
      progress.accept(String.format(Locale.ROOT, "Loading %,d entities", basin.size()));
      load(workload.graph(), workload.seed(), database, main, team);
      progress.accept(String.format(Locale.ROOT, "Loaded in %.1f s", Tasks.secondsSince(start)));
    }
    result.put("load_seconds", Tasks.secondsSince(start));
  }

  private Scenarios mix(Branch main) {
    Integer separate = workload.separateClients();
    if (separate == null) {
      return mix(main, List.of(database));
    }
    // Another process's client has its stand-in here, for the checks.
    List<Database> clients =
        IntStream.range(0, separate)
            .mapToObj(
                client ->
                    dealsOutClients() && !team.owns(client)
                        ? database
                        : Database.connect(venue.config().withStreams(1)))
            .toList();
    try {
      return mix(main, clients);
    } finally {
      clients.stream().filter(client -> !client.equals(database)).forEach(Database::close);
    }
  }

  private boolean dealsOutClients() {
    return workload.dealsOutClients(team.size());
  }

  private Scenarios mix(Branch main, List<Database> clients) {
    String baseName = venue.run() + "-base";
    if (team.isFirst()) {
      // The tag lets later generations fork at the same stamp, however short the retention.
      main.tag(baseName, main.fork(baseName).forkedAt());
    }
    team.meet("base");
    Branch base = Patience.get(() -> database.branch(baseName));
    var trunk =
        new Scenario(
            clients.stream()
                .filter(client -> !dealsOutClients() || !client.equals(database))
                .map(client -> client.branch(main.info()))
                .toList());
    var generations = new AtomicInteger();
    Supplier<Scenarios> forks =
        () -> {
          String prefix = venue.run() + "-" + generations.incrementAndGet() + "-";
          if (workload.branches().count() > 0) {
            progress.accept(
                String.format(Locale.ROOT, "Forking %,d branches", workload.branches().count()));
          }
          return Scenarios.fork(database, clients, team, workload.branches(), trunk, base, prefix);
        };
    LocalCluster local = venue.local();
    var metrics = new NodeMetrics(database);
    Servers servers = local != null ? new LocalServers(local) : new RemoteServers(metrics);
    checkCacheShare(metrics, main, List.of(base));
    try (Database observer = Database.connect(venue.config().withStreams(1));
        Passes passes =
            workload.gc() && team.isFirst() ? new Passes(database, workload.gcPeriod()) : null) {
      Measurement.Outcome outcome =
          new Measurement(
                  workload, database, observer, team, servers, metrics, findings, result, progress)
              .run(forks);
      if (passes != null) {
        findings.attempt("collection", () -> checkCollection(passes, outcome.tally(), main));
      }
      countEdits(outcome.scenarios());
      checkCacheShare(
          metrics, main, outcome.scenarios().forks().stream().map(Scenario::branch).toList());
      return outcome.scenarios();
    }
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

  private void checkCacheShare(NodeMetrics metrics, Branch main, List<Branch> forks) {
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

  private void checkCollection(Passes passes, Tally period, Branch main) {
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
    finished.stream()
        .map(Passes.Finished::pass)
        .max(Comparator.comparingDouble(Pass::getSeconds))
        .ifPresent(result::putLongestPass);
    result.put("gc_collected", finished.stream().mapToLong(one -> one.pass().getCollected()).sum());
    // Another cluster's retention may be far longer than this run.
    LocalCluster local = venue.local();
    if (local != null) {
      awaitGarbageGone(main, local);
    }
  }

  private void awaitGarbageGone(Branch main, LocalCluster local) {
    int garbage = basin.size() - basin.live();
    int sample = Math.min(garbage, GARBAGE_SAMPLE);
    List<String> ids =
        LongStream.range(0, sample)
            .mapToObj(i -> Basin.id(basin.live() + (int) (i * garbage / sample)))
            .toList();
    long deadline = System.nanoTime() + GARBAGE_WAIT.toNanos();
    for (long left; (left = countPresent(main, ids)) > 0; Passes.runOne(database)) {
      if (System.nanoTime() > deadline) {
        findings.add(left + " of " + sample + " unreachable entities were never collected");
        return;
      }
      local.up(); // Garbage waits for a killed node, which may have had transactions open.
      Tasks.sleep(Duration.ofSeconds(1));
    }
  }

  /** Reads the past, because what a transaction that can write has read is kept. */
  private static long countPresent(Branch branch, List<String> ids) {
    return Patience.get(
        () -> {
          try (Transaction tx = branch.transactionAt(branch.latestStamp())) {
            return tx.getMany(ids, false).stream().filter(Optional::isPresent).count();
          }
        });
  }

  private void withMirrors(Config partner, Consumer<Mirrors> work) {
    try (Database mirror = Database.connect(partner)) {
      work.accept(new Mirrors(database, mirror, venue.run()));
    }
  }

  private void mirrorMain(Mirrors mirrors) {
    progress.accept("Mirroring main to the partner");
    long start = System.nanoTime();
    mirrors.sync(List.of("main"), 0, moved -> {});
    result.put("first_sync_seconds", Tasks.secondsSince(start));
  }

  private void syncAll(Mirrors mirrors, Scenarios scenarios) {
    List<String> branches =
        scenarios.forks().isEmpty() ? List.of("main") : List.of("main", scenarios.prefix() + "*");
    progress.accept("Syncing all branches");
    long start = System.nanoTime();
    Moved moved = mirrors.sync(branches, 0, sofar -> {}).moved();
    double seconds = Tasks.secondsSince(start);
    result.put("sync_records", moved.records());
    result.put("sync_seconds", seconds);
    result.put("sync_records_per_second", moved.records() / seconds);
    progress.accept("Comparing digests");
    result.put("digests_compared", mirrors.compare(branches, findings).size());
  }
}
