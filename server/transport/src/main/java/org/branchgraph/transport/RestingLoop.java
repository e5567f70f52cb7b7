package org.branchgraph.transport;

import io.netty.channel.unix.FileDescriptor;

/** An event loop that at times leaves its sockets unread, so that their work gathers. */
public interface RestingLoop {
  /** Has it read this socket as soon as bytes arrive, until it is closed. Call it on the loop. */
  void wakeFor(FileDescriptor socket);
}
