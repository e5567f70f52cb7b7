package org.branchgraph.core.collector;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.collector.fence.Gatekeeper;
import org.branchgraph.core.collector.mark.Allowance;
import org.branchgraph.core.collector.mark.MarkWorker;
import org.branchgraph.core.collector.mark.ScanService;
import org.branchgraph.core.collector.prune.Pruner;
import org.branchgraph.core.collector.prune.Reclaimer;
import org.branchgraph.core.collector.scan.CommitRate;
import org.branchgraph.core.collector.sweep.BranchAccess;
import org.branchgraph.core.collector.sweep.SweepService;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.store.Store;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Sets up a node's part in collection. */
public final class Collector {

  /** What one of the node's lanes has. */
  public record LaneParts(Gateway gateway, Replicas replicas) {}

  private Collector() {}

  /** Call before the lanes get any work. The control lane comes first. */
  public static void install(List<LaneParts> lanes, Store store) {
    Gateway control = lanes.getFirst().gateway();
    CommitRate commits = new CommitRate();
    Allowance scanMemory = new Allowance(Budget.scanBytes());
    List<Gatekeeper.Gate> gates = new ArrayList<>();
    for (LaneParts parts : lanes) {
      Gateway gateway = parts.gateway();
      Replicas replicas = parts.replicas();
      gates.add(new Gatekeeper.Gate(gateway.lane(), gateway.transactions(), replicas));
      commits.add(
          gateway.lane(), () -> replicas.all().stream().mapToLong(Replica::commitsApplied).sum());
      new ScanService(gateway.rpc(), gateway.catalog(), replicas, store, scanMemory).start();
      new Pruner(gateway.rpc(), gateway.catalog(), gateway.reader(), replicas, store).start();
      new Reclaimer(gateway.lane(), replicas, store, commits).start();
    }
    new Gatekeeper(control.rpc(), gates, commits).start();
    installOnControlLane(control);
  }

  private static void installOnControlLane(Gateway control) {
    Rpc rpc = control.rpc();
    Catalog catalog = control.catalog();
    Clock clock = control.clock();
    Router router = control.router();
    Views views = control.views();
    ViewReader reader = control.reader();
    HeapBudget heap = control.heap();
    Transactions transactions = control.transactions();

    new MarkWorker(rpc, catalog, router, heap, () -> Budget.of(catalog.view()).markBytes()).start();
    new SweepService(
            rpc,
            views,
            branch -> new BranchAccess(rpc, catalog, views, reader, heap, transactions, branch))
        .start();
    PassRun.Factory runs =
        (fences, dryRun) ->
            new PassRun(
                rpc, catalog, clock, router, views, reader, heap, transactions, fences, dryRun);
    new Coordinator(rpc, catalog, clock, router, runs).start();
  }
}
