package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.transaction.plan.WriteSet;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Stages, in the background, the tombstones of entities that have too many records for memory. */
final class LargeDelete {
  private static final long CALL_MILLIS = 15_000;

  /** For the tombstones that are on their way. Pages are paid for as they are read. */
  private static final long WORKING_BYTES = 8 << 20;

  private final Lane lane;
  private final Transactions transactions;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Branch branch;
  private final Set<String> ids;
  private final Set<String> detached;

  /** What the transaction writes again after the delete. */
  private final Set<ByteString> spared;

  private final Promise<StagedCommit> opened;
  private final Promise<Done> staged;
  private boolean closed;

  LargeDelete(
      Lane lane,
      Transactions transactions,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      JobGate turns,
      Branch branch,
      WriteSet writes) {
    this.lane = lane;
    this.transactions = transactions;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.branch = branch;
    ids = writes.cleared();
    detached = writes.detached();
    spared = writes.writtenAgain();
    opened = lane.spawn(() -> transactions.stage(branch.getId(), false));
    staged = lane.start(() -> turns.pass(branch.getId(), this::stageInTurn));
  }

  private Done stageInTurn() {
    requireOpen();
    // The transaction holds memory too, so its pages must not wait for any.
    try (Account account = heap.open();
        Account pages = heap.openOverdrawing()) {
      account.keep(WORKING_BYTES);
      stage(opened.await(), pages);
      return Done.DONE;
    }
  }

  private void requireOpen() {
    if (closed) {
      throw UNAVAILABLE.because("the transaction has ended");
    }
  }

  /** False if the writes need other tombstones, or if one of the entities has changed. */
  boolean serves(WriteSet writes) {
    Failure failure = staged.isDone() ? lane.start(this::renew).settle() : null;
    if (failure != null && failure.kind() != CONFLICT) {
      throw failure;
    }
    return failure == null
        && ids.containsAll(writes.cleared())
        && detached.containsAll(writes.detached());
  }

  Promise<Done> staged() {
    return staged;
  }

  CommitRequest.Builder joinTo(CommitRequest.Builder request) {
    staged.await();
    return opened.await().joinTo(request);
  }

  void close() {
    closed = true;
    lane.start(() -> opened.await().close());
  }

  private void renew() {
    staged.await();
    opened.await().renew();
  }

  private void stage(StagedCommit commit, Account account) {
    ids.forEach(commit::guard);
    commit.flush();
    View view = views.latest(branch, lane.deadline(CALL_MILLIS));
    List<Span> spans =
        ids.stream()
            .map(id -> Spans.entity(id, Part.HEADER, detached.contains(id) ? Part.IN : Part.OUT))
            .toList();
    SpanReader records = new SpanReader(spans, some -> read(view, some, account));
    while (records.hasNext()) {
      records.next(
          (span, page) -> Pages.versions(page).forEach(each -> remove(each.getKey(), commit)));
    }
    commit.flush();
  }

  private List<Page> read(View view, List<Span> spans, Account account) {
    requireOpen();
    transactions.lease(view.stamp());
    return reader.read(view, spans, 0, false, lane.deadline(CALL_MILLIS).chargedTo(account));
  }

  private void remove(ByteString key, StagedCommit commit) {
    for (ByteString each : Keys.goingWith(Keys.atSource(key))) {
      if (!spared.contains(each)) {
        commit.write(Records.tombstone(each));
      }
    }
  }
}
