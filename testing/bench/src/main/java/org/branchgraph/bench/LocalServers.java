package org.branchgraph.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Processes;

/** Nodes on this machine, read through {@code /proc}. */
record LocalServers(LocalCluster cluster) implements Servers {
  private static final String WRITTEN = "write_bytes: ";

  @Override
  public Map<String, Usage> usage() {
    Map<String, Usage> usage = new HashMap<>();
    for (LocalNode node : cluster.nodes()) {
      long pid = node.pid();
      if (pid != 0) {
        usage.put(node.name(), new Usage(node.cpuSeconds(), writtenBytes(pid), node.rssBytes()));
      }
    }
    return usage;
  }

  /** The processor time of each compiler thread that the nodes have now, by the thread's id. */
  Map<String, Double> compilerSeconds() {
    Map<String, Double> seconds = new HashMap<>();
    cluster.nodes().forEach(node -> seconds.putAll(Processes.compilerSeconds(node.pid())));
    return seconds;
  }

  @Override
  public Duration samplePeriod() {
    return Duration.ofSeconds(2);
  }

  @Override
  public void kill(String node) {
    cluster.nodes().stream().filter(n -> n.name().equals(node)).forEach(LocalNode::kill);
  }

  private static long writtenBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "io")).stream()
          .filter(line -> line.startsWith(WRITTEN))
          .mapToLong(line -> Long.parseLong(line.substring(WRITTEN.length())))
          .sum();
    } catch (IOException notAccounted) {
      return 0;
    }
  }
}
