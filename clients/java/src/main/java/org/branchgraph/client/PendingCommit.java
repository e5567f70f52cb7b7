package org.branchgraph.client;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Request;
import org.branchgraph.api.Resolve;

/**
 * A commit whose reply was lost. It is never sent again; the cluster is asked what became of it.
 */
final class PendingCommit {
  private final Database database;
  private final Route route;
  private final Resolve question;

  PendingCommit(Database database, Route route, Resolve question) {
    this.database = database;
    this.route = route;
    this.question = question;
  }

  /** Asks again, for the user, who is also told if the branch is gone. */
  CompletableFuture<Long> resolve() {
    return database.evenIfClosed(
        open ->
            resolve(
                open.newAttempts(),
                error -> error instanceof NotFoundException ? error : unknown(error)));
  }

  /** Gives the stamp, or 0 if it never will commit, or fails with an unknown outcome. */
  CompletableFuture<Long> resolve(Attempts attempts) {
    return resolve(attempts, this::unknown);
  }

  private CompletableFuture<Long> resolve(
      Attempts attempts, UnaryOperator<BranchgraphException> reported) {
    var asked = new CompletableFuture<Long>();
    var stamp = new CompletableFuture<Long>();
    asked.whenComplete(
        (found, error) -> {
          if (error == null) {
            stamp.complete(found);
          } else {
            stamp.completeExceptionally(reported.apply((BranchgraphException) error));
          }
        });
    ask(attempts, asked);
    return stamp;
  }

  private void ask(Attempts attempts, CompletableFuture<Long> stamp) {
    Node node;
    Session session;
    try {
      node = attempts.next(route.nodeFor(question.getAnchor()), route.lane());
      session = node.session();
    } catch (BranchgraphException e) {
      stamp.completeExceptionally(e);
      return;
    }
    var request = Request.newBuilder().setResolve(question);
    long deadline = attempts.attemptDeadline();
    session.send(
        new Call(request, deadline, 1) {
          @Override
          void answered(Answer answer) {
            if (answer.committed != null) {
              route.committed(answer.stamp());
              stamp.complete(answer.stamp());
            } else {
              failed(
                  BranchgraphException.of(
                      Objects.requireNonNullElse(answer.problem, Problem.getDefaultInstance())));
            }
          }

          @Override
          void failed(BranchgraphException error) {
            boolean passing =
                error instanceof UnavailableException || error instanceof OutcomeUnknownException;
            if (passing && attempts.failed(node)) {
              attempts.pause().thenRun(() -> ask(attempts, stamp));
            } else {
              stamp.completeExceptionally(error);
            }
          }
        });
  }

  OutcomeUnknownException unknown(BranchgraphException cause) {
    return new OutcomeUnknownException(
        "the commit was sent, but its outcome is unknown; call resolve() to ask again. "
            + cause.getMessage(),
        this::resolve);
  }
}
