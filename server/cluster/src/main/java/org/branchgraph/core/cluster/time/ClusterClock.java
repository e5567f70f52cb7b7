package org.branchgraph.core.cluster.time;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;

/**
 * This node's own clock, plus the offset that its {@link TimeKeeper} finds. It counts on from the
 * wall clock at the start, so a later jump of that does not move it.
 */
public final class ClusterClock implements Clock {
  /** More than a shard's ceiling runs ahead. */
  private static final long TRAILING_MAX = 2 * Stamps.SECOND;

  private static final long STANDSTILL_MIN = Stamps.SECOND;

  private static final long DOUBTS_APART = 10 * Stamps.SECOND;

  private final Lane lane;
  private final LongSupplier wallMicros;
  private final long startMicros;
  private final long startNanos;
  private volatile long offset;
  private volatile long wallAheadOfOwn;
  private volatile long era;
  private volatile long checkedWallLead;
  private volatile long runningSince;
  private volatile Runnable onDoubt = () -> {};
  private long doubtedAt;
  private long offsetWhenDoubted;
  private final AtomicLong reportedStandstill = new AtomicLong();
  private final AtomicLong recalled = new AtomicLong();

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
  public long era() {
    return era;
  }

  void setEra(long value) {
    era = value;
  }

  @Override
  public void recall(long stamp) {
    if (stamp - now() > TRAILING_MAX) {
      recalled.accumulateAndGet(stamp, Math::max);
    }
  }

  @Override
  public long runningSince() {
    requireAgreed();
    if (mayHaveStood(wallLead())) {
      onDoubt.run();
      throw Failure.Kind.UNAVAILABLE.because(
          "this node's machine was suspended, or its clock has jumped; try again");
    }
    return runningSince;
  }

  @Override
  public synchronized void doubt() {
    // Any client can raise one, so a doubt that has not moved the clock is not soon heard again.
    if (own() < doubtedAt + DOUBTS_APART && offset - offsetWhenDoubted < STANDSTILL_MIN) {
      return;
    }
    doubtedAt = own();
    offsetWhenDoubted = offset;
    reportedStandstill.addAndGet(2 * STANDSTILL_MIN);
    onDoubt.run();
  }

  /** The task runs on any thread. */
  void onDoubt(Runnable task) {
    onDoubt = task;
  }

  /**
   * Grows by the time for which the machine is suspended, when its wall clock is set, and with each
   * doubt.
   */
  long wallLead() {
    return wall() - own() + reportedStandstill.get();
  }

  boolean mayHaveStood(long wallLead) {
    return wallLead - checkedWallLead > STANDSTILL_MIN;
  }

  /** It was set by other nodes' clocks after its {@link #wallLead} had this value. */
  void checked(long wallLead) {
    if (mayHaveStood(wallLead)) {
      runningSince = now();
    }
    checkedWallLead = wallLead;
  }

  /** A time to which it should leap, unless it has passed that. */
  long recalled() {
    return recalled.get();
  }

  public long own() {
    return Stamps.fromUnixMicros(startMicros + (lane.nanos() - startNanos) / 1000);
  }

  /** What the machine says now. Unlike {@link #own}, it recovers from being wrong at the start. */
  public long wall() {
    return Stamps.fromUnixMicros(wallMicros.getAsLong());
  }

  /** How far the panel's wall clocks are ahead of the cluster's. */
  long wallOffset() {
    return wallAheadOfOwn - offset;
  }

  void setWallAheadOfOwn(long stamps) {
    wallAheadOfOwn = stamps;
  }

  public long offset() {
    return offset;
  }

  void setOffset(long stamps) {
    offset = stamps >> Stamps.ISSUER_BITS << Stamps.ISSUER_BITS;
  }
}
