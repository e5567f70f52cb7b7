package org.branchgraph.core.collector.fence;

import java.util.List;
import org.branchgraph.core.collector.scan.CommitRate;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.transaction.Gateway;

/** A node's side of the fence: it reports the snapshots that its transactions have open. */
public final class Gatekeeper {
  static final Method<FenceRequest, FenceReport> FENCE =
      new Method<>("collector.fence", FenceRequest.parser(), FenceReport.parser());

  /** What one of the node's lanes has open. */
  public record Gate(Gateway gateway, Replicas replicas) {}

  private final Gateway control;
  private final Lane lane;
  private final List<Gate> gates;
  private final CommitRate commits;

  public Gatekeeper(Gateway control, List<Gate> gates, CommitRate commits) {
    this.commits = commits;
    this.control = control;
    this.gates = gates;
    lane = control.lane();
  }

  public void start() {
    control.rpc().serve(FENCE, (slot, request) -> fence(request));
  }

  private FenceReport fence(FenceRequest request) {
    List<Promise<FenceReport>> reports =
        gates.stream()
            .map(gate -> lane.on(gate.gateway().lane(), () -> report(gate, request)))
            .toList();
    return Fences.combine(Promise.awaitAll(reports)).toBuilder()
        .setCommitsPerSecond(commits.lately())
        .build();
  }

  private static FenceReport report(Gate gate, FenceRequest request) {
    FenceReport.Builder report =
        FenceReport.newBuilder()
            .putAllWriters(
                gate.gateway().transactions().fence(request.getStamp(), request.getSweepingMap()))
            .setOldestSnapshot(gate.gateway().transactions().oldestSnapshot());
    for (Replica replica : gate.replicas().all()) {
      report.putDecided(replica.id(), replica.status(0).getSafe());
    }
    return report.build();
  }
}
