package org.branchgraph.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;

/** What the ports for peers and for clients both do with an accepted socket. */
public final class Sockets {
  private Sockets() {}

  /**
   * Hands it to another loop, which then runs the task, also if it has closed meanwhile. A read
   * that is under way still ends on the first loop.
   */
  public static void move(Channel channel, EventLoop loop, Runnable then) {
    channel
        .deregister()
        .addListener(left -> loop.register(channel).addListener(came -> then.run()));
  }
}
