package org.branchgraph.bench;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;

/** Nodes anywhere, read through their metrics. */
record RemoteServers(NodeMetrics metrics) implements Servers {
  @Override
  public Map<String, Usage> usage() {
    return Maps.transformValues(
        metrics.scrape(),
        node ->
            new Usage(
                node.applyAsDouble("process_cpu_seconds_total"),
                (long) node.applyAsDouble("process_disk_written_bytes_total"),
                (long) node.applyAsDouble("process_resident_memory_bytes")));
  }

  /** A scrape costs a node as much as a second of rest. */
  @Override
  public Duration samplePeriod() {
    return Duration.ofSeconds(30);
  }

  @Override
  public void kill(String node) {
    throw new UnsupportedOperationException("only a local cluster's nodes can be killed");
  }
}
