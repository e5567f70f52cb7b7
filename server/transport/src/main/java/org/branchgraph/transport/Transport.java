package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Proxy;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * A node's sockets to its peers. They live on its lanes' event loops, and close with those. A
 * thread of its own dials, accepts and shakes hands. A busy lane would let the kernel's queue fill,
 * so that peers took this node for cut off, and a burst of handshakes would delay its heartbeats.
 */
public final class Transport implements AutoCloseable {

  static final long HANDSHAKE_MILLIS_MAX = 10_000;
  private static final long QUEUED_BYTES_MAX = 256 << 20;

  /** Well below the kernel's own timeout, which Java reports just as it does a refusal. */
  private static final int PROBE_MILLIS = 1000;

  private final String self;
  private final InetSocketAddress address;
  private final Certificates certificates;
  private final HeapBudget budget;
  private final long queuedBytesMax;
  private final int silenceMillisMax;
  private final IoEventLoop handshakes =
      new SingleThreadIoEventLoop(
          null, new DefaultThreadFactory("handshake", true), EpollIoHandler.newFactory());
  private final Executor lookups =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("lookup-", 1).daemon().factory());
  private final Map<Traffic, PeerNetwork> networks = new EnumMap<>(Traffic.class);

  /** By peer. It belongs to the loop for handshakes. */
  private final Map<String, Approach> approaches = new HashMap<>();

  private final List<Runnable> startsOfAccepting = new ArrayList<>();
  private volatile Identity identity = new Unattached();

  /**
   * Listens on the node's peer address, {@code host:port}. Peers wait until it is {@linkplain #open
   * opened}.
   *
   * @param loops on epoll, one for each lane, in the lanes' order
   */
  public Transport(String self, Certificates certificates, List<EventLoop> loops, HeapBudget budget)
      throws IOException {
    this(self, certificates, loops, budget, Descriptors.FOR_LOBBY, Sockets.SILENCE_MILLIS_MAX);
  }

  /** Open at once, for a process that has no cluster and no other use for a budget. */
  public Transport(String self, Certificates certificates, List<EventLoop> loops)
      throws IOException {
    this(self, certificates, loops, new HeapBudget(Runtime.getRuntime().maxMemory()));
    open(identity);
  }

  Transport(
      String self,
      Certificates certificates,
      List<EventLoop> loops,
      HeapBudget budget,
      int handshakesMax,
      int silenceMillisMax)
      throws IOException {
    this.self = self;
    this.certificates = certificates;
    this.budget = budget;
    this.silenceMillisMax = silenceMillisMax;
    address = resolve(self);
    for (Traffic traffic : Traffic.values()) {
      networks.put(traffic, new PeerNetwork(this, traffic, loops));
    }
    int dataLanes = Math.max(1, loops.size() - 1);
    queuedBytesMax = Math.min(QUEUED_BYTES_MAX, budget.heapBytes() / 8 / dataLanes);
    List<Socket> listeners;
    try {
      listeners = Sockets.listening(address, silenceMillisMax);
    } catch (IOException e) {
      close();
      throw new IOException("cannot listen for peers on " + self + ": " + e.getMessage(), e);
    }
    Lobby<TlsSocket> lobby = new Lobby<>("peers", handshakesMax, TlsSocket::close);
    for (Socket listener : listeners) {
      startsOfAccepting.add(
          new Acceptor(
                  listener,
                  handshakes,
                  certificates,
                  lobby,
                  this::identity,
                  hello -> peers(hello.traffic()).links(hello.lane()))
              .register());
    }
  }

  /** Begins to accept peers, but for those of other clusters and other revivals. */
  public void open(Identity own) {
    identity = own;
    startsOfAccepting.forEach(Runnable::run);
  }

  Identity identity() {
    return identity;
  }

  /** Stops listening. Call it before the loops end. */
  @Override
  public void close() {
    handshakes.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
  }

  /** The network for calls between lanes. */
  public Network network() {
    return network(Traffic.CALLS);
  }

  /** A lane's frames to one node arrive in the order sent, while their connection lasts. */
  public Network network(Traffic traffic) {
    return peers(traffic);
  }

  String self() {
    return self;
  }

  private PeerNetwork peers(Traffic traffic) {
    return Invariants.present(networks.get(traffic), "a network for all traffic");
  }

  boolean trusts(PeerConnection connection) {
    return certificates.trusts(connection);
  }

  boolean shutsOut(long certificate) {
    return identity.shutsOut(certificate);
  }

  SendQueue newOutbox() {
    return new SendQueue(budget, queuedBytesMax);
  }

  void dial(Links links, PeerConnection connection, long pauseMillis) {
    // A slow name server must not hold up the other dials.
    Executor later = CompletableFuture.delayedExecutor(pauseMillis, MILLISECONDS, lookups);
    CompletableFuture.supplyAsync(
            () -> resolve(connection.node()), pauseMillis > 0 ? later : lookups)
        .whenCompleteAsync(
            (remote, malformed) ->
                approach(new Dial(handshakes, links, connection, dial -> connect(remote, dial))),
            handshakes);
  }

  void probe(String node, Runnable ifRefused) {
    lookups.execute(
        () -> {
          try (var socket = new java.net.Socket(Proxy.NO_PROXY)) {
            socket.bind(new InetSocketAddress(address.getAddress(), 0));
            socket.connect(resolve(node), PROBE_MILLIS);
          } catch (ConnectException refused) {
            ifRefused.run();
          } catch (IOException silent) {
            // It may be cut off.
          }
        });
  }

  /** A socket that shares its address and never listens is in no starting node's way. */
  void proveGone(String node, Runnable ifGone) {
    lookups.execute(
        () -> {
          InetSocketAddress place = resolve(node);
          try (var socket = new java.net.Socket(Proxy.NO_PROXY)) {
            // Some machines let a socket be bound to any address.
            if (place.getAddress() instanceof InetAddress host
                && (host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null)) {
              socket.setReuseAddress(true);
              socket.bind(place);
              ifGone.run();
            }
          } catch (IOException taken) {
            // Its process listens there.
          }
        });
  }

  private void approach(Dial dial) {
    approaches.computeIfAbsent(dial.node(), this::newApproach).add(dial);
  }

  private Approach newApproach(String node) {
    return new Approach(
        handshakes,
        unserved -> {
          approaches.remove(node);
          if (!handshakes.isShuttingDown()) {
            unserved.forEach(dial -> handshakes.execute(() -> approach(dial)));
          }
        });
  }

  private TlsSocket connect(@Nullable InetSocketAddress remote, Dial dial) throws IOException {
    if (remote == null) {
      throw new UnknownHostException();
    }
    Socket socket = Sockets.connecting(address, remote, silenceMillisMax);
    return new TlsSocket(socket, certificates.newClientEngine(), remote.toString(), dial);
  }

  private record Unattached() implements Identity {
    @Override
    public long cluster() {
      return 0;
    }

    @Override
    public long revival() {
      return 0;
    }

    @Override
    public boolean shutsOut(long certificate) {
      return false;
    }

    @Override
    public void turnedAway(String node, long certificate) {
      turnedAway(node);
    }

    @Override
    public void turnedAway(String node) {
      throw new IllegalStateException("a node without a cluster turns nobody away");
    }
  }

  private static InetSocketAddress resolve(String node) {
    HostAndPort parsed = HostAndPort.fromString(node);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }
}
