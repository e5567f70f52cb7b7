package org.branchgraph.core.transaction.session;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import java.util.List;
import org.branchgraph.api.Request;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.jspecify.annotations.Nullable;

/**
 * A request on the {@link DirectPath}. It takes two steps, and between them waits for what its
 * branch inherits. Neither step waits, and either may decline.
 *
 * <p>A step that meets a {@link Failure} declines too. The general way then meets the same, or
 * knows better after asking the catalog, so the two ways cannot differ in what they refuse.
 */
abstract sealed class DirectRequest permits DirectCommit, DirectRead {
  final DirectPath path;
  final ClientTransaction transaction;
  final Request request;
  final ReplyDraft reply;
  final Deadline deadline;
  private final DirectPath.Outcome outcome;

  DirectRequest(
      DirectPath path,
      ClientTransaction transaction,
      Request request,
      Deadline deadline,
      ReplyDraft reply,
      DirectPath.Outcome outcome) {
    this.path = path;
    this.transaction = transaction;
    this.request = request;
    this.reply = reply;
    this.outcome = outcome;
    this.deadline = deadline.chargedTo(transaction.beginRequest());
  }

  /** The first step. It starts to fetch the inherited pages, or declines with null. */
  abstract @Nullable Promise<List<Page>> prepare();

  /**
   * The second step, with pages that are all whole. Its promise ends when the reply is drafted. It
   * declines with null.
   */
  abstract @Nullable Promise<?> finish(List<Page> inherited);

  final void start() {
    Promise<List<Page>> inherited;
    try {
      transaction.payFor(request, deadline.account());
      inherited = prepare();
    } catch (RuntimeException thrown) {
      giveUp(thrown);
      return;
    }
    if (inherited == null) {
      decline();
    } else if (inherited.isDone()) {
      resume(inherited);
    } else {
      // Queued, so that whoever brought the pages is not re-entered.
      inherited.onDone(done -> deadline.lane().execute(() -> resume(done)));
    }
  }

  private void resume(Promise<List<Page>> inherited) {
    Promise<?> finished;
    try {
      List<Page> pages = inherited.await();
      finished = Pages.areWhole(pages) ? finish(pages) : null;
    } catch (RuntimeException thrown) {
      giveUp(thrown);
      return;
    }
    if (finished == null) {
      decline();
    } else if (finished.isDone()) {
      end(finished.failure());
    } else {
      finished.onDone(done -> end(done.failure()));
    }
  }

  /** To ask an overloaded node again would double its load. */
  private void giveUp(RuntimeException thrown) {
    if (thrown instanceof Failure doubt && doubt.kind() != Failure.Kind.OVERLOADED) {
      decline();
    } else {
      end(Failure.of(thrown, deadline.lane()));
    }
  }

  private void decline() {
    if (transaction.isOver()) {
      end(EXPIRED.because("the transaction has ended or outlived its lease; run it again"));
    } else {
      transaction.endRequest(deadline.account());
      outcome.declined();
    }
  }

  private void end(@Nullable Failure failure) {
    if (failure == null) {
      path.countServed();
    } else if (failure.kind() == Failure.Kind.NEAR_LIMIT) {
      // The leader has committed nothing, and wants the entity's props measured.
      decline();
      return;
    }
    if (failure != null || request.hasCommit()) {
      transaction.end();
    }
    transaction.endRequest(deadline.account());
    outcome.served(failure);
  }
}
