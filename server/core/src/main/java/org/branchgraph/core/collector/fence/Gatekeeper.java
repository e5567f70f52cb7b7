package org.branchgraph.core.collector.fence;

import java.util.List;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.transaction.Gateway;

/**
 * A node's side of the fence. The collector cannot wait for ever for a node that it does not hear,
 * so the node holds a lease: while that has lapsed, no transaction older than the lease can write.
 */
public final class Gatekeeper {
  public static final long LEASE_MILLIS = 120_000;

  static final Method<FenceRequest, FenceReport> FENCE =
      new Method<>("collector.fence", FenceRequest.parser(), FenceReport.parser());

  /** What one of the node's lanes has open. */
  public record Gate(Gateway gateway, Replicas replicas) {}

  private final Gateway control;
  private final Lane lane;
  private final List<Gate> gates;
  private Deadline lease;

  public Gatekeeper(Gateway control, List<Gate> gates) {
    this.control = control;
    this.gates = gates;
    lane = control.lane();
    lease = lane.deadline(LEASE_MILLIS);
  }

  public void start() {
    control.rpc().serve(FENCE, (slot, request) -> fence(request));
    lane.every(1000, this::honourLease);
  }

  private FenceReport fence(FenceRequest request) {
    honourLease();
    // Counted from when the collector last heard this node: its answers may be what gets lost.
    lease = lane.deadline(LEASE_MILLIS - request.getSilentMillis());
    List<Promise<FenceReport>> reports =
        gates.stream()
            .map(gate -> lane.on(gate.gateway().lane(), () -> report(gate, request.getStamp())))
            .toList();
    return Fences.combine(Promise.awaitAll(reports));
  }

  private static FenceReport report(Gate gate, long stamp) {
    FenceReport.Builder report =
        FenceReport.newBuilder()
            .putAllWriters(gate.gateway().transactions().fence(stamp))
            .setOldestSnapshot(gate.gateway().transactions().oldestSnapshot());
    for (Replica replica : gate.replicas().all()) {
      report.putDecided(replica.id(), replica.status(0).getSafe());
    }
    return report.build();
  }

  private void honourLease() {
    if (lease.passed()) {
      long stamp = control.clock().now() - LEASE_MILLIS * Stamps.MILLISECOND;
      for (Gate gate : gates) {
        gate.gateway().lane().execute(() -> gate.gateway().transactions().forbidWritesBelow(stamp));
      }
    }
  }
}
