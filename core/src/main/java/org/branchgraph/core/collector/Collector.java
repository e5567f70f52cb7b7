package org.branchgraph.core.collector;

import java.util.List;
import org.branchgraph.core.collector.fence.Gatekeeper;
import org.branchgraph.core.collector.mark.MarkWorker;
import org.branchgraph.core.collector.mark.ScanService;
import org.branchgraph.core.collector.prune.Pruner;
import org.branchgraph.core.collector.prune.Reclaimer;
import org.branchgraph.core.collector.scan.Pace;
import org.branchgraph.core.store.Store;
import org.branchgraph.core.transaction.Gateway;

/** Sets up a node's part in collection. */
public final class Collector {
  private Collector() {}

  /** Call before the lanes get any work, with one gate for each; the control lane's comes first. */
  public static void install(List<Gatekeeper.Gate> gates, Store store) {
    for (Gatekeeper.Gate gate : gates) {
      Gateway gateway = gate.gateway();
      Pace pace = new Pace(gateway.lane(), gate.replicas());
      new ScanService(gateway, gate.replicas(), store, pace).start();
      new Pruner(gateway, gate.replicas(), store, pace).start();
      new Reclaimer(gateway.lane(), gate.replicas(), store).start();
    }
    Gateway control = gates.getFirst().gateway();
    new Gatekeeper(control, gates).start();
    new MarkWorker(control, () -> Budget.of(control.catalog().view()).markBytes()).start();
    new Coordinator(control).start();
  }
}
