package org.branchgraph.bench;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Processes;
import org.branchgraph.local.Processes.Socket;

/**
 * Drops packets of a local cluster's nodes, with nftables. Its rules name those nodes' own loopback
 * addresses and ports, and live in a table that exists only during a cut.
 */
public final class Firewall {
  private static final Pattern COUNTER = Pattern.compile("counter packets (\\d+)");

  private final String table =
      "inet branchgraph_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  private boolean cutting;
  private boolean exiting;

  /** Nothing that {@code from} sends reaches {@code to}. */
  public record Cut(LocalNode from, LocalNode to) {}

  public Firewall() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::exit));
  }

  /** Why this process cannot cut connections, if it cannot. */
  public Optional<String> obstacle() {
    try {
      cut(List.of());
      heal();
      return Optional.empty();
    } catch (UncheckedIOException e) {
      return Optional.of(String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  public void cut(List<Cut> cuts) {
    List<String> matches = new ArrayList<>();
    for (Cut cut : cuts) {
      String hosts = "ip saddr %s ip daddr %s".formatted(hostOf(cut.from), hostOf(cut.to));
      matches.add(hosts + " tcp dport " + peerPortOf(cut.to));
      matches.add(hosts + " tcp sport " + peerPortOf(cut.from));
    }
    drop(matches);
  }

  /**
   * Loses packets at random, both ways: at the node's own ports, and on the connections that it has
   * made so far. Those can only be told by their ports, since all nodes may have one address.
   */
  void lose(LocalNode node, int percent) {
    List<Socket> sockets = Processes.sockets(node.pid());
    Set<Integer> listening =
        sockets.stream().filter(s -> s.remotePort() == 0).map(Socket::localPort).collect(toSet());
    String own = listening.stream().map(String::valueOf).collect(joining(", ", "{ ", " }"));
    List<String> matches = new ArrayList<>(List.of("tcp sport " + own, "tcp dport " + own));
    String made =
        sockets.stream()
            .filter(s -> !listening.contains(s.localPort()) && !listening.contains(s.remotePort()))
            .map(s -> "%1$s . %2$s, %2$s . %1$s".formatted(s.localPort(), s.remotePort()))
            .collect(joining(", "));
    if (!made.isEmpty()) {
      matches.add("tcp sport . tcp dport { " + made + " }");
    }
    drop(matches.stream().map(match -> match + " numgen random mod 100 < " + percent).toList());
  }

  /** How many packets have been dropped since the last healing. */
  long dropped() {
    return COUNTER
        .matcher(Tools.run("nft", "list table " + table))
        .results()
        .mapToLong(counter -> Long.parseLong(counter.group(1)))
        .sum();
  }

  private synchronized void drop(List<String> matches) {
    if (exiting) {
      return;
    }
    var script = new StringBuilder("add table " + table);
    script.append("; add chain " + table + " cuts { type filter hook input priority 0; }");
    for (String match : matches) {
      script.append("; add rule %s cuts iifname lo %s counter drop".formatted(table, match));
    }
    Tools.run("nft", script.toString());
    cutting = true;
  }

  public synchronized void heal() {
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
