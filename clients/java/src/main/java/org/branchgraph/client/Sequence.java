package org.branchgraph.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs asynchronous steps one at a time, in the order given. Thread-safe. */
final class Sequence {
  private @Nullable CompletableFuture<?> latest;

  /** Starts the step once all earlier ones have ended, well or not. */
  synchronized <T> CompletableFuture<T> add(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> turn =
        latest == null || latest.isDone()
            ? step.get()
            : latest.handle((value, error) -> true).thenCompose(done -> step.get());
    latest = turn;
    return turn;
  }
}
