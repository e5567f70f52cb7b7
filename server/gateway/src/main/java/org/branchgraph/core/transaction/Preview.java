package org.branchgraph.core.transaction;

import java.util.List;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.plan.RequestBudget;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.plan.WriteSet;
import org.branchgraph.core.transaction.snapshot.Snapshot;

/**
 * A transaction's edits as they look on its snapshot, so that its reads see them.
 *
 * <p>What the edits depend on does not count as read: if it shapes an answer, that answer's own
 * spans have it. So nothing stops a strong snapshot from moving past a change to it, and the
 * preview is then made anew.
 */
final class Preview implements AutoCloseable {
  private final Snapshot snapshot;
  private final Account memory;
  private final WritePlan plan;
  private int stepsDone;

  /** The snapshot's stamp when an edit last read from it; 0 if none has. */
  private long readAt;

  Preview(Snapshot snapshot, RecordSource source, RequestBudget requestBudget, Account memory) {
    this.snapshot = snapshot;
    this.memory = memory;
    RecordSource noting =
        spans -> {
          readAt = snapshot.stamp();
          return source.read(spans);
        };
    plan = WritePlan.preview(RecordSource.paidBy(requestBudget, noting), requestBudget, memory);
  }

  boolean isOutdated() {
    return readAt != 0 && readAt < snapshot.stamp();
  }

  /** The list only ever grows. */
  WriteSet writesOf(List<WritePlan.Step> steps) {
    if (stepsDone < steps.size()) {
      plan.add(steps.subList(stepsDone, steps.size()));
      stepsDone = steps.size();
    }
    return plan.writes();
  }

  @Override
  public void close() {
    memory.close();
  }
}
