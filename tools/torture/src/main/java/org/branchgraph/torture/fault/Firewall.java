package org.branchgraph.torture.fault;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.branchgraph.bench.Tools;
import org.branchgraph.local.LocalNode;

/**
 * Drops packets between a local cluster's nodes, with nftables. Its rules name those nodes' own
 * loopback addresses and peer ports, and live in a table that exists only during a cut.
 */
final class Firewall {
  private final String table =
      "inet branchgraph_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  private boolean cutting;
  private boolean exiting;

  /** Nothing that {@code from} sends reaches {@code to}. */
  record Cut(LocalNode from, LocalNode to) {}

  Firewall() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::exit));
  }

  /** Why this process cannot cut connections, if it cannot. */
  Optional<String> obstacle() {
    try {
      cut(List.of());
      heal();
      return Optional.empty();
    } catch (UncheckedIOException e) {
      return Optional.of(String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  synchronized void cut(List<Cut> cuts) {
    if (exiting) {
      return;
    }
    var script = new StringBuilder("add table " + table);
    script.append("; add chain " + table + " cuts { type filter hook input priority 0; }");
    for (Cut cut : cuts) {
      String rule =
          "; add rule %s cuts iifname lo ip saddr %s ip daddr %s"
              .formatted(table, hostOf(cut.from), hostOf(cut.to));
      script.append(rule + " tcp dport " + peerPortOf(cut.to) + " drop");
      script.append(rule + " tcp sport " + peerPortOf(cut.from) + " drop");
    }
    Tools.run("nft", script.toString());
    cutting = true;
  }

  synchronized void heal() {
    if (cutting) {
      Tools.run("nft", "delete table " + table);
      cutting = false;
    }
  }

  private synchronized void exit() {
    exiting = true;
    heal();
  }

  private static String hostOf(LocalNode node) {
    return node.address().split(":")[0];
  }

  private static int peerPortOf(LocalNode node) {
    return Integer.parseInt(node.address().split(":")[1]) + 1;
  }
}
