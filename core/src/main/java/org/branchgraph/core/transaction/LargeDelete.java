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
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;

/** Stages, in the background, the tombstones of entities that have too many records for memory. */
final class LargeDelete {
  private static final long CALL_MILLIS = 15_000;

  private final Gateway gateway;
  private final Branch branch;
  private final Set<String> ids;
  private final Set<String> detached;

  /** What the transaction writes again after the delete. */
  private final Set<ByteString> spared;

  private final Promise<StagedCommit> opened;
  private final Promise<Done> staged;
  private boolean closed;

  LargeDelete(Gateway gateway, Branch branch, Plan plan) {
    this.gateway = gateway;
    this.branch = branch;
    ids = plan.cleared();
    detached = plan.detached();
    spared = plan.writtenAgain();
    opened = gateway.lane().spawn(() -> new StagedCommit(gateway, branch.getId(), false));
    staged = gateway.lane().start(() -> stage(opened.await()));
  }

  /** False if the plan needs other tombstones, or if one of the entities has changed. */
  boolean serves(Plan plan) {
    Failure failure = staged.isDone() ? gateway.lane().start(this::renew).settle() : null;
    if (failure != null && failure.kind() != CONFLICT) {
      throw failure;
    }
    return failure == null
        && ids.containsAll(plan.cleared())
        && detached.containsAll(plan.detached());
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
    gateway.lane().start(() -> opened.await().close());
  }

  private void renew() {
    staged.await();
    opened.await().renew();
  }

  private void stage(StagedCommit commit) {
    ids.forEach(commit::guard);
    commit.flush();
    View view = gateway.views().latest(branch, gateway.lane().deadline(CALL_MILLIS));
    List<Span> spans =
        ids.stream()
            .map(id -> Spans.entity(id, Part.HEADER, detached.contains(id) ? Part.IN : Part.OUT))
            .toList();
    SpanReader reader = new SpanReader(spans, some -> read(view, some));
    while (reader.hasNext()) {
      reader.next(
          (span, page) -> Pages.versions(page).forEach(each -> remove(each.getKey(), commit)));
    }
    commit.flush();
  }

  private List<Page> read(View view, List<Span> spans) {
    if (closed) {
      throw UNAVAILABLE.because("the transaction has ended");
    }
    gateway.transactions().lease(view.stamp());
    return gateway.reader().read(view, spans, 0, false, gateway.lane().deadline(CALL_MILLIS));
  }

  private void remove(ByteString key, StagedCommit commit) {
    for (ByteString each : Keys.goingWith(Keys.atSource(key))) {
      if (!spared.contains(each)) {
        commit.write(Records.tombstone(each));
      }
    }
  }
}
