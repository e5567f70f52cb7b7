package org.branchgraph.core.cluster.hosting;

import com.google.protobuf.UInt32Value;
import org.branchgraph.core.cluster.Condition;
import org.branchgraph.core.cluster.status.MachineWatch;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Lane;

/**
 * What a node knows of its own disk and network, and whether it has lately given up leading because
 * it was slow. It then takes nothing back for a while, which is what keeps leaderships from going
 * round in circles. Thread-safe.
 */
public final class Fitness {
  /** Measures the lane that holds this group. Fails if the node would rather not lead. */
  public static final Method<UInt32Value, Condition> MEASURE =
      new Method<>("cluster.condition", UInt32Value.parser(), Condition.parser());

  /** Most spells of stolen time are over by then. It doubles for a node that is soon slow again. */
  private static final long ASIDE_NANOS_MIN = 10_000_000_000L;

  private static final long ASIDE_NANOS_MAX = 8 * ASIDE_NANOS_MIN;
  private static final long FORGOTTEN_NANOS = 60_000_000_000L;

  private final Lane control;
  private final Replication replication;
  private final MachineWatch machine;
  private volatile boolean clusterBusy;
  private long asideNanos;
  private long asideSinceNanos;
  private long asideUntilNanos;

  public Fitness(Lane control, Replication replication, MachineWatch machine) {
    this.control = control;
    this.replication = replication;
    this.machine = machine;
    asideUntilNanos = control.nanos() - FORGOTTEN_NANOS;
  }

  public void noteClusterBusy(boolean busy) {
    clusterBusy = busy;
  }

  boolean isClusterBusy() {
    return clusterBusy;
  }

  public synchronized boolean standsAside() {
    return control.nanos() - asideUntilNanos < 0;
  }

  synchronized void standAside() {
    long now = control.nanos();
    if (now - asideUntilNanos >= FORGOTTEN_NANOS) {
      asideNanos = ASIDE_NANOS_MIN;
    } else if (!standsAside()) {
      asideNanos = Math.min(2 * asideNanos, ASIDE_NANOS_MAX);
    }
    asideSinceNanos = now;
    asideUntilNanos = now + asideNanos;
  }

  /** Not for ever, or machines that are all noisy would leave nobody to lead. */
  synchronized void stayAside() {
    long until = Math.min(control.nanos() + ASIDE_NANOS_MIN, asideSinceNanos + ASIDE_NANOS_MAX);
    asideUntilNanos = Math.max(asideUntilNanos, until);
  }

  /** For a lane that sends enough packets for their loss to show within a moment. */
  void watchPackets() {
    machine.sampleOwnLoss(control);
  }

  Condition conditionOf(LaneSample lane) {
    return Condition.newBuilder()
        .setBusy(lane.busy())
        .setStalled(lane.stalled())
        .setSyncMillis(replication.syncMillis(control.nanos()))
        .setResentShare(machine.ownLoss(control.nanos()))
        .setNoise(machine.noiseNow())
        .build();
  }
}
