package org.branchgraph.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.branchgraph.bench.Tally.Sum;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;

/** Finds the load to offer, if the workload leaves that open, and measures at it. */
final class Measurement {
  private static final int WARMUP_CLIENTS = 1024;
  private static final double TRIAL_SECONDS_MAX = 3;
  private static final Map<Sum, String> COUNTED_BY_NODES =
      Map.of(
          Sum.REMOTE_READS, "branchgraph_remote_reads_total",
          Sum.PACKETS, "branchgraph_packets_received_total");
  private static final long SCRAPE_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int NARRATED_ONE_IN = 10;
  private static final int QUIET_FORKS = 20;
  private static final Duration RECOVERY_TIME = Duration.ofMinutes(3);

  private final Workload workload;
  private final Database database;
  private final Database observer;
  private final Team team;
  private final Servers servers;
  private final NodeMetrics metrics;
  private final Findings findings;
  private final Result result;
  private final Progress progress;
  private final List<Period> periods;
  private final Venue venue;
  private final Garbage garbage;
  private final SplittableRandom seeds;

  Measurement(
      Workload workload,
      List<Period> periods,
      Venue venue,
      Garbage garbage,
      Database database,
      Database observer,
      Team team,
      Servers servers,
      NodeMetrics metrics,
      Findings findings,
      Result result,
      Progress progress) {
    this.periods = periods;
    this.venue = venue;
    this.garbage = garbage;
    this.workload = workload;
    this.database = database;
    this.observer = observer;
    this.team = team;
    this.servers = servers;
    this.metrics = metrics;
    this.findings = findings;
    this.result = result;
    this.progress = progress;
    this.seeds = new SplittableRandom(workload.seed() * 1_000_003 + team.salt());
  }

  private record Scrape(Map<String, ToDoubleFunction<String>> nodes, long at) {}

  /** The period that counts, and the branches that it ran on. */
  record Outcome(Tally tally, Scenarios scenarios) {}

  /**
   * The mix adds links to its hot entities, so reads grow dearer as it runs. Each attempt therefore
   * gets new forks, and how long the search took has no bearing on the result.
   */
  Outcome run(Supplier<Scenarios> forks) {
    Integer clients = workload.clients();
    Double commitsPerSecond = workload.commitsPerSecond();
    if (clients != null) {
      return measure(forks.get(), new Traffic.Closed(clients));
    }
    double commitShare = workload.mix().commitShare();
    if (commitsPerSecond != null) {
      double rate = commitsPerSecond / commitShare;
      return measure(
          forks.get(),
          workload.paced()
              ? new Traffic.Paced(rate, venue.python())
              : new Traffic.Open(rate, false, periods));
    }
    double estimate = estimate(forks.get());
    List<String> stepDowns = new ArrayList<>();
    // A fault is expected to break the limits, so it is no reason to step down.
    Outcome outcome =
        workload.killNodeAtSecond() == null && periods.isEmpty()
            ? approach(estimate, forks, stepDowns)
            : attempt(forks.get(), estimate, false);
    result.put("step_downs", stepDowns);
    return outcome;
  }

  private Outcome approach(double estimate, Supplier<Scenarios> forks, List<String> stepDowns) {
    var approach = new Approach(estimate);
    while (true) {
      double rate = approach.rate();
      Outcome outcome = attempt(forks.get(), rate, !approach.isLast());
      Tally tally = outcome.tally;
      if (approach.isLast() || (tally.misses().isEmpty() && !approach.risesAfterHolding())) {
        return outcome;
      }
      progress.accept(verdict(rate, tally));
      if (!tally.misses().isEmpty()) {
        stepDowns.add(verdict(rate, tally));
        // By the counts, on which all processes agree, and not by a clock.
        approach.missed(tally.perSecond(Sum.ANSWERED) / rate);
      }
      discard(outcome.scenarios);
    }
  }

  private Outcome attempt(Scenarios scenarios, double rate, boolean stopsWhenLost) {
    result.put("offered_commits_per_second", rate * workload.mix().commitShare());
    return measure(scenarios, new Traffic.Open(rate, stopsWhenLost, periods));
  }

  private double estimate(Scenarios scenarios) {
    var audit = new Audit(observer, scenarios, findings);
    var traffic = new Traffic(workload, database, team, scenarios, audit, seeds);
    double seconds = Math.min(TRIAL_SECONDS_MAX, workload.seconds());
    progress.accept("Warming up, then searching for the highest rate within the limits");
    var crowd = new Traffic.Closed(WARMUP_CLIENTS * team.size());
    double guess =
        traffic
            .run(crowd, workload.warmupSeconds(), seconds, counted -> {})
            .perSecond(Sum.ANSWERED);
    progress.accept("  " + describe(guess) + " with " + crowd.clients() + " clients");
    double rate = RateSearch.estimate(guess, offered -> sustains(traffic, offered, seconds));
    check(scenarios, audit);
    discard(scenarios);
    return rate;
  }

  private boolean sustains(Traffic traffic, double rate, double seconds) {
    Tally tally =
        traffic.run(new Traffic.Open(rate, true, List.of()), seconds / 4, seconds, counted -> {});
    progress.accept("  " + verdict(rate, tally));
    return tally.misses().isEmpty();
  }

  private String verdict(double rate, Tally tally) {
    List<String> misses = tally.misses();
    return describe(rate)
        + ": "
        + (misses.isEmpty() ? "within the limits" : String.join(", ", misses));
  }

  private Outcome measure(Scenarios scenarios, Traffic.Load load) {
    var audit = new Audit(observer, scenarios, findings);
    var traffic = new Traffic(workload, database, team, scenarios, audit, seeds);
    var spending = new Spending(servers);
    var schedule =
        new Schedule(
            periods, venue.disturbed(), garbage, database, servers, seeds.split(), progress);
    // A scrape of many nodes takes seconds, which without a warm-up would go uncounted.
    if (workload.warmupSeconds() == 0 && team.isFirst()) {
      spending.sample();
    }
    Scrape early = scrape();
    progress.accept(
        "Warming up at "
            + switch (load) {
              case Traffic.Open open -> describe(open.operationsPerSecond());
              case Traffic.Paced paced -> describe(paced.operationsPerSecond());
              case Traffic.Closed closed -> closed.clients() + " clients";
            });
    Tally tally =
        traffic.run(
            load,
            workload.warmupSeconds(),
            workload.seconds(),
            counted ->
                Tasks.together(
                    List.of(
                        () -> watch(traffic, counted, spending, early),
                        () -> narrate(traffic, counted),
                        () -> probeMachine(traffic, counted),
                        () -> disturb(schedule, counted))));
    progress.accept("Measured " + verdict(tally.perSecond(Sum.ANSWERED), tally));
    LocalCluster disturbed = venue.disturbed();
    if (disturbed != null) {
      findings.attempt("the recovery", () -> disturbed.awaitHealthy(RECOVERY_TIME));
    }
    if (tally.count(Tally.Kind.FORK) == 0 && team.isFirst()) {
      findings.attempt("forks", () -> timeQuietForks(scenarios, tally));
    }
    result.putTraffic(tally, workload);
    if (team.isFirst() && !periods.isEmpty()) {
      result.put("periods", schedule.figures(tally));
    }
    result.putSpending(spending, tally.get(Sum.COMMITS));
    progress.accept("The nodes took " + result.count("server_micros_per_commit") + " µs a commit");
    result.put("fork_all_seconds", scenarios.forkSeconds());
    progress.phaseEnded(result);
    progress.accept("The figures of the mix are ready");
    check(scenarios, audit);
    return new Outcome(tally, scenarios);
  }

  private void probeMachine(Traffic traffic, Tally tally) {
    if (workload.fineTimeline()) {
      LocalCluster disturbed = venue.disturbed();
      Path folder =
          disturbed != null ? disturbed.dir() : Path.of(System.getProperty("java.io.tmpdir"));
      new MachineProbe(tally, traffic::isStopped).run(folder);
    }
  }

  private void disturb(Schedule schedule, Tally tally) {
    if (team.isFirst() && !periods.isEmpty()) {
      Tasks.onOwnThread("bench-schedule", () -> schedule.run(tally.from())).run();
    }
  }

  /** Accounts for processor time over exactly the counted period, and kills a node if asked. */
  private void watch(Traffic traffic, Tally tally, Spending spending, Scrape early) {
    Runnable sample = team.isFirst() ? spending::sample : () -> {};
    Scrape before = workload.warmupSeconds() == 0 ? early : scrapeBefore(tally, early);
    Tasks.sleepUntil(tally.from());
    long clientCpu = traffic.cpuNanos();
    Instant from = Instant.now().minusNanos(System.nanoTime() - tally.from());
    result.put("measured_from_unix_millis", from.toEpochMilli());
    if (workload.warmupSeconds() > 0) {
      sample.run();
    }
    progress.accept(
        String.format(Locale.ROOT, "Measuring for %.0f s from %s", tally.seconds(), from));
    Double killAt = workload.killNodeAtSecond();
    if (killAt != null) {
      sampleUntil(tally.from() + (long) (killAt * 1e9), traffic, sample);
      String node = spending.killBusiest();
      result.put("killed_node", node);
      progress.accept("Killed " + node);
    }
    sampleUntil(tally.to(), traffic, sample);
    tally.add(Sum.CLIENT_CPU_NANOS, traffic.cpuNanos() - clientCpu);
    // No load came before the warm-up.
    double loaded = Math.min(workload.warmupSeconds(), (tally.from() - before.at) / 1e9);
    double share = tally.seconds() / (tally.seconds() + loaded);
    scrape()
        .nodes
        .forEach(
            (node, after) ->
                addGrowth(tally, before.nodes.getOrDefault(node, after), after, share));
  }

  /** Just outside the period, since a scrape is no part of the work. A late one is of no use. */
  private Scrape scrapeBefore(Tally tally, Scrape early) {
    Tasks.sleepUntil(tally.from() - SCRAPE_LEAD_NANOS);
    long at = System.nanoTime();
    var lead = new Scrape(team.isFirst() ? metrics.scrape() : Map.of(), at);
    boolean inTime = System.nanoTime() - tally.from() < (tally.to() - tally.from()) / 10;
    return inTime && lead.nodes.size() >= early.nodes.size() ? lead : early;
  }

  /** Tells of this process's share of one second in ten, once most of its answers are in. */
  private void narrate(Traffic traffic, Tally tally) {
    List<Tally> seconds = workload.fineTimeline() ? tally.slices() : List.of();
    for (int i = 0;
        i + NARRATED_ONE_IN / 2 < seconds.size() && !traffic.isStopped();
        i += NARRATED_ONE_IN) {
      traffic.awaitStop(seconds.get(i + NARRATED_ONE_IN / 2).to());
      Tally second = seconds.get(i);
      progress.accept(
          "  Second %s, in this process: %s commits, %s refused, p99s of %s ms"
              .formatted(
                  i,
                  second.get(Sum.COMMITS),
                  second.get(Sum.REFUSED),
                  Tally.LIMITED.stream()
                      .map(kind -> Math.round(second.millis(kind, 99)))
                      .toList()));
    }
  }

  private static void addGrowth(
      Tally tally, ToDoubleFunction<String> before, ToDoubleFunction<String> after, double share) {
    COUNTED_BY_NODES.forEach(
        (sum, metric) -> {
          double growth = after.applyAsDouble(metric) - before.applyAsDouble(metric);
          tally.add(sum, (long) (share * Math.max(0, growth)));
        });
  }

  private Scrape scrape() {
    long at = System.nanoTime();
    return new Scrape(team.isFirst() ? metrics.scrapePatiently() : Map.of(), at);
  }

  private void sampleUntil(long end, Traffic traffic, Runnable sample) {
    do {
      traffic.awaitStop(Math.min(end, System.nanoTime() + servers.samplePeriod().toNanos()));
      sample.run();
    } while (System.nanoTime() < end && !traffic.isStopped());
  }

  /** Without churn no fork happens during the mix, so some are timed after it. */
  private void timeQuietForks(Scenarios scenarios, Tally tally) {
    for (int i = 0; i < QUIET_FORKS; i++) {
      String name = scenarios.prefix() + "quiet-" + i;
      long start = System.nanoTime();
      scenarios.main().branch().fork(name);
      tally.time(Tally.Kind.FORK, System.nanoTime() - start);
      Patience.delete(database, name);
    }
  }

  private void check(Scenarios scenarios, Audit audit) {
    progress.accept("Checking the answers");
    result.add("edits_read_back", team.sum("edits", findings.count("the samples", audit::finish)));
    progress.accept("Checking the amounts");
    long amounts =
        findings.count(
            "the amounts", () -> Amounts.check(scenarios, !venue.loaded(), team, findings));
    result.add("amounts_checked", team.sum("amounts", amounts));
  }

  private void discard(Scenarios scenarios) {
    if (team.isFirst()) {
      scenarios.deleteForks(database);
    }
  }

  private String describe(double operationsPerSecond) {
    double share = workload.mix().commitShare();
    return share == 0
        ? String.format(Locale.ROOT, "%,.0f reads/s", operationsPerSecond)
        : String.format(Locale.ROOT, "%,.0f commits/s", operationsPerSecond * share);
  }
}
