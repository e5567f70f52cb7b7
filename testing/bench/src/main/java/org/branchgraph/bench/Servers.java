package org.branchgraph.bench;

import java.time.Duration;
import java.util.Map;

/** The node processes under test. */
sealed interface Servers permits LocalServers, RemoteServers {
  /** A process's running totals, and its memory now. */
  record Usage(double cpuSeconds, long writtenBytes, long rssBytes) {}

  /** By name, for the nodes that are running. */
  Map<String, Usage> usage();

  Duration samplePeriod();

  void kill(String node);
}
