package org.branchgraph.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Hello} of an accepted connection, moves the socket to the loop of the lane that
 * it names, and there makes way for a {@link Connection}.
 */
final class HelloReader extends ChannelInboundHandlerAdapter {
  private final Function<Traffic, PeerNetwork> networks;

  /** Those that were read together with the first. */
  private final List<Object> frames = new ArrayList<>();

  private @Nullable Hello hello;

  HelloReader(Function<Traffic, PeerNetwork> networks) {
    this.networks = networks;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) throws ProtocolException {
    Channel channel = context.channel();
    if (hello != null) {
      frames.add(frame);
    } else if (channel.isActive()) {
      hello = Hello.parse((byte[]) frame);
      String node = hello.node();
      Links links = networks.apply(hello.traffic()).links(hello.lane());
      Sockets.move(channel, links.loop(), () -> accept(channel, links, node));
    }
  }

  private void accept(Channel channel, Links links, String node) {
    if (channel.isActive()) {
      Connection connection = links.accept(node);
      channel.pipeline().replace(this, null, connection);
      frames.forEach(frame -> links.received(node, connection, (byte[]) frame));
    }
  }
}
