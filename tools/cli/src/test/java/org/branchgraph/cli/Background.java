package org.branchgraph.cli;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Work beside a test. On two cores it would take the common pool's only thread from the JDK. */
final class Background {
  private static final Executor OWN_THREAD = task -> Thread.ofPlatform().daemon().start(task);

  private Background() {}

  static <T> CompletableFuture<T> supply(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, OWN_THREAD);
  }

  static CompletableFuture<Void> run(Runnable work) {
    return CompletableFuture.runAsync(work, OWN_THREAD);
  }
}
