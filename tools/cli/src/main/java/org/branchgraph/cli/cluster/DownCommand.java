package org.branchgraph.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.branchgraph.cli.common.LastCluster;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Words;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop a local cluster. Its data stays, for the next `up`.")
public final class DownCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's folder. Default: the one last started.")
  private @Nullable Path dir;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = LocalCluster.open(dir != null ? dir : LastCluster.dir());
    long running = cluster.nodes().stream().filter(LocalNode::isRunning).count();
    cluster.down();
    output.result(
        Map.of("stopped", running),
        "Stopped %s in %s".formatted(Words.count(running, "node"), cluster.dir()));
    return 0;
  }
}
