package org.branchgraph.client;

import io.grpc.netty.shaded.io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The bridge between pipelined and blocking calls. */
final class Futures {
  /** Not the common pool, which has one thread on two cores, and which the program may fill. */
  static final Executor RETRIES = new ForkJoinPool();

  private Futures() {}

  /** Starts a call and waits for it. Every call has a deadline, so the wait is bounded. */
  static <T> T await(Supplier<CompletableFuture<T>> call) {
    requireMayBlock();
    Caller caller = Caller.current();
    try {
      return caller.startBlocking(call).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof BranchgraphException error) {
        error.fillInStackTrace(); // The I/O thread's stack would tell the caller nothing.
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      caller.resumed(System.nanoTime());
    }
  }

  static boolean isInCallback() {
    Thread thread = Thread.currentThread();
    return thread instanceof FastThreadLocalThread && thread.getName().startsWith(Nodes.THREADS);
  }

  static void requireMayBlock() {
    if (isInCallback()) {
      throw new IllegalStateException(
          "a blocking call in a callback would stall the client; use the Async form");
    }
  }

  static Throwable unwrap(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }

  /** Completes after a random wait that doubles with each earlier one, up to 128 ms. */
  static CompletableFuture<Boolean> backoff(int earlierWaits) {
    return after(ThreadLocalRandom.current().nextLong(1000L << Math.min(earlierWaits, 7)));
  }

  static CompletableFuture<Boolean> after(long micros) {
    var waited = new CompletableFuture<Boolean>();
    // Off the JDK's one timer thread, since users' callbacks may follow.
    CompletableFuture.delayedExecutor(micros, TimeUnit.MICROSECONDS, RETRIES)
        .execute(() -> waited.complete(true));
    return waited;
  }
}
