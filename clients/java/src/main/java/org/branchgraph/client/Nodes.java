package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The nodes that the client may use, and the choice among them. */
final class Nodes {
  static final String THREADS = "branchgraph-client";

  private static final int OTHER_CANDIDATES = 8;
  private static final int STAND_INS = 5;
  private static final int UNARY_CALLS_PER_NODE = 2;

  /** A prime, so that it reaches every node. Neighbours in the list often share a machine. */
  private static final long STRIDE = 7919;

  private static final long RECONNECTION_GAP_MICROS = 1_000_000;

  private record OnLane(String address, int lane) {}

  private final Config config;
  private final Supplier<Loop> loops;
  private final Consumer<String> news;
  private final ShutOutList shutOut;
  private final Supplier<Optional<SslContext>> tls;
  private final int first;
  private final Map<String, Node> byAddress = new ConcurrentHashMap<>();
  private final Map<OnLane, Node> onLanes = new ConcurrentHashMap<>();
  private final List<Node> all = new CopyOnWriteArrayList<>();

  /** Serves whatever has no better place, so that a small client needs one connection. */
  private volatile Node home;

  /** The node that the last transaction with a better place went to. */
  private volatile @Nullable Node inUse;

  private final AtomicBoolean reconnecting = new AtomicBoolean();
  private volatile boolean closed;

  /** {@code news} tells all the client's pools of a node, since some may have no session. */
  Nodes(Config config, Supplier<Loop> loops, Consumer<String> news, ShutOutList shutOut) {
    this.shutOut = shutOut;
    this.news = news;
    this.config = config;
    this.loops = loops;
    tls =
        Suppliers.memoize(
            () -> Optional.of(config.ca()).filter(ca -> !ca.isEmpty()).map(Nodes::trusting));
    config.nodes().forEach(this::named);
    first = ThreadLocalRandom.current().nextInt(all.size());
    home = all.get(first);
  }

  /**
   * Sets up TLS and gRPC without dialling. In a new process that takes a second of processor time,
   * which would otherwise count against the first call's timeout, and be blamed on its node.
   */
  void prepare() {
    try {
      var unused = tls();
      home.prepare();
    } catch (IllegalArgumentException | InvalidArgumentException e) {
      // The first call reports a bad address or certificate, or finds a better node.
    }
  }

  /** For sessions, or null if the cluster has no TLS. */
  @Nullable SslContext tls() {
    return tls.get().orElse(null);
  }

  private static SslContext trusting(String ca) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(new ByteArrayInputStream(ca.getBytes(UTF_8)))
          .endpointIdentificationAlgorithm("HTTPS")
          .protocols("TLSv1.3")
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new InvalidArgumentException("\"ca\" is not a certificate in PEM: " + e.getMessage());
    }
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
   * @param avoid the nodes that have failed this caller
   */
  Node choose(String hint, List<Node> avoid) {
    if (closed) {
      throw closedError();
    }
    Predicate<Node> fit = node -> !avoid.contains(node) && node.isHealthy();
    Node hinted = hint.isEmpty() ? null : usable(hint);
    if (hinted != null && fit.test(hinted)) {
      return hinted;
    }
    Node near = hinted == null ? null : amongPartners(hinted, avoid);
    if (near != null) {
      return near;
    }
    Node usual = home;
    if (fit.test(usual)) {
      boolean free = hint.isEmpty() && avoid.isEmpty();
      if (free && !usual.isBusy() && usual.unaryCalls() >= UNARY_CALLS_PER_NODE) {
        return firstWithRoom(usual);
      }
      // A busy client spreads its work on a branch that no one node leads.
      boolean spreads = free && usual.isBusy();
      Node any = spreads ? all.get(ThreadLocalRandom.current().nextInt(all.size())) : usual;
      return fit.test(any) ? any : usual;
    }
    Node other = standIn(fit);
    if (other != null) {
      home = other;
      return other;
    }
    other = standIn(node -> !avoid.contains(node) && node.isResponsive());
    if (other == null && avoid.size() > 1) {
      return choose(hint, List.of(avoid.get(avoid.size() - 1)));
    } else if (other == null) {
      other = standIn(Node::isResponsive);
    }
    return other != null ? other : all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }

  /**
   * Unary calls that overlap are the pages of a long job. They keep to as few nodes as their number
   * needs, since each further one takes a connection, and runs the job's code cold.
   */
  private Node firstWithRoom(Node usual) {
    Node best = usual;
    int count = all.size();
    for (int i = 0; i < count && best.unaryCalls() >= UNARY_CALLS_PER_NODE; i++) {
      Node node = all.get((int) ((first + i * STRIDE) % count));
      if (node.unaryCalls() < best.unaryCalls() && node.isHealthy()) {
        best = node;
      }
    }
    return best;
  }

  /**
   * A healthy partner, or else one of them or the node itself that is merely late. Any other node
   * would have to fetch all that these hold, so their overload would only spread to it.
   */
  private @Nullable Node amongPartners(Node node, List<Node> avoid) {
    List<Node> left =
        Stream.concat(Stream.of(node), node.partners().stream().map(this::usable))
            .filter(each -> each != null && !avoid.contains(each))
            .toList();
    return node.partners().isEmpty()
        ? null
        : left.stream()
            .filter(Node::isHealthy)
            .findFirst()
            .or(() -> left.stream().filter(Node::isMerelyLate).findFirst())
            .orElse(null);
  }

  /** The partner of that node in this place, or the first after it, that is healthy. */
  @Nullable Node healthyPartner(String address, int from) {
    List<String> partners = named(address).partners();
    for (int i = from; i < partners.size() && !closed; i++) {
      Node partner = usable(partners.get(i));
      if (partner != null && partner.isHealthy()) {
        return partner;
      }
    }
    return null;
  }

  /** What the catalog says of a branch's nodes, until the first of them has spoken for itself. */
  void introduce(String address, List<String> partners) {
    Node node = address.isEmpty() ? null : usable(address);
    if (node != null && node.partners().isEmpty()) {
      node.heardOfPartners(partners);
    }
  }

  private @Nullable Node usable(String address) {
    return config.pinned() ? byAddress.get(address) : named(address);
  }

  void noteUse(Node node) {
    if (inUse != node) {
      inUse = node;
    }
  }

  /** For work that is too light to deserve a connection, and to wake a node that has no other. */
  @Nullable Node inUse() {
    return closed ? null : inUse;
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

  /** Only an open session tells of new nodes, so an idle client must not be left without. */
  void keepInTouch() {
    if (config.pinned() || closed || !reconnecting.compareAndSet(false, true)) {
      return;
    }
    Futures.after(RECONNECTION_GAP_MICROS)
        .thenRun(
            () -> {
              reconnecting.set(false);
              if (!closed && all.stream().noneMatch(Node::isResponsive)) {
                keepInTouch();
                all.get(ThreadLocalRandom.current().nextInt(all.size())).session();
              }
            });
  }

  List<String> addresses() {
    return all.stream().map(Node::address).toList();
  }

  boolean hasAlternativeTo(Node failing) {
    return !closed
        && all.stream()
            .anyMatch(
                node ->
                    !node.address().equals(failing.address())
                        && (node.isHealthy() || node.isResponsive()));
  }

  /** Whether a node other than any one might be asked. */
  boolean hasChoice() {
    return hasSeveral() || !config.pinned();
  }

  boolean knows(String address) {
    return byAddress.containsKey(address);
  }

  boolean hasSeveral() {
    return count() > 1;
  }

  int count() {
    return all.size();
  }

  void close() {
    closed = true;
    all.forEach(Node::close);
    onLanes.values().forEach(Node::close);
  }

  /**
   * Searches the first few nodes within reach, in an order that is this client's own. The clients
   * of a failed node so spread out, and none of them connects to the whole cluster.
   */
  private @Nullable Node standIn(Predicate<Node> wanted) {
    int count = all.size();
    for (int i = 0, reached = 0; i < count && reached < STAND_INS; i++) {
      Node node = all.get((first + i) % count);
      if (wanted.test(node)) {
        return node;
      }
      reached += node.isOutOfReach() || node.isDraining() ? 0 : 1;
    }
    return null;
  }

  ShutOutList shutOut() {
    return shutOut;
  }

  void heardOf(String address) {
    news.accept(address);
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
