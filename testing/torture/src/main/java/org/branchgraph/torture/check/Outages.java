package org.branchgraph.torture.check;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.branchgraph.torture.check.Event.CutOff;
import org.branchgraph.torture.check.Event.Fault;
import org.branchgraph.torture.check.Event.Txn;

/** Knows when a client may have had no fresh replica within its reach. */
final class Outages {
  static final long LAG_MAX_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final List<Fault> faults;
  private final List<CutOff> cuts;

  Outages(History history) {
    this.faults = history.all(Fault.class).toList();
    this.cuts = history.all(CutOff.class).toList();
  }

  /** A cut excuses only the client that is confined to the node which is cut off. */
  boolean excuse(Txn txn) {
    return faults.stream()
            .anyMatch(fault -> fault.disconnects() && overlaps(fault.began(), fault.ended(), txn))
        || cuts.stream()
            .anyMatch(
                cut ->
                    cut.client().equals(txn.client()) && overlaps(cut.began(), cut.ended(), txn));
  }

  /** Names a transaction, its client and the faults around it. */
  String describe(Txn txn) {
    return faults.stream()
        .filter(fault -> overlaps(fault.began(), fault.ended(), txn))
        .map(
            fault ->
                ", %s ms into %s"
                    .formatted((txn.began() - fault.began()) / 1_000_000, fault.description()))
        .collect(Collectors.joining("", txn + " (through " + txn.client(), ")"));
  }

  /** A replica that has caught up may still be as far behind as a connected one. */
  private static boolean overlaps(long began, long ended, Txn txn) {
    return txn.ended() >= began && txn.began() - LAG_MAX_NANOS <= ended;
  }
}
