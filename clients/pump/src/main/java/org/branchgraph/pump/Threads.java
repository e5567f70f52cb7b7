package org.branchgraph.pump;

import static java.math.RoundingMode.CEILING;

import com.google.common.math.IntMath;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Workers that are threads, which live for one list of items. */
record Threads(int count, Window window) implements Workers {
  /** Of the most calls that a part of a job has under way, and those that it begins with. */
  private static final int PART_WIDTH_RATIO = 2;

  @Override
  public Workers growingTo(int most) {
    int threads = Math.max(count, most);
    return new Threads(threads, new Window(count, threads, System::nanoTime));
  }

  @Override
  public Workers shareOf(int parts, int most) {
    int threads = Math.min(most, IntMath.divide(count, parts, CEILING));
    int share = Math.min(threads, IntMath.divide(window.first(), parts, CEILING));
    // A share of the first width is too few for a part that starts cold, or after an outage.
    int first = Math.max(share, parts > 1 ? threads / PART_WIDTH_RATIO : 0);
    return new Threads(threads, new Window(first, threads, System::nanoTime));
  }

  @Override
  public <T> T inTurn(Supplier<T> call, Function<T, Outcome> judge) {
    return window.pass(call, judge);
  }

  @Override
  public <T> void forEach(List<T> items, Consumer<T> task) {
    AtomicInteger next = new AtomicInteger();
    Runnable worker =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
              task.accept(items.get(i));
            }
          } finally {
            // After a failure, this keeps the others from taking more items.
            next.set(items.size());
          }
        };
    CompletableFuture<?>[] running =
        IntStream.range(0, Math.min(count, items.size()))
            .mapToObj(i -> CompletableFuture.runAsync(worker, Threads::start))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(running).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static void start(Runnable worker) {
    Thread thread = new Thread(worker, "branchgraph-pump");
    thread.setDaemon(true);
    thread.start();
  }
}
