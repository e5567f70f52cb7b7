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
  BULK;

  /** Whether a request waits for these frames. */
  boolean isUrgent() {
    return this == CALLS || this == LOG;
  }

  /** Frames closer together than this are a burst. Lanes have better uses for their time. */
  long burstNanos() {
    return this == CALLS ? 200_000 : 0;
  }
}
