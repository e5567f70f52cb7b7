package org.branchgraph.bench;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** What the nodes used between the first sample and the last. Belongs to one thread. */
final class Spending {
  private final Servers servers;
  private final Map<String, Servers.Usage> last = new HashMap<>();
  private final Map<String, Double> cpuSeconds = new HashMap<>();
  private long writtenBytes;
  private long rssBytesMax;

  Spending(Servers servers) {
    this.servers = servers;
  }

  void sample() {
    servers.usage().forEach(this::add);
  }

  /** Kills the node that has used the most processor time, and returns its name. */
  String killBusiest() {
    sample();
    String node = Collections.max(cpuSeconds.entrySet(), Map.Entry.comparingByValue()).getKey();
    servers.kill(node);
    return node;
  }

  /** By node, for those that answered. */
  Collection<Double> cpuSeconds() {
    return cpuSeconds.values();
  }

  long writtenBytes() {
    return writtenBytes;
  }

  long rssBytesMax() {
    return rssBytesMax;
  }

  private void add(String node, Servers.Usage now) {
    Servers.Usage before = Objects.requireNonNullElse(last.put(node, now), now);
    if (now.cpuSeconds() < before.cpuSeconds()) {
      before = new Servers.Usage(0, 0, 0); // The process was restarted.
    }
    cpuSeconds.merge(node, now.cpuSeconds() - before.cpuSeconds(), Double::sum);
    writtenBytes += now.writtenBytes() - before.writtenBytes();
    rssBytesMax = Math.max(rssBytesMax, now.rssBytes());
  }
}
