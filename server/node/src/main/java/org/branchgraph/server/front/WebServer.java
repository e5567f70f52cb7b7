package org.branchgraph.server.front;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.branchgraph.console.Backend;
import org.branchgraph.console.Console;
import org.branchgraph.console.Response;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.transport.Lobby;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /health} to anyone, and {@code /metrics} and the console to readers. It has a
 * thread of its own, so that it answers while the lanes are busy.
 */
public final class WebServer implements AutoCloseable {
  private static final int CONNECTIONS_MAX = 256;
  private static final int HEADER_BYTES_MAX = 32 << 10;
  private static final int READ_BYTES = 8 << 10;

  /**
   * More requests than one read, or one record of TLS, can hold. The next waits for the answers.
   */
  private static final int PIPELINED_MAX = 2048;

  private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/]*");

  private final Backend scrapers;
  private final Console console;
  private final Supplier<byte[]> metrics;
  private final BooleanSupplier ready;
  private final @Nullable SslContext tls;
  private final Lobby<Channel> lobby = new Lobby<>("HTTP", CONNECTIONS_MAX, Channel::close);
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http"), NioIoHandler.newFactory());
  private final Channel listener;

  /** Starts to listen, in the clear if there is no identity. */
  public WebServer(
      InetSocketAddress address,
      @Nullable TlsIdentity identity,
      Frontend frontend,
      Frontend tokenChecks,
      HeapBudget heap,
      Metrics metrics,
      BooleanSupplier ready)
      throws IOException {
    this(
        address,
        identity,
        new LaneBackend(frontend, heap),
        new LaneBackend(tokenChecks, heap),
        metrics::scrape,
        ready);
  }

  WebServer(
      InetSocketAddress address,
      @Nullable TlsIdentity identity,
      Backend backend,
      Backend scrapers,
      Supplier<byte[]> metrics,
      BooleanSupplier ready)
      throws IOException {
    this.scrapers = scrapers;
    this.metrics = metrics;
    this.ready = ready;
    console = new Console(backend);
    tls = identity == null ? null : identity.serverContext();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            // Netty's epoll transport cannot write once the client has shut its side.
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES))
            .childHandler(new Acceptor())
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      Throwable cause = bound.cause();
      throw new IOException(
          "cannot listen for HTTP on " + address + ": " + cause.getMessage(), cause);
    }
    listener = bound.channel();
  }

  int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private final class Acceptor extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      if (tls != null) {
        channel.pipeline().addLast(tls.newHandler(channel.alloc()));
      }
      channel
          .pipeline()
          .addLast(
              new HttpServerCodec(
                  new HttpDecoderConfig()
                      .setMaxInitialLineLength(HEADER_BYTES_MAX)
                      .setMaxHeaderSize(HEADER_BYTES_MAX)
                      .setStrictLineParsing(false),
                  PIPELINED_MAX),
              new HttpServerExpectContinueHandler(),
              new HttpServerKeepAliveHandler(),
              new WebConnection(channel, lobby, WebServer.this::answer));
    }
  }

  private Response answer(HttpRequest request, InputStream body) throws IOException {
    String path = new QueryStringDecoder(ORIGIN.matcher(request.uri()).replaceFirst("")).rawPath();
    String token = Bearer.token(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    if (path.startsWith("/health")) {
      return ready.getAsBoolean()
          ? Response.text(200, "serving")
          : Response.text(503, "not serving");
    }
    return path.startsWith("/metrics")
        ? metrics(token)
        : console.answer(request.method().name(), path, token, body);
  }

  private Response metrics(String token) {
    try {
      scrapers.requireReader(token);
    } catch (Failure failure) {
      return failure.isTransient()
          ? Response.text(503, "not serving")
          : Response.text(403, "send a reader's bearer token");
    }
    return new Response(200, Metrics.CONTENT_TYPE, UnsafeByteOperations.unsafeWrap(metrics.get()));
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }
}
