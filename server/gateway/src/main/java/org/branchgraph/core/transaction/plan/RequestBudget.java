package org.branchgraph.core.transaction.plan;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.function.Supplier;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Invariants;

/** Holds a transaction's present request to its memory, its time, and its share of the lane. */
public final class RequestBudget {
  /** About a millisecond. It is counted, not timed, so that a simulation gives way too. */
  private static final int RECORDS_PER_TURN = 512;

  private static final int BYTES_PER_RECORD = 2048;

  /** Work on objects of this {@linkplain Weights weight} takes about as long. */
  private static final long WEIGHT_PER_TURN = 1 << 20;

  private Deadline deadline;
  private long records;

  public RequestBudget(Deadline deadline) {
    this.deadline = deadline;
  }

  public Deadline deadline() {
    return deadline;
  }

  public void setDeadline(Deadline next) {
    deadline = next;
  }

  public void take(long bytes) {
    deadline.account().take(bytes, deadline);
  }

  public void giveBack(long bytes) {
    deadline.account().giveBack(bytes);
  }

  public void cover(long bytes) {
    deadline.account().cover(bytes, deadline);
  }

  /** Pays for so many bytes of one entity's records, which are being put together. */
  public void hold(long bytes) {
    cover(Pages.COPIES * bytes);
  }

  /** Call it for each record or edit. Now and then it gives way, or ends work that is in vain. */
  void step(int bytes) {
    records += 1 + bytes / BYTES_PER_RECORD;
    if (records >= RECORDS_PER_TURN) {
      records = 0;
      deadline.lane().sleep(0);
      requireWanted();
    }
  }

  /** Runs a function that touches nothing of the lane's, on a worker if it would take long. */
  public <T> T compute(long weight, Supplier<T> function) {
    if (weight < WEIGHT_PER_TURN) {
      // A worker cannot hand back null, and small work must not hide that from the tests.
      return Invariants.present(function.get(), "a result");
    }
    T result = deadline.lane().offload(function).await();
    requireWanted();
    return result;
  }

  private void requireWanted() {
    if (deadline.passed() || deadline.abandoned().getAsBoolean()) {
      throw UNAVAILABLE.because("the transaction is too large for its timeout; allow a longer one");
    }
  }
}
