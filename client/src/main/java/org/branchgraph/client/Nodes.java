package org.branchgraph.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that the client may use, and the choice among them. */
final class Nodes {
  static final String THREADS = "branchgraph-client";

  private static final int OTHER_CANDIDATES = 8;

  private record OnLane(String address, int lane) {}

  private final Config config;
  private final Supplier<Loop> loops;
  private final Map<String, Node> byAddress = new ConcurrentHashMap<>();
  private final Map<OnLane, Node> onLanes = new ConcurrentHashMap<>();
  private final List<Node> all = new CopyOnWriteArrayList<>();

  /** Serves whatever has no better place, so that a small client needs one connection. */
  private volatile Node home;

  private volatile boolean closed;

  Nodes(Config config, Supplier<Loop> loops) {
    this.config = config;
    this.loops = loops;
    config.nodes().forEach(this::named);
    this.home = all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }

  boolean isClosed() {
    return closed;
  }

  static BranchgraphException closedError() {
    return new InvalidArgumentException("the database was closed; connect again");
  }

  /**
   * Chooses a node.
   *
   * @param hint the address that the cluster recommends, or empty
   * @param avoid the node that has just failed this caller
   */
  Node choose(String hint, @Nullable Node avoid) {
    if (closed) {
      throw closedError();
    }
    Node hinted = hint.isEmpty() ? null : config.pinned() ? byAddress.get(hint) : named(hint);
    if (hinted != null && hinted != avoid && hinted.isHealthy()) {
      return hinted;
    }
    Node usual = home;
    if (usual != avoid && usual.isHealthy()) {
      // A busy client spreads its work on a branch that no one node leads.
      Node any = usual.isBusy() ? all.get(ThreadLocalRandom.current().nextInt(all.size())) : usual;
      return any != avoid && any.isHealthy() ? any : usual;
    }
    Node other = find(node -> node != avoid && node.isHealthy());
    if (other != null) {
      home = other;
      return other;
    }
    other = find(node -> node != avoid && node.isResponsive());
    if (other == null) {
      other = find(Node::isResponsive);
    }
    return other != null ? other : all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }

  /** A further connection to a known node, which that serves on the given lane. */
  @Nullable Node onLane(String address, int lane) {
    var place = new OnLane(address, lane);
    Node known = onLanes.get(place);
    if (known != null || closed || !byAddress.containsKey(address)) {
      return closed ? null : known;
    }
    return onLanes.computeIfAbsent(place, unused -> new Node(this, address, lane, config, loops));
  }

  /** The named nodes that it may use, and a few others, which may reach what those hold. */
  List<Node> candidates(List<String> addresses) {
    return Stream.concat(
            addresses.stream()
                .filter(address -> !config.pinned() || byAddress.containsKey(address))
                .map(this::named),
            all.stream().limit(OTHER_CANDIDATES))
        .distinct()
        .toList();
  }

  boolean hasAlternativeTo(Node failing) {
    return !closed
        && find(
                node ->
                    !node.address().equals(failing.address())
                        && (node.isHealthy() || node.isResponsive()))
            != null;
  }

  /** Whether a node other than any one might be asked. */
  boolean hasChoice() {
    return hasSeveral() || !config.pinned();
  }

  boolean hasSeveral() {
    return all.size() > 1;
  }

  void close() {
    closed = true;
    all.forEach(Node::close);
    onLanes.values().forEach(Node::close);
  }

  /** Searches from a random start, so that the clients of a failed node spread out. */
  private @Nullable Node find(Predicate<Node> wanted) {
    int count = all.size();
    int start = ThreadLocalRandom.current().nextInt(count);
    for (int i = 0; i < count; i++) {
      Node node = all.get((start + i) % count);
      if (wanted.test(node)) {
        return node;
      }
    }
    return null;
  }

  Node named(String address) {
    Node known = byAddress.get(address);
    return known != null ? known : byAddress.computeIfAbsent(address, this::add);
  }

  private Node add(String address) {
    var node = new Node(this, address, 0, config, loops);
    all.add(node);
    return node;
  }
}
