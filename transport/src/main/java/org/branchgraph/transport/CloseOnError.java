package org.branchgraph.transport;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.ProtocolException;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a connection at its first error, and logs those that an operator must hear of. */
final class CloseOnError extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final RateLimiter WARNINGS = RateLimiter.create(0.1);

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
