package org.branchgraph.server.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Bounds what one connection has sent and no call has asked for, as while a token is checked. gRPC
 * keeps up to a window of that for each stream, and tells no tracer. Used on the connection's
 * thread.
 */
final class InboundBacklog extends ChannelInboundHandlerAdapter {
  /** Counting takes a look at each stream, so it waits until this much has arrived. */
  private static final int STEP_BYTES = 16 << 10;

  private static final long RECOUNT_MILLIS = 100;

  /** What a number of connections may hold together. */
  record Budget(long bytesMax, AtomicLong held) {
    Budget(long bytesMax) {
      this(bytesMax, new AtomicLong());
    }
  }

  private final Supplier<Budget> budget;
  private Budget charged;
  private long bytes;
  private long arrived;
  private boolean recountDue;

  /**
   * @param budget the one that the connection belongs to at the moment
   */
  InboundBacklog(Supplier<Budget> budget) {
    this.budget = budget;
    charged = budget.get();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) throws Http2Exception {
    arrived += ((ByteBuf) read).readableBytes();
    context.fireChannelRead(read);
    if (arrived >= STEP_BYTES) {
      arrived = 0;
      long before = bytes;
      if (count(context) > charged.bytesMax() && bytes > before) {
        context.close();
      }
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    charge(0);
  }

  /** Returns what all connections of the budget hold. */
  private long count(ChannelHandlerContext context) throws Http2Exception {
    long[] unread = {0};
    Http2ConnectionHandler http = context.pipeline().get(Http2ConnectionHandler.class);
    if (http != null) {
      Http2Connection connection = http.connection();
      connection.forEachActiveStream(
          stream -> {
            unread[0] += connection.local().flowController().unconsumedBytes(stream);
            return true;
          });
    }
    if (unread[0] > 0 && !recountDue) {
      // The calls may take it without anything more arriving.
      recountDue = true;
      var unused =
          context.executor().schedule(() -> recount(context), RECOUNT_MILLIS, MILLISECONDS);
    }
    return charge(unread[0]);
  }

  private long recount(ChannelHandlerContext context) throws Http2Exception {
    recountDue = false;
    return count(context);
  }

  private long charge(long now) {
    charged.held().addAndGet(-bytes);
    charged = budget.get();
    bytes = now;
    return charged.held().addAndGet(now);
  }
}
