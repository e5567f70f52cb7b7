package org.branchgraph.core.collector;

import java.util.List;
import org.branchgraph.core.collector.fence.Gatekeeper;
import org.branchgraph.core.collector.mark.Allowance;
import org.branchgraph.core.collector.mark.MarkWorker;
import org.branchgraph.core.collector.mark.ScanService;
import org.branchgraph.core.collector.prune.Pruner;
import org.branchgraph.core.collector.prune.Reclaimer;
import org.branchgraph.core.collector.scan.BackgroundThrottle;
import org.branchgraph.core.collector.scan.CommitRate;
import org.branchgraph.core.collector.sweep.SweepService;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.store.Store;
import org.branchgraph.core.transaction.Gateway;

/** Sets up a node's part in collection. */
public final class Collector {
  private static final int REST_PER_PRUNING = 11;

  /** Less, since a whole mark waits for its busiest node, and holds its memory meanwhile. */
  private static final int REST_PER_MARKING = 2;

  private Collector() {}

  /** Call before the lanes get any work, with one gate for each; the control lane's comes first. */
  public static void install(List<Gatekeeper.Gate> gates, Store store) {
    Gateway control = gates.getFirst().gateway();
    CommitRate commits = new CommitRate();
    // Apart, so that a long mark cannot hold up pruning.
    BackgroundThrottle marking = new BackgroundThrottle(control.lane(), commits, REST_PER_MARKING);
    BackgroundThrottle pruning = new BackgroundThrottle(control.lane(), commits, REST_PER_PRUNING);
    BackgroundThrottle tracing = new BackgroundThrottle(control.lane(), commits, REST_PER_MARKING);
    Allowance scanMemory = new Allowance(Budget.scanBytes());
    for (Gatekeeper.Gate gate : gates) {
      commits.add(
          gate.gateway().lane(),
          () -> gate.replicas().all().stream().mapToLong(Replica::commitsApplied).sum());
      new ScanService(gate.gateway(), gate.replicas(), store, marking, scanMemory).start();
      new Pruner(gate.gateway(), gate.replicas(), store, pruning).start();
      new Reclaimer(gate.gateway().lane(), gate.replicas(), store, commits).start();
    }
    new Gatekeeper(control, gates, commits).start();
    new MarkWorker(control, tracing, () -> Budget.of(control.catalog().view()).markBytes()).start();
    new SweepService(control).start();
    new Coordinator(control).start();
  }
}
