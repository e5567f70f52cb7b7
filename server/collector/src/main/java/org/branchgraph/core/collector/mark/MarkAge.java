package org.branchgraph.core.collector.mark;

import org.branchgraph.core.runtime.Lane;

/**
 * Raises a mark's floor on one node as the mark gets older. A whole mark waits for its slowest
 * node, and holds its memory meanwhile.
 */
record MarkAge(Lane lane, long beganNanos) {
  private static final double CORES_MAX = 0.6;
  private static final long RAMP_NANOS = 10_000_000_000L;

  static MarkAge fromNow(Lane lane) {
    return new MarkAge(lane, lane.nanos());
  }

  /** For a worker that all others are waiting for. */
  static MarkAge utmost(Lane lane) {
    return new MarkAge(lane, lane.nanos() - RAMP_NANOS);
  }

  double coresMin() {
    return CORES_MAX * Math.min(1, (double) (lane.nanos() - beganNanos) / RAMP_NANOS);
  }
}
