package org.branchgraph.core.transaction.snapshot;

import org.branchgraph.core.runtime.Clock;

/** The stamp below which no transaction of a lane that can write takes its snapshot. */
public final class SnapshotFloor {
  private final Clock clock;
  private long fence;
  private long startedAt = Long.MAX_VALUE;

  public SnapshotFloor(Clock clock) {
    this.clock = clock;
  }

  /** A restart forgets the collector's fences, but they all lie before it. */
  long stamp() {
    return startedAt() == Long.MAX_VALUE ? fence : Math.max(fence, startedAt);
  }

  public void raiseTo(long stamp) {
    fence = Math.max(stamp(), stamp);
  }

  /** For a node that the collector has passed over, and so is as ignorant as after a restart. */
  public void startAgain() {
    fence = stamp();
    startedAt = Long.MAX_VALUE;
  }

  /** A stamp from after the node's start; {@code Long.MAX_VALUE} until it knows the time. */
  public long startedAt() {
    if (startedAt == Long.MAX_VALUE && clock.isAgreed()) {
      startedAt = clock.now();
    }
    return startedAt;
  }
}
