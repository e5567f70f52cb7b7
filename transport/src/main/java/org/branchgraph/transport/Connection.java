package org.branchgraph.transport;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, from the dial or accept to its close. It is never reopened. */
final class Connection extends SimpleChannelInboundHandler<byte[]> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final RateLimiter WARNINGS = RateLimiter.create(0.1);
  private static final long QUEUED_BYTES_MAX =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final Function<Traffic, Links> links;
  private final Outbox outbox = new Outbox(QUEUED_BYTES_MAX);
  private final long bornNanos = System.nanoTime();
  private volatile long offeredNanos = bornNanos;
  private volatile @Nullable Channel channel;

  /** Who is at the other end. An accepted connection learns it from its first frame. */
  private @Nullable Hello peer;

  Connection(Function<Traffic, Links> links, @Nullable Hello peer) {
    this.links = links;
    if (peer != null) {
      meet(peer);
    }
  }

  private Hello meet(Hello hello) {
    peer = hello;
    if (hello.traffic().isUrgent()) {
      outbox.expectHurry();
    }
    return hello;
  }

  /** A frame that follows a pause is written at once. In a burst, the loop gathers them. */
  boolean offer(byte[] frame, Traffic traffic) {
    long now = System.nanoTime();
    boolean afterPause = now - offeredNanos >= traffic.burstNanos();
    offeredNanos = now;
    return afterPause ? outbox.hurry(frame) : outbox.offer(frame);
  }

  long ageMillis() {
    return (System.nanoTime() - bornNanos) / 1_000_000;
  }

  void close() {
    Channel open = channel;
    if (open != null) {
      open.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      outbox.attach(context.channel());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] frame)
      throws ProtocolException {
    if (peer != null) {
      links.apply(peer.traffic()).received(peer.node(), this, frame);
    } else if (context.channel().isActive()) {
      Hello hello = meet(Hello.parse(frame));
      links.apply(hello.traffic()).accepted(hello.node(), this);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      context.executor().execute(outbox::drain);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (peer != null) {
      links.apply(peer.traffic()).closed(peer.node(), this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    // Resets and timeouts are the ordinary ends of a connection; the listener hears of the loss.
    boolean refusal =
        Throwables.getCausalChain(error).stream()
            .anyMatch(cause -> cause instanceof SSLException || cause instanceof ProtocolException);
    if (refusal && WARNINGS.tryAcquire()) {
      LOG.warn("no connection with {}: {}", context.channel().remoteAddress(), error.getMessage());
    } else if (!refusal && !(error instanceof IOException)) {
      LOG.error("dropping the connection with {}", context.channel().remoteAddress(), error);
    }
    context.pipeline().firstContext().close();
  }
}
