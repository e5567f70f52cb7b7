package org.branchgraph.cli.sync;

import org.branchgraph.backup.ObjectStore;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands whose chunks the nodes may carry. */
final class CarryOption {
  @Option(
      names = "--through-command",
      description =
          "Carry all chunks in this process, and give the nodes no token or key of the other side.")
  private boolean throughCommand;

  Pump of(Pump pump, Transfer transfer) {
    return throughCommand ? pump : pump.onNodes(transfer::reportObstacle);
  }

  Restore of(Restore restore, ObjectStore store, Transfer transfer) {
    return throughCommand ? restore : restore.onNodes(store::access, transfer::reportObstacle);
  }
}
