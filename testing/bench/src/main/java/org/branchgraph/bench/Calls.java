package org.branchgraph.bench;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Whether operations use the client's pipelined calls or its blocking ones. Either way the result
 * is a future, so that each operation is written once.
 */
final class Calls {
  static final Calls PIPELINED = new Calls(null);

  /** Blocks the thread that starts the operation. */
  static final Calls BLOCKING = new Calls(client -> Runnable::run);

  private final @Nullable Function<Database, Executor> threads;

  private Calls(@Nullable Function<Database, Executor> threads) {
    this.threads = threads;
  }

  /** Blocks one of the threads that belong to the branch's client. */
  static Calls blockingOn(Function<Database, Executor> threads) {
    return new Calls(threads);
  }

  /** An operation's outermost call, in both its forms. */
  <T> CompletableFuture<T> start(
      Branch branch, Supplier<CompletableFuture<T>> pipelined, Supplier<T> blocking) {
    return threads == null
        ? pipelined.get()
        : CompletableFuture.supplyAsync(blocking, threads.apply(branch.database()));
  }

  /** An operation that is a transaction, whose calls go through {@link #step}. */
  <T> CompletableFuture<T> run(
      Branch branch, Isolation level, Function<Transaction, CompletableFuture<T>> work) {
    return start(
        branch,
        () -> branch.runAsync(level, work),
        () -> branch.run(level, tx -> work.apply(tx).join()));
  }

  <T> CompletableFuture<T> step(Supplier<CompletableFuture<T>> pipelined, Supplier<T> blocking) {
    return threads == null ? pipelined.get() : CompletableFuture.completedFuture(blocking.get());
  }
}
