package org.branchgraph.core.net;

/** Carries frames between nodes. A frame may be lost, but never arrives twice. Thread-safe. */
public interface Network {
  /** This node's peer address, {@code host:port}. */
  String self();

  /** Queues a frame, connecting if need be. Never blocks. */
  void send(String node, byte[] frame);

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
