package org.branchgraph.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.jspecify.annotations.Nullable;

/** Goes through the periods: disturbs each, and notes what the nodes spent in it. */
final class Schedule {
  /** What was done in a period, by the names that the result has for it, and what it cost. */
  private record Entry(Map<String, Object> done, double cpuSeconds, double compilerSeconds) {}

  private final List<Period> periods;
  private final @Nullable LocalCluster cluster;
  private final Garbage garbage;
  private final Database database;
  private final Servers servers;
  private final Spending spending;
  private final SplittableRandom random;
  private final Progress progress;
  private final Map<String, Double> compilerSecondsByThread = new HashMap<>();
  private final List<Entry> entries = new ArrayList<>();

  Schedule(
      List<Period> periods,
      @Nullable LocalCluster cluster,
      Garbage garbage,
      Database database,
      Servers servers,
      SplittableRandom random,
      Progress progress) {
    this.periods = periods;
    this.cluster = cluster;
    this.garbage = garbage;
    this.database = database;
    this.servers = servers;
    this.spending = new Spending(servers);
    this.random = random;
    this.progress = progress;
  }

  /** The first period begins at this reading of {@link System#nanoTime}. */
  void run(long from) {
    try (NodeFaults faults =
        cluster == null ? null : new NodeFaults(cluster, database, random, this::sample)) {
      Tasks.sleepUntil(from);
      sample();
      long start = from;
      for (Period period : periods) {
        long end = start + SECONDS.toNanos(period.seconds());
        double cpu = cpuSeconds();
        double compiler = compilerSeconds();
        progress.accept("  Period of " + period.seconds() + " s: " + period.disturbance());
        long quiet = SECONDS.toNanos(Period.QUIET_SECONDS);
        Map<String, Object> done = Map.of();
        if (period.sweeps()) {
          done = garbage.sweep(start + quiet, end - quiet);
        } else if (faults != null && period.strikesNodes()) {
          done = faults.strike(period.disturbance(), start + quiet, end - quiet);
        }
        Tasks.sleepUntil(end);
        sample();
        entries.add(new Entry(done, cpuSeconds() - cpu, compilerSeconds() - compiler));
        start = end;
      }
    }
  }

  /** One map for each period. The tally has a slice for each second. */
  List<Map<String, Object>> figures(Tally tally) {
    List<Map<String, Object>> all = new ArrayList<>();
    int first = 0;
    for (Period period : periods) {
      Entry entry = entries.get(all.size());
      Tally span = tally.span(first, first + period.seconds());
      long commits = span.get(Tally.Sum.COMMITS);
      Map<String, Object> figures = new LinkedHashMap<>();
      figures.put("disturbance", period.disturbance().toString());
      figures.put("from_second", first);
      figures.put("seconds", period.seconds());
      figures.putAll(entry.done);
      figures.putAll(PeriodFigures.of(span));
      figures.put("server_micros_per_commit", microsEach(entry.cpuSeconds, commits));
      if (servers instanceof LocalServers) {
        figures.put("compiler_micros_per_commit", microsEach(entry.compilerSeconds, commits));
      }
      all.add(figures);
      first += period.seconds();
    }
    return all;
  }

  private static long microsEach(double seconds, long commits) {
    return Math.round(Result.ratio(seconds * 1e6, commits));
  }

  private void sample() {
    spending.sample();
    if (servers instanceof LocalServers local) {
      compilerSecondsByThread.putAll(local.compilerSeconds());
    }
  }

  private double cpuSeconds() {
    return spending.cpuSeconds().stream().mapToDouble(Double::doubleValue).sum();
  }

  private double compilerSeconds() {
    return compilerSecondsByThread.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
