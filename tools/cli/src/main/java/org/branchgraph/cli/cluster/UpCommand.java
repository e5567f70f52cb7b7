package org.branchgraph.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import org.branchgraph.cli.common.Durations;
import org.branchgraph.cli.common.LastCluster;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.client.Config;
import org.branchgraph.local.ClusterMemory;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start a local cluster, one process per node.",
      "Run again, it starts the nodes that are down; options left out stay as they were."
    })
public final class UpCommand implements Callable<Integer> {
  private record Started(String name, String address, String dir, long pid) {
    Started(LocalNode node) {
      this(node.name(), node.address(), node.dir().toString(), node.pid());
    }
  }

  private record Result(List<Started> nodes, String config) {}

  private static final class SiteOptions {
    @Option(
        names = "--address",
        paramLabel = "HOST",
        required = true,
        description = "This machine's name or address.")
    String address;

    @Option(
        names = "--credentials",
        required = true,
        paramLabel = "DIR",
        description = "The folder that `certs` made, with client.json and this host's part.")
    Path credentials;

    @Option(
        names = "--seeds",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "As for `node`.")
    List<String> seeds;

    @Option(names = "--founders", paramLabel = "N", description = "As for `node`.")
    int founders;

    ClusterSpec.Site toSite() {
      return new ClusterSpec.Site(
          address, credentials.toAbsolutePath().toString(), seeds, founders);
    }
  }

  @Mixin private Output output;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's folder. Default: ~/.local/state/branchgraph/cluster.")
  private @Nullable Path dir;

  @Option(names = "--nodes", paramLabel = "N", description = "Default: 3. More adds nodes.")
  private @Nullable Integer nodes;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "1, 3 or 5. Default: 3, or 1 with fewer than three nodes.")
  private @Nullable Integer replicas;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Node i uses four from PORT + 10i. Default: 7400.")
  private @Nullable Integer port;

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "How long the past stays readable. Default: 24h.")
  private @Nullable Duration retention;

  @Option(names = "--own-addresses", description = "Give node i the address 127.0.0.(i+2).")
  private @Nullable Boolean ownAddresses;

  @Option(names = "--cores", paramLabel = "LIST", description = "Pin to cores, such as 0-3,8.")
  private @Nullable String cores;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For each node's JVM.")
  private @Nullable List<String> jvmOptions;

  @Option(names = "--node-option", paramLabel = "OPTION", description = "For each `node`.")
  private @Nullable List<String> nodeOptions;

  @ArgGroup(exclusive = false, heading = "%nTo run this machine's part of a larger cluster:%n")
  private @Nullable SiteOptions site;

  @Override
  public Integer call() throws IOException {
    Path folder = dir != null ? dir : LastCluster.defaultDir();
    ClusterSpec spec = applyOptions(LocalCluster.specOf(folder).orElse(ClusterSpec.defaults()));
    output.progress("Starting the cluster in " + folder + "...");
    LocalCluster cluster = LocalCluster.up(folder, spec);
    if (cluster.nodes().size() > spec.nodes()) {
      output.progress("The cluster keeps its " + cluster.nodes().size() + " nodes.");
    }
    try {
      LastCluster.remember(cluster.dir());
    } catch (IOException e) {
      output.progress("Other commands will need --config: could not write " + e.getMessage());
    }
    try {
      ClusterMemory.enlistAndFreeDeleted(LastCluster.stateDir().resolve("memories"), cluster);
    } catch (IOException | UncheckedIOException e) {
      output.progress("Deleted clusters may leave files in /dev/shm: " + e.getMessage());
    }

    List<Started> started = cluster.nodes().stream().map(Started::new).toList();
    TextTable table = new TextTable("NODE", "ADDRESS", "PID", "FOLDER");
    started.forEach(node -> table.row(node.name(), node.address(), node.pid(), node.dir()));
    String config = cluster.clientConfig().toString();
    String console =
        ConsoleAddress.line(started.getFirst().address(), Config.load(cluster.clientConfig()));
    output.result(
        new Result(started, config),
        table + "Serving. Clients connect with " + config + "\n" + console);
    return 0;
  }

  private ClusterSpec applyOptions(ClusterSpec base) {
    ClusterSpec spec = apply(base, nodes, ClusterSpec::withNodes);
    spec = apply(spec, replicas, ClusterSpec::withReplicas);
    spec = apply(spec, port, ClusterSpec::withPort);
    spec = apply(spec, retention, (s, time) -> s.withRetention(Durations.format(time)));
    spec = apply(spec, ownAddresses, ClusterSpec::withOwnAddresses);
    spec = apply(spec, cores, ClusterSpec::withCores);
    spec = apply(spec, jvmOptions, ClusterSpec::withJvmOptions);
    spec = apply(spec, nodeOptions, ClusterSpec::withNodeOptions);
    return apply(spec, site, (s, options) -> s.withSite(options.toSite()));
  }

  private static <T> ClusterSpec apply(
      ClusterSpec spec, @Nullable T option, BiFunction<ClusterSpec, T, ClusterSpec> with) {
    return option == null ? spec : with.apply(spec, option);
  }
}
