package org.branchgraph.transport;

/**
 * The kinds of frames that get a connection of their own, so that none queues behind another.
 * Ordinals are on the wire: add new kinds at the end.
 */
public enum Traffic {
  /** Calls between lanes. */
  CALLS,
  /** Heartbeats and votes: small, and never to be late. */
  PULSE,
  /** Log entries and their acknowledgements. */
  LOG,
  /** Snapshots. */
  BULK,
  /** The only kind that passes between nodes of different revivals. */
  REJOIN
}
