package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.branchgraph.api.CallHeaders.AUTHORIZATION;

import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptors;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.branchgraph.api.OpenSession;
import org.branchgraph.api.ShutOutNodes;
import org.jspecify.annotations.Nullable;

/**
 * The session with one node, gRPC's channel for its other calls, and what the client knows of the
 * node's health.
 */
final class Node {
  private static final int MESSAGE_BYTES_MAX = 128 << 20;
  private static final long PROBE_GAP = MILLISECONDS.toNanos(500);
  private static final long WATCH_GAP = MILLISECONDS.toNanos(100);
  private static final long SHUN_TIME = SECONDS.toNanos(5);

  /** Nothing pings gRPC's connection, so it goes before a firewall would forget it. */
  private static final long CHANNEL_IDLE_SECONDS = 20;

  private final Nodes nodes;
  private final String address;
  private final int lane;
  private final Config config;

  /** Taken at the first connection: most clients never use most nodes. */
  private final Supplier<Loop> loop;

  private final AtomicInteger watchers = new AtomicInteger();

  private final RetryBudget retries = new RetryBudget();
  private volatile List<String> partners = List.of();
  private volatile boolean cold;
  private volatile @Nullable Session session;
  private volatile boolean failedBefore;
  private volatile long openedAt;
  private volatile long shunnedUntil = System.nanoTime();
  private volatile long committedAt = System.nanoTime() - SHUN_TIME;
  private @Nullable ManagedChannel channel;
  private @Nullable Node secondLine;

  Node(Nodes nodes, String address, int lane, Config config, Supplier<Loop> loops) {
    this.lane = lane;
    this.nodes = nodes;
    this.address = address;
    this.config = config;
    this.loop = Suppliers.memoize(loops::get);
  }

  String address() {
    return address;
  }

  RetryBudget retries() {
    return retries;
  }

  /** The nodes that hold the same shards, and take over if this one fails. */
  List<String> partners() {
    return partners;
  }

  /** Whether it has asked for more of its partners' work, to be fit to take that over. */
  boolean isCold() {
    return cold;
  }

  void setCold(boolean now) {
    cold = now;
  }

  void heardOfPartners(List<String> addresses) {
    nodes.named(address).partners = addresses;
  }

  /** The open session, or a new one. */
  Session session() {
    Session current = session;
    if (current != null && !current.isClosed() && isShutOut()) {
      current.close(shutOutError());
    }
    return current == null || current.isClosed() ? open() : current;
  }

  private synchronized Session open() {
    Session current = session;
    if (current != null && !current.isClosed()) {
      return current;
    }
    if (current != null) {
      failedBefore = true;
    }
    if (current != null && channel != null) {
      channel.enterIdle(); // Its connection may be half dead, or waiting out a backoff.
    }
    openedAt = System.nanoTime();
    Session opened = new Session(this, loop.get());
    session = opened;
    if (nodes.isClosed()) {
      opened.close(Nodes.closedError()); // Its loop may go on for other clients.
    }
    return opened;
  }

  /**
   * A session on a connection of its own, which carries nothing but pings. Null if it has failed.
   */
  synchronized @Nullable Session secondLine() {
    if (nodes.isClosed()) {
      return null;
    } else if (secondLine == null) {
      secondLine = new Node(nodes, address, lane, config, loop);
    }
    Session line = secondLine.session;
    if (line == null || (line.isClosed() && System.nanoTime() - secondLine.openedAt > SHUN_TIME)) {
      line = secondLine.open();
    }
    return line.isClosed() ? null : line;
  }

  void sessionEnded() {
    nodes.keepInTouch();
  }

  long timeoutNanos() {
    return config.timeout().toNanos();
  }

  /**
   * Whether new work should come here. A node that failed is probed in the background, and is
   * healthy again once it has answered.
   */
  boolean isHealthy() {
    Session current = session;
    if (current == null) {
      return true;
    }
    long now = System.nanoTime();
    if (current.isClosed()) {
      if (now - openedAt > PROBE_GAP) {
        open();
      }
      return false;
    }
    return (current.isGreeted() || !failedBefore)
        && !current.isLate()
        && !current.isSilent()
        && !current.isDraining()
        && now - shunnedUntil >= 0;
  }

  /** How many are under way. */
  int unaryCalls() {
    return watchers.get();
  }

  boolean isBusy() {
    Session current = session;
    return current != null && current.isBusy();
  }

  /** This node has named another as being in service. */
  void heardOf(String other) {
    if (!config.pinned()) {
      nodes.heardOf(other);
    }
  }

  void heardOf(ShutOutNodes list) {
    nodes.shutOut().hear(list);
  }

  boolean isShutOut() {
    return nodes.shutOut().contains(address);
  }

  NodeLostException shutOutError() {
    return new NodeLostException(address, "it has retired, and its key is no longer trusted");
  }

  /** Whether it answers at all, healthy or not. */
  boolean isResponsive() {
    Session current = session;
    return current != null && current.isGreeted() && !current.isClosed() && !current.isSilent();
  }

  /** Whether it is connected, is not known to be cut off or stopping, and only answers late. */
  boolean isMerelyLate() {
    return isResponsive() && !isDraining() && System.nanoTime() - shunnedUntil >= 0;
  }

  boolean isDraining() {
    Session current = session;
    return current != null && current.isDraining();
  }

  /** Whether its connection has failed or fallen silent. One that is still being made has not. */
  boolean isOutOfReach() {
    Session current = session;
    return current != null && (current.isClosed() || current.isSilent());
  }

  /** Prefers other nodes for a while: this one answers, but may be cut off from the majority. */
  void shun() {
    shun(SHUN_TIME);
  }

  void shun(long nanos) {
    long now = System.nanoTime();
    shunnedUntil = now + Math.max(nanos, shunnedUntil - now);
  }

  /** Notes that it has acknowledged a write, and so reaches a majority. */
  void committed() {
    committedAt = System.nanoTime();
  }

  /** Whether it has a queue or has just committed, and so is slow only because it is busy. */
  boolean isWorking(long since) {
    Session current = session;
    return committedAt - since > 0 || (current != null && current.isOverloaded());
  }

  boolean hasAlternative() {
    return nodes.hasAlternativeTo(this);
  }

  boolean hasHealthyPartner() {
    return nodes.healthyPartner(address, 0) != null;
  }

  boolean isWatched() {
    return watchers.get() > 0;
  }

  /** Throws unless the node answers. gRPC does not say whether a call that failed was ever sent. */
  void awaitGreeting(long deadline, int patience) {
    Session watch = session();
    await(watch.greeting(), watch, deadline, patience);
    var connected = new CompletableFuture<Boolean>();
    watchConnecting(freshChannel(), connected);
    await(connected, watch, deadline, patience);
  }

  private void watchConnecting(ManagedChannel line, CompletableFuture<Boolean> connected) {
    ConnectivityState state = line.getState(true);
    switch (state) {
      case READY -> connected.complete(true);
      case IDLE, CONNECTING ->
          line.notifyWhenStateChanged(state, () -> watchConnecting(line, connected));
      case TRANSIENT_FAILURE, SHUTDOWN ->
          connected.completeExceptionally(new NodeLostException(address, "it took no connection"));
    }
  }

  /** One that has failed dials again at once, since the callers space out their own attempts. */
  private ManagedChannel freshChannel() {
    ManagedChannel line = channel();
    if (line.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      line.enterIdle();
    }
    return line;
  }

  /** One attempt at a unary call. The session's pings tell a slow call from a frozen node. */
  <Q, R> R call(MethodDescriptor<Q, R> method, Q request, long deadline, int patience) {
    if (isShutOut()) {
      throw shutOutError();
    }
    Session watch = session();
    var authorized =
        ClientInterceptors.intercept(
            freshChannel(), MetadataUtils.newAttachHeadersInterceptor(headers()));
    var options = CallOptions.DEFAULT.withDeadlineAfter(deadline - System.nanoTime(), NANOSECONDS);
    Future<R> reply;
    try {
      reply = ClientCalls.futureUnaryCall(authorized.newCall(method, options), request);
    } catch (IllegalStateException e) {
      // gRPC throws this if another thread puts the channel to sleep just as the call starts.
      throw new NodeLostException(address, "its connection was being replaced");
    }
    try {
      return await(reply, watch, deadline, patience);
    } finally {
      reply.cancel(false);
    }
  }

  private <R> R await(Future<R> reply, Session watch, long deadline, int patience) {
    watchers.incrementAndGet();
    try {
      return awaitWatching(reply, watch, deadline, patience);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof BranchgraphException ended
          ? ended
          : BranchgraphException.of(
              address, Status.fromThrowable(e), Status.trailersFromThrowable(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new NodeLostException(address, "the thread was interrupted");
    } finally {
      watchers.decrementAndGet();
    }
  }

  private <R> R awaitWatching(Future<R> reply, Session watch, long deadline, int patience)
      throws ExecutionException, InterruptedException {
    long began = System.nanoTime();
    while (true) {
      try {
        return reply.get(Math.min(WATCH_GAP, deadline - System.nanoTime()), NANOSECONDS);
      } catch (TimeoutException e) {
        if (deadline - System.nanoTime() <= 0) {
          throw watch.timedOut();
        }
        if (watch.outlasts(patience) && hasAlternative()) {
          throw new NodeLostException(address, "it fell silent");
        }
        boolean slow = (System.nanoTime() - began) / patience > Attempts.SLOW;
        if (slow && watch.isCutOff() && hasAlternative()) {
          throw new NodeLostException(address, "it is cut off from the other nodes");
        }
      }
    }
  }

  HostAndPort hostAndPort() {
    try {
      HostAndPort parts = HostAndPort.fromString(address);
      // As gRPC would, so that a name is good for all calls or for none.
      var unused = new URI(null, null, parts.getHost(), parts.getPort(), null, null, null);
      return parts;
    } catch (IllegalArgumentException | URISyntaxException e) {
      throw new InvalidArgumentException(
          "cannot connect to "
              + address
              + " ("
              + e.getMessage()
              + "); give the node a name of letters, digits, dots and hyphens");
    }
  }

  @Nullable SslContext tls() {
    return nodes.tls();
  }

  OpenSession opening() {
    return OpenSession.newBuilder().setToken(config.token()).setLane(lane).build();
  }

  private Metadata headers() {
    var headers = new Metadata();
    headers.put(AUTHORIZATION, "Bearer " + config.token());
    return headers;
  }

  synchronized void close() {
    if (session != null) {
      session.close(Nodes.closedError());
    }
    if (secondLine != null) {
      secondLine.close();
    }
    if (channel != null) {
      channel.shutdownNow();
    }
  }

  void prepare() {
    var unused = channel();
  }

  private synchronized ManagedChannel channel() {
    if (channel == null) {
      channel = newChannel();
      if (nodes.isClosed()) {
        channel.shutdownNow();
      }
    }
    return channel;
  }

  private ManagedChannel newChannel() {
    return NettyChannelBuilder.forTarget("dns:///" + address, credentials())
        .eventLoopGroup(loop.get().thread())
        .channelType(NioSocketChannel.class)
        .directExecutor()
        .idleTimeout(CHANNEL_IDLE_SECONDS, SECONDS)
        .disableRetry()
        .disableServiceConfigLookUp()
        .proxyDetector(target -> null)
        .flowControlWindow(8 << 20)
        .maxInboundMessageSize(MESSAGE_BYTES_MAX)
        .maxInboundMetadataSize(1 << 20)
        .build();
  }

  private ChannelCredentials credentials() {
    if (config.ca().isEmpty()) {
      return InsecureChannelCredentials.create();
    }
    try {
      var pem = new ByteArrayInputStream(config.ca().getBytes(UTF_8));
      return TlsChannelCredentials.newBuilder().trustManager(pem).build();
    } catch (IOException e) {
      throw new InvalidArgumentException("\"ca\" is not a certificate in PEM: " + e.getMessage());
    }
  }
}
