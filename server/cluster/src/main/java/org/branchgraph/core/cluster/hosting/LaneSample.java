package org.branchgraph.core.cluster.hosting;

import org.branchgraph.core.runtime.Lane;

/** A lane's running totals of time, or their growth between two moments. Take it on that lane. */
record LaneSample(long nanos, long idleNanos, long computedNanos) {
  static LaneSample of(Lane lane) {
    return new LaneSample(lane.nanos(), lane.idleNanos(), lane.computedNanos());
  }

  LaneSample since(LaneSample earlier) {
    return new LaneSample(
        Math.max(1, nanos - earlier.nanos),
        idleNanos - earlier.idleNanos,
        computedNanos - earlier.computedNanos);
  }

  /** The share of the time in which the lane had work. */
  float busy() {
    return Math.clamp(1 - (float) idleNanos / nanos, 0, 1);
  }

  /** The share in which it also had a core. */
  float computing() {
    return Math.min(busy(), (float) computedNanos / nanos);
  }

  /** The share in which it had work, but waited for a core or was blocked. */
  float stalled() {
    return busy() - computing();
  }
}
