package org.branchgraph.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import org.jspecify.annotations.Nullable;

/** One connection to a known peer, until its close. It is never reopened. */
final class Connection extends ChannelInboundHandlerAdapter {
  private final Links links;
  private final String node;
  private final Outbox outbox;
  private final long bornNanos = System.nanoTime();
  private @Nullable Channel channel;

  Connection(Links links, String node, Outbox outbox) {
    this.links = links;
    this.node = node;
    this.outbox = outbox;
  }

  boolean offer(byte[] frame) {
    return outbox.offer(frame);
  }

  long ageMillis() {
    return (System.nanoTime() - bornNanos) / 1_000_000;
  }

  void close() {
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    // An accepted connection has its handshake behind it.
    if (channel.isActive()) {
      outbox.attach(channel);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      outbox.attach(context.channel());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    links.received(node, this, (byte[]) frame);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      outbox.drainSoon();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    links.closed(node, this);
  }
}
