package org.branchgraph.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.core.net.Network;
import org.branchgraph.core.runtime.Invariants;

/** A node's sockets to its peers. */
public final class Transport implements Closeable {

  /** Shorter than the kernel's first retry, so that a healed partition is crossed within it. */
  private static final int CONNECT_TIMEOUT_MILLIS = 800;

  /** The kernel drops a connection whose data go unacknowledged for this long; no pings needed. */
  private static final int SILENCE_MILLIS_MAX = 2000;

  private static final int KEEPALIVE_SECONDS = 60;
  private static final int CORES_PER_LOOP = 4;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  private final String self;
  private final InetSocketAddress address;
  private final Certificates certificates;
  private final Lobby<ChannelHandlerContext> lobby;
  private final EventLoopGroup loops;
  private final Executor lookups =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("lookup-", 1).daemon().factory());
  private final Map<Traffic, Links> links = new EnumMap<>(Traffic.class);

  /** Listens on the node's peer address, {@code host:port}. */
  public Transport(String self, Certificates certificates) throws IOException {
    this(self, certificates, Descriptors.FOR_LOBBY);
  }

  Transport(String self, Certificates certificates, int handshakesMax) throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException(
          "a node needs Linux on x86-64, and a temporary folder that may hold native code: "
              + Epoll.unavailabilityCause());
    }
    this.self = self;
    this.certificates = certificates;
    address = resolve(self);
    lobby = new Lobby<>("peers", handshakesMax, ChannelHandlerContext::close);
    for (Traffic traffic : Traffic.values()) {
      links.put(traffic, new Links(this, traffic));
    }
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_LOOP, 1, 4);
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("peers", true), EpollIoHandler.newFactory());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(pipeline(certificates.server(), () -> new Connection(this::links, null)))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for peers on " + self + ": " + bound.cause().getMessage(), bound.cause());
    }
  }

  /** The network for calls between lanes. */
  public Network network() {
    return network(Traffic.CALLS);
  }

  /** Frames to one node arrive in the order sent, for as long as the connection lasts. */
  public Network network(Traffic traffic) {
    return links(traffic);
  }

  /**
   * One of the threads that serve the sockets. Brief work that ends in a send is cheapest there.
   */
  public ScheduledExecutorService loop() {
    return loops.next();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly();
  }

  String self() {
    return self;
  }

  Links links(Traffic traffic) {
    return Invariants.present(links.get(traffic), "links for all traffic");
  }

  void dial(String node, Connection connection, long pauseMillis, Consumer<Boolean> made) {
    EventLoop loop = loops.next();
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

  private ChannelInitializer<Channel> pipeline(SslContext tls, Supplier<Connection> connection) {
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
        channel.pipeline().addLast(handler, new FrameDecoder(), connection.get());
        if (tls.isServer()) {
          ChannelHandlerContext belowTls = channel.pipeline().context(handler);
          handler.handshakeFuture().addListener(ended -> lobby.leave(belowTls));
          lobby.enter(belowTls);
        }
      }
    };
  }
}
