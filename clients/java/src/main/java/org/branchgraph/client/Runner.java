package org.branchgraph.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.branchgraph.api.Begin;
import org.jspecify.annotations.Nullable;

/** Runs a function in transactions until one commits. */
final class Runner {
  private static final int RETRIES_MAX = 1000;
  private static final int LOST_NODES_MAX = 3;
  private static final int STALLS_MAX = 20;
  private static final int EXPIRIES_MAX = 3;

  /** The node queues retries fairly, so the first ones gain nothing by waiting. */
  private static final int IMMEDIATE_RETRIES = 4;

  private final Function<Begin, Transaction> begin;
  private final long timeoutNanos;
  private int retries;
  private int lostNodes;
  private int stalls;
  private int expiries;
  private boolean wasCutOff;
  private boolean stampOnDemand;

  /** None for {@link #runAsync}: its callers do not wait, so nothing else would bound the queue. */
  private int queuingsLeft;

  Runner(Function<Begin, Transaction> begin, long timeoutNanos, boolean stampOnDemand) {
    this.stampOnDemand = stampOnDemand;
    this.begin = begin;
    this.timeoutNanos = timeoutNanos;
  }

  <T extends @Nullable Object> T run(Function<Transaction, T> work) {
    return retrying(
        transaction -> {
          try (transaction) {
            T result = work.apply(transaction);
            Futures.await(() -> transaction.finish(result));
            return result;
          }
        });
  }

  /** For an attempt that ends its transaction itself, or hands it on. */
  <T extends @Nullable Object> T retrying(Function<Transaction, T> attempt) {
    queuingsLeft = RETRIES_MAX;
    while (true) {
      Transaction transaction = begin.apply(lessons());
      try {
        return attempt.apply(transaction);
      } catch (BranchgraphException | CompletionException e) {
        if (!mayRetry(transaction, Futures.unwrap(e)).join()) {
          throw e;
        }
      }
      pause().join();
    }
  }

  <T extends @Nullable Object> void runAsync(
      Function<Transaction, CompletableFuture<T>> work, CompletableFuture<T> result) {
    Transaction transaction = begin.apply(lessons());
    CompletableFuture.completedFuture(transaction)
        .thenCompose(work)
        .thenCompose(value -> transaction.finish(value).thenRun(() -> result.complete(value)))
        .whenComplete(
            (done, error) -> {
              if (error == null) {
                return;
              }
              transaction.rollback();
              mayRetry(transaction, Futures.unwrap(error))
                  .thenAccept(
                      again -> {
                        if (again) {
                          // Off the I/O thread, since the function could block the first time too.
                          pause().thenRunAsync(() -> runAsync(work, result), Futures.RETRIES);
                        } else {
                          result.completeExceptionally(Futures.unwrap(error));
                        }
                      });
            });
  }

  /** What the next run tells its node of the earlier ones. */
  private Begin lessons() {
    return Begin.newBuilder()
        .setRetries(retries)
        .setAfterCut(wasCutOff)
        .setStampOnDemand(stampOnDemand)
        .build();
  }

  /** The error may be another transaction's, after the function has committed this one. */
  private CompletableFuture<Boolean> mayRetry(Transaction transaction, Throwable error) {
    return isPassing(transaction, error)
        ? transaction.mayHaveCommitted().thenApply(committed -> !committed)
        : CompletableFuture.completedFuture(false);
  }

  /** A node that died mid-way is worth another run; a cluster that used up the timeout is not. */
  private boolean isPassing(Transaction transaction, Throwable error) {
    if (stampOnDemand && transaction.wantsSnapshot()) {
      // Confirmed with the first read, the stamp cannot be the cause again.
      stampOnDemand = false;
      if (transaction.missedStamp()) {
        return true;
      }
    }
    if (error instanceof NodeLostException lost) {
      wasCutOff |= error instanceof CutOffException;
      long waited = System.nanoTime() - transaction.calledAt();
      return waited < timeoutNanos / 2
          && (lost.isStall() ? ++stalls <= STALLS_MAX : ++lostNodes <= LOST_NODES_MAX);
    }
    if (error instanceof ExpiredException) {
      return ++expiries <= EXPIRIES_MAX; // As when a sweep has outrun it.
    }
    if (error instanceof ContendedException) {
      return queuingsLeft-- > 0;
    }
    return error instanceof ConflictException && ++retries <= RETRIES_MAX;
  }

  private CompletableFuture<Boolean> pause() {
    return retries <= IMMEDIATE_RETRIES
        ? CompletableFuture.completedFuture(true)
        : Futures.backoff(retries - IMMEDIATE_RETRIES - 1);
  }
}
