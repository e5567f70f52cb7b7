package org.branchgraph.bench;

import com.google.common.collect.ImmutableMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.api.Pass;
import org.branchgraph.bench.Tally.Kind;
import org.branchgraph.bench.Tally.Max;
import org.branchgraph.bench.Tally.Sum;

/** The figures of a run, by the names that docs/reference/benchmark.md explains. */
public final class Result {
  private final Map<String, Object> figures = Collections.synchronizedMap(new LinkedHashMap<>());
  private List<String> problems = List.of();

  Result() {}

  /** Numbers, text, lists and maps, in the order in which they should be shown. */
  public Map<String, Object> figures() {
    var all = new LinkedHashMap<>(figures);
    all.put("checks_passed", problems.isEmpty());
    all.put("problems", problems);
    return all;
  }

  /** Without the verdict, which a run has only at its end. */
  public Map<String, Object> figuresSoFar() {
    synchronized (figures) {
      var all = new LinkedHashMap<>(figures);
      all.put("problems", problems);
      return all;
    }
  }

  /** A figure that the run has, to the nearest whole number. */
  public long count(String name) {
    return Math.round(((Number) Objects.requireNonNull(figures.get(name), name)).doubleValue());
  }

  /** The checks that failed. */
  public List<String> problems() {
    return problems;
  }

  void setProblems(List<String> found) {
    problems = List.copyOf(found);
  }

  void put(String name, Object value) {
    figures.put(name, value instanceof Double number ? rounded(number) : value);
  }

  void add(String name, long amount) {
    figures.merge(name, amount, (sum, more) -> (Long) sum + (Long) more);
  }

  void putTraffic(Tally tally, Workload workload) {
    boolean oneRequest = workload.strong().oneRequest();
    put("commits_per_second", tally.perSecond(Sum.COMMITS));
    put("reads_per_second", tally.perSecond(Sum.READS));
    Map<String, Object> latencies = new LinkedHashMap<>();
    for (Kind kind : Kind.values()) {
      if (kind != Kind.UPSTREAM || tally.count(kind) > 0) {
        String suffix = oneRequest && kind == Kind.STRONG ? "_one_request" : "";
        latencies.put(Tally.nameOf(kind) + suffix, latency(tally, kind));
      }
    }
    put("latency_ms", latencies);
    put("limits_met", tally.misses().isEmpty());
    put("limits_missed", tally.misses());
    put("errors", tally.get(Sum.REFUSED));
    put("overloaded", tally.isOverloaded());
    put("strong_retry_share", ratio(tally.get(Sum.STRONG_RETRIES), tally.get(Sum.STRONG_ATTEMPTS)));
    put("links_per_read", ratio(tally.get(Sum.LINKS_READ), tally.get(Sum.LINK_READS)));
    put("remote_reads_per_commit", ratio(tally.get(Sum.REMOTE_READS), tally.get(Sum.COMMITS)));
    put("packets_per_commit", ratio(tally.get(Sum.PACKETS), tally.get(Sum.COMMITS)));
    put("weak_lag_ms_max", tally.get(Max.LAG_NANOS) / 1e6);
    put("longest_commit_gap_ms", tally.get(Max.COMMIT_GAP_NANOS) / 1e6);
    if (workload.paced()) {
      put(
          "scenarios_on_pace_share",
          ratio(tally.get(Sum.SCENARIOS_ON_PACE), tally.get(Sum.PACED_SCENARIOS)));
      put("behind_pace_ms_max", tally.get(Max.BEHIND_PACE_NANOS) / 1e6);
    }
    put("client_cpu_seconds", tally.get(Sum.CLIENT_CPU_NANOS) / 1e9);
    put(
        "client_micros_per_commit",
        ratio(tally.get(Sum.CLIENT_CPU_NANOS) / 1e3, tally.get(Sum.COMMITS)));
    put(
        "timeline",
        tally.slices().stream()
            .map(slice -> moment(slice, tally.from(), workload.fineTimeline()))
            .toList());
  }

  private static Map<String, Object> moment(Tally slice, long start, boolean isFine) {
    Map<String, Object> moment = new LinkedHashMap<>();
    moment.put("second", Math.round((slice.from() - start) / 1e9));
    moment.put("commits_per_second", Math.round(slice.perSecond(Sum.COMMITS)));
    for (Kind kind : Tally.LIMITED) {
      moment.put(Tally.nameOf(kind) + "_p99_ms", Math.round(slice.millis(kind, 99)));
    }
    moment.put("errors", slice.get(Sum.REFUSED));
    moment.put("weak_lag_ms_max", Math.round(slice.get(Max.LAG_NANOS) / 1e6));
    moment.put("longest_commit_gap_ms", Math.round(slice.get(Max.COMMIT_GAP_NANOS) / 1e6));
    if (isFine) {
      moment.put("machine", MachineProbe.figures(slice));
      Tally.LIMITED.forEach(kind -> moment.put(Tally.nameOf(kind) + "_ms", slice.histogram(kind)));
    }
    return moment;
  }

  void putSpending(Spending spending, long commits) {
    List<Double> byNode = spending.cpuSeconds().stream().sorted().toList();
    double cpuSeconds = byNode.stream().mapToDouble(Double::doubleValue).sum();
    put("nodes_measured", byNode.size());
    put("server_cpu_seconds", cpuSeconds);
    put("commits_per_core_second", ratio(commits, cpuSeconds));
    put("server_micros_per_commit", ratio(cpuSeconds * 1e6, commits));
    if (!byNode.isEmpty()) {
      put("busiest_to_median_node_cpu", ratio(byNode.getLast(), byNode.get(byNode.size() / 2)));
    }
    put("disk_bytes_per_commit", ratio(spending.writtenBytes(), commits));
    put("node_rss_bytes_max", spending.rssBytesMax());
  }

  void putPasses(List<Pass> passes) {
    double seconds = passes.stream().mapToDouble(Pass::getSeconds).sum();
    put("gc_passes", passes.size());
    put("gc_seconds_per_pass", ratio(seconds, passes.size()));
    put("gc_links_per_second", ratio(passes.stream().mapToLong(Pass::getLinks).sum(), seconds));
  }

  void putEachPass(List<Pass> passes) {
    put("gc_timeline", passes.stream().map(Result::describe).toList());
  }

  private static Map<String, Object> describe(Pass pass) {
    return ImmutableMap.of(
        "started_unix_millis", pass.getStartedUnixMillis(),
        "seconds", rounded(pass.getSeconds()),
        "workers", pass.getWorkers(),
        "collected", pass.getCollected());
  }

  /** Of the whole run, since the pass that removes the garbage often ends in the warm-up. */
  void putLongestPass(Pass pass) {
    Map<String, Object> seconds = new LinkedHashMap<>();
    seconds.put("all", rounded(pass.getSeconds()));
    pass.getStepsList().forEach(step -> seconds.put(step.getName(), rounded(step.getSeconds())));
    put("gc_longest_pass_seconds", seconds);
  }

  static Map<String, Object> latency(Tally tally, Kind kind) {
    Map<String, Object> latency = new LinkedHashMap<>();
    latency.put("p50", tally.millis(kind, 50));
    latency.put("p99", tally.millis(kind, 99));
    latency.put("p999", tally.millis(kind, 99.9));
    latency.put("max", tally.millis(kind, 100));
    latency.put("count", tally.count(kind));
    return latency;
  }

  static double ratio(double amount, double per) {
    return per == 0 ? 0 : amount / per;
  }

  private static double rounded(double number) {
    double scale = number >= 100 ? 1 : 10_000;
    return Math.round(number * scale) / scale;
  }
}
