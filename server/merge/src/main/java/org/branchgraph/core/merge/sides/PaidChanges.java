package org.branchgraph.core.merge.sides;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.jspecify.annotations.Nullable;

/** The pages of a difference. Each is paid for, with its writing, until the next is wanted. */
public final class PaidChanges extends AbstractIterator<ChangePage> implements AutoCloseable {
  /** A link is written at both ends, and each is encoded, logged and applied. */
  private static final int COPIES = 12;

  private final HeapBudget heap;
  private final ViewDiff delta;
  private final Supplier<Deadline> deadline;
  private Account account;
  private ByteString from = Spans.all().getFrom();

  PaidChanges(HeapBudget heap, ViewDiff delta, Supplier<Deadline> deadline) {
    this.heap = heap;
    this.delta = delta;
    this.deadline = deadline;
    account = heap.open();
  }

  @Override
  protected @Nullable ChangePage computeNext() {
    close();
    if (from.isEmpty()) {
      return endOfData();
    }
    account = heap.open();
    Deadline paid = deadline.get().chargedTo(account);
    ChangePage page = account.begin(() -> read(paid), paid);
    from = page.resume();
    return page;
  }

  private ChangePage read(Deadline paid) {
    ChangePage page =
        delta.page(Spans.between(from, Spans.all().getTo()), ChangePager.PAGE_RECORDS_MAX, paid);
    long bytes = page.list().stream().mapToLong(RecordChange::bytes).sum();
    // Whatever could be committed can be put back, alone if need be.
    account.cover(Math.min(COPIES * bytes, heap.heapBytes() / 2), paid);
    return page;
  }

  @Override
  public void close() {
    account.close();
  }
}
