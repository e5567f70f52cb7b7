package org.branchgraph.core.cluster;

import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;

/**
 * This node's own clock, plus the offset that its {@link TimeKeeper} finds. The wall clock is read
 * just once, so a later jump of it changes nothing.
 */
public final class ClusterClock implements Clock {
  private final Lane lane;
  private final long startMicros;
  private final long startNanos;
  private volatile long offset;
  private volatile boolean agreed;

  public ClusterClock(Lane lane, long wallMicros) {
    this.lane = lane;
    startMicros = wallMicros;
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

  long offset() {
    return offset;
  }

  void setOffset(long stamps) {
    offset = stamps >> Stamps.ISSUER_BITS << Stamps.ISSUER_BITS;
  }
}
