package org.branchgraph.core.collector;

import java.util.ArrayList;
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
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.store.Store;
import org.branchgraph.core.transaction.Gateway;

/** Sets up a node's part in collection. */
public final class Collector {
  private static final int REST_PER_PRUNING = 11;

  /** Less, since a whole mark waits for its busiest node, and holds its memory meanwhile. */
  private static final int REST_PER_MARKING = 2;

  /** What one of the node's lanes has. */
  public record LaneParts(Gateway gateway, Replicas replicas) {}

  private Collector() {}

  /** Call before the lanes get any work. The control lane comes first. */
  public static void install(List<LaneParts> lanes, Store store) {
    Gateway control = lanes.getFirst().gateway();
    CommitRate commits = new CommitRate();
    // Apart, so that a long mark cannot hold up pruning.
    BackgroundThrottle marking = new BackgroundThrottle(control.lane(), commits, REST_PER_MARKING);
    BackgroundThrottle pruning = new BackgroundThrottle(control.lane(), commits, REST_PER_PRUNING);
    BackgroundThrottle tracing = new BackgroundThrottle(control.lane(), commits, REST_PER_MARKING);
    Allowance scanMemory = new Allowance(Budget.scanBytes());
    List<Gatekeeper.Gate> gates = new ArrayList<>();
    for (LaneParts parts : lanes) {
      Gateway gateway = parts.gateway();
      Replicas replicas = parts.replicas();
      gates.add(new Gatekeeper.Gate(gateway.lane(), gateway.transactions(), replicas));
      commits.add(
          gateway.lane(), () -> replicas.all().stream().mapToLong(Replica::commitsApplied).sum());
      new ScanService(gateway.rpc(), gateway.catalog(), replicas, store, marking, scanMemory)
          .start();
      new Pruner(gateway.rpc(), gateway.catalog(), gateway.reader(), replicas, store, pruning)
          .start();
      new Reclaimer(gateway.lane(), replicas, store, commits).start();
    }
    new Gatekeeper(control.rpc(), gates, commits).start();
    new MarkWorker(
            control.rpc(),
            control.catalog(),
            control.router(),
            control.heap(),
            tracing,
            () -> Budget.of(control.catalog().view()).markBytes())
        .start();
    new SweepService(
            control.rpc(),
            control.catalog(),
            control.views(),
            control.reader(),
            control.heap(),
            control.transactions())
        .start();
    new Coordinator(
            control.rpc(),
            control.catalog(),
            control.clock(),
            control.router(),
            control.views(),
            control.reader(),
            control.heap(),
            control.transactions())
        .start();
  }
}
