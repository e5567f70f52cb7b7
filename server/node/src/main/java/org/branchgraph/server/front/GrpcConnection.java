package org.branchgraph.server.front;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Ties a channel of gRPC's to its place among the {@link Connections}. It lies below gRPC's
 * handlers, whose close would wait for the client's consent.
 */
final class GrpcConnection extends ChannelInboundHandlerAdapter {
  private final Connections.Connection connection;

  /** What a {@link Newcomer} took from the socket. It is too little for gRPC to act on alone. */
  private ByteString taken;

  GrpcConnection(Connections.Connection connection, ByteString taken) {
    this.connection = connection;
    this.taken = taken;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    connection.closeWith(context.executor(), context::close);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    connection.countRead();
    if (!taken.isEmpty()) {
      context.fireChannelRead(context.alloc().buffer().writeBytes(taken.toByteArray()));
      taken = ByteString.EMPTY;
    }
    context.fireChannelRead(read);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    connection.closed();
  }
}
