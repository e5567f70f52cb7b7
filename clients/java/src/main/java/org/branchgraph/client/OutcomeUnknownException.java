package org.branchgraph.client;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.branchgraph.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The commit or the change to the catalog was sent, and its fate could not be learned within the
 * timeout. It took effect wholly or not at all. Do not run the work again before {@link #resolve}
 * says that it did not.
 */
public final class OutcomeUnknownException extends BranchgraphException {
  private final transient @Nullable Supplier<CompletableFuture<Long>> question;

  OutcomeUnknownException(String message, @Nullable Supplier<CompletableFuture<Long>> question) {
    super(ErrorCode.OUTCOME_UNKNOWN, message);
    this.question = question;
  }

  /**
   * Asks again. It works for at least an hour after the commit.
   *
   * @return the commit's stamp, or nothing if it never will commit
   * @throws OutcomeUnknownException if the fate still cannot be learned
   */
  public OptionalLong resolve() {
    return Futures.await(this::resolveAsync);
  }

  public CompletableFuture<OptionalLong> resolveAsync() {
    if (question == null) {
      return CompletableFuture.failedFuture(this);
    }
    return question.get().thenApply(OutcomeUnknownException::outcome);
  }

  static OptionalLong outcome(long stamp) {
    return stamp == 0 ? OptionalLong.empty() : OptionalLong.of(stamp);
  }
}
