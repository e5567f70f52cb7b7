package org.branchgraph.core.collector.sweep;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.collector.scan.Reading;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.transaction.StagedCommit;
import org.branchgraph.core.view.View;

/** How a sweep reads and writes its branch. */
record BranchAccess(Gateway gateway, Branch branch) {
  private static final long CALL_MILLIS = 15_000;
  private static final int WRITES_PER_MILLI = 10;

  Lane lane() {
    return gateway.lane();
  }

  String name() {
    return branch.getName();
  }

  Reading reading() {
    return new Reading(gateway);
  }

  View latest() {
    return gateway.views().latest(branch, deadline(0));
  }

  /** Commits the records whatever else has happened, and returns the stamp. */
  long write(List<Version> writes) {
    return gateway
        .transactions()
        .run(
            branch.getId(),
            false,
            deadline(writes.size()),
            transaction -> {
              writes.forEach(transaction::write);
              return transaction.commit();
            });
  }

  /** Fails with {@code CONFLICT} if any of the spans has changed since the snapshot. */
  void commit(View snapshot, List<Span> spans, List<Version> writes) {
    gateway
        .transactions()
        .commitIfUnchanged(
            branch.getId(), snapshot.stamp(), spans, writes, deadline(writes.size()));
  }

  StagedCommit stage() {
    return new StagedCommit(gateway, branch.getId(), true);
  }

  private Deadline deadline(int writes) {
    return lane().deadline(CALL_MILLIS + writes / WRITES_PER_MILLI);
  }
}
