package org.branchgraph.cli.rigs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.branchgraph.bench.Bench;
import org.branchgraph.bench.Period;
import org.branchgraph.bench.Progress;
import org.branchgraph.bench.Result;
import org.branchgraph.bench.Scratch;
import org.branchgraph.bench.Tools;
import org.branchgraph.bench.Venue;
import org.branchgraph.bench.Workload;
import org.branchgraph.bench.WorkloadFile;
import org.branchgraph.cli.common.UsageException;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Config;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = "Run a workload file, check the answers, and report throughput and latency.")
public final class BenchCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Parameters(paramLabel = "FILE", description = "The workload, such as workloads/night.json.")
  private Path file;

  @Option(
      names = "--set",
      paramLabel = "FIELD=VALUE",
      description = "Override a field, such as graph.entities=1000000.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--nodes", description = "The size of the fresh local cluster. Default: 3.")
  private @Nullable Integer nodes;

  @Option(names = "--port", description = "Its first port. Default: a free one.")
  private int port;

  @Option(names = "--server-cores", paramLabel = "LIST", description = "Pin its nodes, as in 0-11.")
  private @Nullable String serverCores;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For its nodes' JVMs; repeats.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--no-tls",
      description = "Let its clients go without TLS, to compare with a store that has none.")
  private boolean noTls;

  @Option(names = "--client-cores", paramLabel = "LIST", description = "Pin this generator.")
  private @Nullable String clientCores;

  @Option(
      names = "--streams",
      description =
          "Connections to each node. Default: one for two of the generator's cores, up to 4.")
  private int streams;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Use this running cluster instead.")
  private @Nullable Path config;

  @Option(
      names = "--partner",
      paramLabel = "FILE",
      description = "The cluster to sync to. Default: a fresh local one.")
  private @Nullable Path partner;

  @Option(
      names = "--loaded",
      description = "The running cluster holds this workload's basin already.")
  private boolean loaded;

  @Option(
      names = "--rehearse",
      description = "Warm this generator up on three nodes of its own, while the forks are made.")
  private boolean rehearse;

  @Option(
      names = "--parts",
      description = "How many generator processes share the run. Default: 1.")
  private int parts = 1;

  @Option(names = "--part", description = "Which of them this is, from 0. Part 0 reports.")
  private int part;

  @Option(names = "--run", paramLabel = "NAME", description = "A new name, the same for all parts.")
  private @Nullable String run;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Keep the figures so far in this file, as JSON.")
  private @Nullable Path out;

  @Option(
      names = "--disturb",
      paramLabel = "KIND[=SECONDS]",
      split = ",",
      description =
          "Measure a period for each in turn: none, stalls, limp, slow-disk, packet-loss, freeze,"
              + " kill, restart, power-cut, cold-start, overload or sweep.")
  private List<String> disturbances = new ArrayList<>();

  @Option(
      names = "--python",
      paramLabel = "PROGRAM",
      description = "Run each caller of a paced workload in a process of this Python.")
  private @Nullable String python;

  private final class Reporter implements Progress {
    @Override
    public void accept(String line) {
      output.progress(line);
    }

    @Override
    public void phaseEnded(Result sofar) {
      save(sofar.figuresSoFar());
    }
  }

  @Override
  public Integer call() throws IOException {
    List<Period> periods = disturbances.stream().map(Period::parse).toList();
    Workload workload = WorkloadFile.read(file, overridesFor(periods));
    refuseContradictions(workload);
    periods.forEach(period -> period.requireFits(workload));
    if (periods.stream().anyMatch(Period::strikesNodes)) {
      requireNodesToStrike();
    }
    save(Map.of());
    Result result;
    try (var scratch = new Scratch(port)) {
      Venue venue = prepare(workload, periods, scratch);
      result =
          Trouble.keepingLogs(
              scratch,
              output,
              () -> Bench.run(workload, periods, venue, new Reporter()),
              r -> r.problems().isEmpty());
    }
    Map<String, Object> figures =
        part == 0 ? result.figures() : Map.of("checks_passed", result.problems().isEmpty());
    save(figures);
    output.result(figures, asText(figures, ""));
    return result.problems().isEmpty() ? 0 : 1;
  }

  private Map<String, String> overridesFor(List<Period> periods) {
    if (periods.isEmpty()) {
      return overrides;
    }
    if (overrides.containsKey("seconds")) {
      throw new UsageException("--disturb sets the seconds; write them there, as in none=60");
    }
    Map<String, String> all = new LinkedHashMap<>(overrides);
    all.put("seconds", Long.toString(periods.stream().mapToLong(Period::seconds).sum()));
    all.put("fine_timeline", "true");
    return all;
  }

  private void requireNodesToStrike() {
    int count = Objects.requireNonNullElse(nodes, 3);
    if (config != null) {
      count =
          LocalCluster.specOf(folderOf(config))
              .filter(spec -> spec.site() == null)
              .map(ClusterSpec::nodes)
              .orElse(0);
    }
    if (count < 3 || (config != null && !config.endsWith("client.json")) || parts != 1) {
      throw new UsageException(
          "only a local cluster of 3 nodes or more can be disturbed, by one generator:"
              + " a fresh one, or with --config the client.json in the folder that `up` made");
    }
  }

  private static Path folderOf(Path config) {
    return config.toAbsolutePath().resolveSibling(".");
  }

  private void save(Map<String, Object> figures) {
    if (out != null && part == 0) {
      try {
        Files.writeString(out, Output.toJsonLine(figures));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void refuseContradictions(Workload workload) {
    if (loaded && workload.sync() && workload.syncBatch() != null) {
      throw new UsageException("sync_batch needs a main that is still empty; leave out --loaded");
    }
    if (config == null && (loaded || parts != 1)) {
      throw new UsageException("--loaded and --parts are for a running cluster; pass --config");
    }
    if (config != null
        && (nodes != null || serverCores != null || !jvmOptions.isEmpty() || noTls)) {
      throw new UsageException(
          "--nodes, --server-cores, --jvm-option and --no-tls are for a fresh cluster;"
              + " leave out --config");
    }
    if (config != null && workload.killNodeAtSecond() != null) {
      throw new UsageException("kill_node_at_second needs a fresh cluster; leave out --config");
    }
    if (workload.killNodeAtSecond() != null && nodes != null && nodes < 3) {
      throw new UsageException("kill_node_at_second needs at least 3 nodes");
    }
    if (python != null && !workload.paced()) {
      throw new UsageException("--python is for a workload that sets paced");
    }
    if (part < 0 || part >= parts || (parts > 1 && run == null)) {
      throw new UsageException(
          "give each process --run NAME, --parts N and a --part from 0 to N-1");
    }
  }

  private Venue prepare(Workload workload, List<Period> periods, Scratch scratch) {
    List<String> tls = noTls ? List.of() : List.of("--tls");
    ClusterSpec spec = ClusterSpec.defaults().withCores(serverCores).withNodeOptions(tls);
    List<ClusterSpec> specs = new ArrayList<>();
    if (config == null) {
      int count = Objects.requireNonNullElse(nodes, 3);
      ClusterSpec tested =
          spec.withNodes(count)
              .withJvmOptions(jvmOptions)
              .withNodeOptions(
                  Stream.concat(tls.stream(), workload.nodeOptions(count).stream()).toList());
      boolean collects = workload.gc() || periods.stream().anyMatch(Period::sweeps);
      specs.add(collects ? tested.withRetention(Venue.RETENTION) : tested);
    }
    boolean ownPartner = workload.sync() && partner == null && part == 0;
    if (ownPartner) {
      specs.add(spec);
    }
    if (!specs.isEmpty()) {
      output.progress("Starting " + specs.stream().mapToInt(ClusterSpec::nodes).sum() + " nodes");
    }
    List<LocalCluster> started = scratch.start(specs);
    // Only now, or the nodes would inherit it.
    if (clientCores != null) {
      Tools.pinThisProcess(clientCores);
    }
    Path clientJson = config != null ? config : started.getFirst().clientConfig();
    Config tested = Config.load(clientJson);
    Path mirror = ownPartner ? started.getLast().clientConfig() : partner;
    return new Venue(
        tested.withStreams(
            streams > 0
                ? streams
                : Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4)),
        config == null ? started.getFirst() : null,
        periods.stream().anyMatch(Period::strikesNodes)
            ? LocalCluster.open(folderOf(clientJson))
            : null,
        mirror == null ? null : Config.load(mirror),
        run != null ? run : "bench" + Integer.toHexString(ThreadLocalRandom.current().nextInt()),
        part,
        parts,
        loaded,
        rehearse,
        python == null ? null : new Venue.Python(python, clientJson));
  }

  private static String asText(Map<?, ?> figures, String indent) {
    var text = new StringBuilder();
    figures.forEach(
        (name, value) -> {
          if (value instanceof Map<?, ?> group && indent.isEmpty()) {
            text.append(name).append('\n').append(asText(group, "  "));
          } else if (name.equals("periods") && value instanceof List<?> periods) {
            periods.forEach(one -> text.append("period\n").append(asText((Map<?, ?>) one, "  ")));
          } else if (!name.toString().endsWith("timeline")) {
            text.append("%-28s %s%n".formatted(indent + name, value));
          }
        });
    return text.toString();
  }
}
