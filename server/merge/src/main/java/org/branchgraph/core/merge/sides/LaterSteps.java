package org.branchgraph.core.merge.sides;

import java.util.function.Supplier;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.jspecify.annotations.Nullable;

/** Gives a merge its deadlines, and counts the pages that it reads after those of its changes. */
public final class LaterSteps implements Supplier<Deadline>, AutoCloseable {
  private final HeapBudget heap;
  private final Supplier<Deadline> deadline;
  private Account account = Account.UNMETERED;

  public LaterSteps(HeapBudget heap, Supplier<Deadline> deadline) {
    this.heap = heap;
    this.deadline = deadline;
  }

  @Override
  public Deadline get() {
    return account.isMetered() ? deadline.get().chargedTo(account) : deadline.get();
  }

  /** Until it is closed. A {@link ChangePager} pays for itself, and must not run meanwhile. */
  public void begin() {
    account = heap.openOverdrawing();
  }

  public <T extends @Nullable Object> T count(Supplier<T> step) {
    begin();
    try (this) {
      return step.get();
    }
  }

  @Override
  public void close() {
    account.close();
    account = Account.UNMETERED;
  }
}
