package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Invariants;

/** A node's sockets to its peers. They live on its lanes' event loops, and close with those. */
public final class Transport {

  /** Shorter than the kernel's first retry, so that a healed partition is crossed within it. */
  private static final int CONNECT_TIMEOUT_MILLIS = 800;

  /** The kernel drops a connection whose data go unacknowledged for this long; no pings needed. */
  private static final int SILENCE_MILLIS_MAX = 2000;

  private static final int KEEPALIVE_SECONDS = 60;
  private static final long QUEUED_BYTES_MAX = 256 << 20;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  private final String self;
  private final InetSocketAddress address;
  private final Certificates certificates;
  private final Lobby<ChannelHandlerContext> lobby;
  private final long queuedBytesMax;
  private final Executor lookups =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("lookup-", 1).daemon().factory());
  private final Map<Traffic, PeerNetwork> networks = new EnumMap<>(Traffic.class);

  /**
   * Listens on the node's peer address, {@code host:port}.
   *
   * @param loops on epoll, one for each lane, in the lanes' order
   */
  public Transport(String self, Certificates certificates, List<EventLoop> loops)
      throws IOException {
    this(self, certificates, loops, Descriptors.FOR_LOBBY);
  }

  Transport(String self, Certificates certificates, List<EventLoop> loops, int handshakesMax)
      throws IOException {
    this.self = self;
    this.certificates = certificates;
    address = resolve(self);
    lobby = new Lobby<>("peers", handshakesMax, ChannelHandlerContext::close);
    for (Traffic traffic : Traffic.values()) {
      networks.put(traffic, new PeerNetwork(this, traffic, loops));
    }
    int dataLanes = Math.max(1, loops.size() - 1);
    queuedBytesMax = Math.min(QUEUED_BYTES_MAX, Runtime.getRuntime().maxMemory() / 8 / dataLanes);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops.getFirst())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(pipeline(certificates.server(), () -> new HelloReader(this::peers)))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + self + ": " + bound.cause().getMessage(), bound.cause());
    }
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

  Outbox newOutbox() {
    return new Outbox(queuedBytesMax);
  }

  void dial(
      EventLoop loop,
      String node,
      Connection connection,
      long pauseMillis,
      Consumer<Boolean> made) {
    // A slow name server must not hold up the loop, and with it every group's heartbeats.
    Runnable attempt =
        () ->
            CompletableFuture.supplyAsync(() -> resolve(node), lookups)
                .whenCompleteAsync(
                    (remote, malformed) -> {
                      if (malformed != null || remote.isUnresolved()) {
                        made.accept(false);
                      } else {
                        connect(loop, remote, connection, made);
                      }
                    },
                    loop);
    loop.schedule(attempt, pauseMillis, MILLISECONDS);
  }

  private static InetSocketAddress resolve(String node) {
    HostAndPort parsed = HostAndPort.fromString(node);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }

  private void connect(
      EventLoop loop, InetSocketAddress remote, Connection connection, Consumer<Boolean> made) {
    new Bootstrap()
        .group(loop)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
        .handler(pipeline(certificates.client(), () -> connection))
        // From the node's own address, so that a firewall can tell the nodes of one host apart.
        .connect(remote, new InetSocketAddress(address.getAddress(), 0))
        .addListener(connected -> made.accept(connected.isSuccess()));
  }

  private ChannelInitializer<Channel> pipeline(SslContext tls, Supplier<ChannelHandler> reader) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        ((EpollSocketChannel) channel)
            .config()
            .setTcpNoDelay(true)
            .setKeepAlive(true)
            .setTcpKeepIdle(KEEPALIVE_SECONDS)
            .setTcpKeepIntvl(1)
            .setTcpUserTimeout(SILENCE_MILLIS_MAX)
            .setWriteBufferWaterMark(WATER_MARK);
        SslHandler handler = tls.newHandler(channel.alloc());
        handler.setCloseNotifyFlushTimeoutMillis(1);
        channel.pipeline().addLast(handler, new FrameDecoder(), reader.get(), new CloseOnError());
        if (tls.isServer()) {
          ChannelHandlerContext belowTls = channel.pipeline().context(handler);
          handler.handshakeFuture().addListener(ended -> lobby.leave(belowTls));
          lobby.enter(belowTls);
        }
      }
    };
  }
}
