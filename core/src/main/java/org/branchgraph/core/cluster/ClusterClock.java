package org.branchgraph.core.cluster;

import java.util.function.LongSupplier;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;

/**
 * This node's own clock, plus the offset that its {@link TimeKeeper} finds. It counts on from the
 * wall clock at the start, so a later jump of that does not move it.
 */
public final class ClusterClock implements Clock {
  private final Lane lane;
  private final LongSupplier wallMicros;
  private final long startMicros;
  private final long startNanos;
  private volatile long offset;
  private volatile long wallAheadOfOwn;
  private volatile boolean agreed;

  public ClusterClock(Lane lane, LongSupplier wallMicros) {
    this.lane = lane;
    this.wallMicros = wallMicros;
    startMicros = wallMicros.getAsLong();
    startNanos = lane.nanos();
  }

  @Override
  public long now() {
    return own() + offset;
  }

  @Override
  public boolean isAgreed() {
    return agreed;
  }

  void markAgreed() {
    agreed = true;
  }

  long own() {
    return Stamps.fromUnixMicros(startMicros + (lane.nanos() - startNanos) / 1000);
  }

  /** What the machine says now. Unlike {@link #own}, it recovers from being wrong at the start. */
  long wall() {
    return Stamps.fromUnixMicros(wallMicros.getAsLong());
  }

  /** How far the panel's wall clocks are ahead of the cluster's. */
  long wallOffset() {
    return wallAheadOfOwn - offset;
  }

  void setWallAheadOfOwn(long stamps) {
    wallAheadOfOwn = stamps;
  }

  long offset() {
    return offset;
  }

  void setOffset(long stamps) {
    offset = stamps >> Stamps.ISSUER_BITS << Stamps.ISSUER_BITS;
  }
}
