package org.branchgraph.server.front;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** HTTP/2 flushes after every read, and TLS would take each such flush through its engine. */
final class EmptyFlushes extends ChannelOutboundHandlerAdapter {
  /** True at first, for what was written before this joined the pipeline. */
  private boolean written = true;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    written = true;
    var unused = context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (written) {
      written = false;
      context.flush();
    }
  }
}
