package org.branchgraph.core.net;

/**
 * What a node shows of itself when it connects. The host lets no frame pass between nodes whose
 * revivals differ, except on the network for rejoining. Thread-safe.
 */
public interface Identity {
  /** 0 while the node belongs to none. Such a node may talk to any other. */
  long cluster();

  /** The id of the last revival that this node's folder has come through, or 0. */
  long revival();

  /** Whether the certificate with that number is that of a host whose nodes have all retired. */
  boolean shutsOut(long certificate);

  /** One who claims to be that node was turned away for that certificate. Must not block. */
  void turnedAway(String node, long certificate);

  /** That node was turned away, since its revival differs. Must not block. */
  void turnedAway(String node);
}
