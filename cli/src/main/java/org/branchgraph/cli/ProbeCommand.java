package org.branchgraph.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.branchgraph.bench.Scratch;
import org.branchgraph.bench.Tools;
import org.branchgraph.bench.probe.Probe;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "probe", description = "Time single features on a fresh local cluster.")
final class ProbeCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Parameters(paramLabel = "PROBE", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Probe> probes = new ArrayList<>();

  @Option(
      names = "--period",
      paramLabel = "TIME",
      description = "How long to time each figure. Default: 3s.")
  private Duration period = Duration.ofSeconds(3);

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
    try (var scratch = new Scratch(port)) {
      LocalCluster cluster =
          scratch.start(List.of(ClusterSpec.defaults().withCores(serverCores))).getFirst();
      if (clientCores != null) {
        Tools.pinThisProcess(clientCores);
      }
      try (Database database = cluster.connect()) {
        for (Probe probe : probes.isEmpty() ? EnumSet.allOf(Probe.class) : EnumSet.copyOf(probes)) {
          output.progress("Probing " + probe.name().toLowerCase(Locale.ROOT));
          figures.putAll(probe.run(database, period));
        }
      }
    }
    var text = new StringBuilder();
    figures.forEach(
        (name, value) -> text.append(String.format(Locale.ROOT, "%-28s %.2f%n", name, value)));
    output.result(figures, text.toString());
    return 0;
  }
}
