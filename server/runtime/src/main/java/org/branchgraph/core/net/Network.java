package org.branchgraph.core.net;

/** Carries frames between nodes. A frame may be lost, but never arrives twice. Thread-safe. */
public interface Network {
  /** Room for the largest merge, and for a transaction of links, each of which is written twice. */
  int FRAME_BYTES_MAX = 1 << 30;

  /** This node's peer address, {@code host:port}. */
  String self();

  /** Queues a frame, connecting if need be. Never blocks. */
  void send(String node, byte[] frame);

  /**
   * As {@link #send}, by the connection on which that lane of the node sends. An answer so takes a
   * connection that has just worked, and its caller hears of it if that breaks.
   */
  default void sendToLane(String node, int lane, byte[] frame) {
    send(node, frame);
  }

  /**
   * False while the last attempt to connect to the node has failed, and nothing has come from it
   * since. Its kernel accepts a connection however busy it is, so this tells a node that is down or
   * cut off from one that is slow.
   */
  boolean reaches(String node);

  /**
   * Opens a connection of its own, and runs the task, on any thread, if that is refused. The node
   * has then probably no process, but a firewall can refuse too. Never blocks.
   */
  void probe(String node, Runnable ifRefused);

  /**
   * Runs the task, on any thread, if the node's address is one of this machine's, and nothing
   * listens there. No fault of a network can feign that. Never blocks.
   */
  void proveGone(String node, Runnable ifGone);

  void listen(Listener listener);

  /** Called on any thread; must not block. */
  interface Listener {
    void received(String node, byte[] frame);

    /**
     * Frames to or from that node were lost: it refused or dropped a connection, or is too slow.
     */
    void lost(String node);
  }
}
