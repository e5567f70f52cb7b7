package org.branchgraph.core.collector.fence;

import java.util.List;
import org.branchgraph.core.collector.scan.CommitRate;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pace;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.transaction.Transactions;

/** A node's side of the fence: it reports the snapshots that its transactions have open. */
public final class Gatekeeper {
  static final Method<FenceRequest, FenceReport> FENCE =
      new Method<>("collector.fence", FenceRequest.parser(), FenceReport.parser());

  /** What one of the node's lanes has open. */
  public record Gate(Lane lane, Transactions transactions, Replicas replicas) {}

  private final Rpc rpc;
  private final Lane lane;
  private final List<Gate> gates;
  private final CommitRate commits;

  public Gatekeeper(Rpc rpc, List<Gate> gates, CommitRate commits) {
    this.commits = commits;
    this.rpc = rpc;
    this.gates = gates;
    lane = rpc.lane();
  }

  public void start() {
    rpc.serve(FENCE, (slot, request) -> fence(request));
  }

  private FenceReport fence(FenceRequest request) {
    List<Promise<FenceReport>> reports =
        gates.stream().map(gate -> lane.on(gate.lane(), () -> report(gate, request))).toList();
    List<FenceReport> ofLanes = Promise.awaitAll(reports);
    return Fences.combine(ofLanes).toBuilder()
        .setServesMany(ofLanes.stream().anyMatch(FenceReport::getServesMany))
        .setCommitsPerSecond(commits.lately())
        .build();
  }

  private static FenceReport report(Gate gate, FenceRequest request) {
    FenceReport.Builder report =
        FenceReport.newBuilder()
            .putAllWriters(gate.transactions().fence(request.getStamp(), request.getSweepingMap()))
            .setServesMany(gate.lane().pace().ofClients() == Pace.Urgency.PATIENT)
            .setOldestSnapshot(gate.transactions().oldestSnapshot());
    for (Replica replica : gate.replicas().all()) {
      report.putDecided(replica.id(), replica.status(0).getSafe());
    }
    return report.build();
  }
}
