package org.branchgraph.core.transaction.session;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.api.Request;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.commit.Committer;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * Serves the most common requests without a fiber: a small {@link DirectCommit} and a weak {@link
 * DirectRead}, on the lane that has their branch's replica. One for each lane.
 */
public final class DirectPath {
  /** Exactly one of these is called for each request. */
  interface Outcome {
    /** The reply is drafted, unless there is a failure. */
    void served(@Nullable Failure failure);

    /** Nothing is committed or drafted, and the request has to go the general way. */
    void declined();
  }

  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final Committer.Factory committers;
  private final AtomicLong served = new AtomicLong();

  public DirectPath(Router router, Views views, ViewReader reader, Committer.Factory committers) {
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.committers = committers;
  }

  /** How many requests it has answered. Any thread may ask. */
  public long requestsServed() {
    return served.getOpaque();
  }

  void countServed() {
    served.setOpaque(served.getPlain() + 1);
  }

  Router router() {
    return router;
  }

  Views views() {
    return views;
  }

  Committer.Factory committers() {
    return committers;
  }

  Promise<List<Page>> fetchInherited(
      Branch branch, List<Span> spans, int limit, Deadline deadline) {
    return reader.fetchInherited(reader.below(router.map(), branch), spans, limit, deadline);
  }

  void serve(
      ClientTransaction transaction,
      Request request,
      Deadline deadline,
      ReplyDraft reply,
      Outcome outcome) {
    if (transaction.isBusy() || transaction.hasEdits()) {
      outcome.declined();
    } else if (DirectRead.suits(request)) {
      new DirectRead(this, transaction, request, deadline, reply, outcome).start();
    } else if (DirectCommit.suits(request)) {
      new DirectCommit(this, transaction, request, deadline, reply, outcome).start();
    } else if (request.hasCommit()
        && request.getEditsCount() == 0
        && transaction.commitNothing(reply)) {
      countServed();
      outcome.served(null);
    } else {
      outcome.declined();
    }
  }
}
