package org.branchgraph.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.branchgraph.bench.Scratch;
import org.branchgraph.bench.Tools;
import org.branchgraph.bench.probe.Probe;
import org.branchgraph.bench.probe.Setting;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.Processes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "probe", description = "Time single features on fresh local clusters.")
public final class ProbeCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Parameters(paramLabel = "PROBE", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Probe> probes = new ArrayList<>();

  @Option(
      names = "--period",
      paramLabel = "TIME",
      description = "How long to time each figure. Default: 3s.")
  private Duration period = Duration.ofSeconds(3);

  @Option(
      names = "--scale",
      paramLabel = "SHARE",
      description = "Shrink or grow the graphs of pass, sweep, ring, hub and sync. Default: 1.")
  private double scale = 1;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For the nodes. Repeats.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The cluster's first port. Default: a free one.")
  private int port;

  @Option(names = "--server-cores", paramLabel = "LIST", description = "Pin the nodes, as in 0-11.")
  private @Nullable String serverCores;

  @Option(names = "--client-cores", paramLabel = "LIST", description = "Pin the client.")
  private @Nullable String clientCores;

  @Override
  public Integer call() throws IOException {
    Map<String, Double> figures = new LinkedHashMap<>();
    String cores = serverCores;
    if (clientCores != null) {
      // The nodes would otherwise inherit the client's.
      cores = Objects.requireNonNullElse(cores, Processes.cores(ProcessHandle.current().pid()));
      Tools.pinThisProcess(clientCores);
    }
    ClusterSpec spec = ClusterSpec.defaults().withCores(cores).withJvmOptions(jvmOptions);
    for (Probe probe : probes.isEmpty() ? EnumSet.allOf(Probe.class) : EnumSet.copyOf(probes)) {
      output.progress("Probing " + probe.name().toLowerCase(Locale.ROOT));
      figures.putAll(run(probe, spec));
    }
    var text = new StringBuilder();
    figures.forEach(
        (name, value) -> text.append(String.format(Locale.ROOT, "%-32s %.2f%n", name, value)));
    output.result(figures, text.toString());
    return 0;
  }

  private Map<String, Double> run(Probe probe, ClusterSpec spec) throws IOException {
    List<Database> databases = new ArrayList<>();
    try (var scratch = new Scratch(port)) {
      try {
        scratch.start(probe.clusters(spec)).forEach(cluster -> databases.add(cluster.connect()));
        return probe.run(new Setting(databases, period, scale));
      } finally {
        databases.forEach(Database::close);
      }
    }
  }
}
