package org.branchgraph.core.merge.sides;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.merge.land.SmallMerge;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;

/** Hands a merge its changes page by page, each with the account that pays for deciding it. */
public final class ChangePager {
  public static final int PAGE_RECORDS_MAX = 2500;

  /** How often a prop or a content is in memory while it is merged. */
  public static final int COPIES = 5;

  private static final int PAGE_BYTES = 4 << 20;

  /** A small change can bring a large entity with it, so pages start small. */
  private static final int FIRST_PAGE_RECORDS = 64;

  private final HeapBudget heap;
  private final MergeRequest request;
  private final Supplier<Deadline> deadline;
  private long hashesDone;

  public ChangePager(HeapBudget heap, MergeRequest request, Supplier<Deadline> deadline) {
    this.heap = heap;
    this.request = request;
    this.deadline = deadline;
  }

  public PaidChanges records(ViewDiff delta) {
    return new PaidChanges(heap, delta, deadline);
  }

  public long hashesDone() {
    return hashesDone;
  }

  public void pageAll(
      Lane lane, Difference difference, int fibers, BiConsumer<Difference.Slice, Deadline> decide) {
    Parallel.forEach(lane, Slices.of(fibers), fibers, span -> page(difference, span, decide));
  }

  public void page(
      Difference difference, Span whole, BiConsumer<Difference.Slice, Deadline> decide) {
    int most = Math.min(PAGE_RECORDS_MAX, SmallMerge.recordsMax(request));
    int records = Math.min(FIRST_PAGE_RECORDS, most);
    for (Span span = whole; span != null; ) {
      Difference.Slice changes;
      try (Account account = heap.open()) {
        Deadline paid = deadline.get().chargedTo(account);
        changes = read(difference, span, records, paid);
        decide.accept(changes, paid);
      }
      long bytes = changes.entities().stream().mapToLong(EntityChange::getSerializedSize).sum();
      records =
          Math.clamp(Math.min(4L * records, (long) records * PAGE_BYTES / (bytes + 1)), 1, most);
      Page page = Pages.EMPTY.resumingAt(changes.resume());
      hashesDone += Slices.hashes(Spans.covered(span, page));
      span = Spans.after(span, page);
    }
  }

  private static Difference.Slice read(
      Difference difference, Span span, int records, Deadline paid) {
    return paid.account()
        .begin(
            () -> {
              Difference.Slice changes = difference.page(span, records, paid);
              paid.account().cover(weightOfDeciding(changes), paid);
              return changes;
            },
            paid);
  }

  /**
   * The states of all three sides are held, while props and contents are copied a page at a time.
   */
  private static long weightOfDeciding(Difference.Slice changes) {
    long states = 0;
    long largest = 0;
    long all = 0;
    for (EntityChange change : changes.entities()) {
      EntityState after = change.getAfter();
      states += 3 * Math.max(Entities.weight(change.getBefore()), Entities.weight(after));
      largest = Math.max(largest, Math.max(after.getSerializedSize(), after.getContentSize()));
      all += after.getSerializedSize() + after.getContentSize();
    }
    return states + COPIES * Math.max(largest, Math.min(all, PAGE_BYTES));
  }
}
