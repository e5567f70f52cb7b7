package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Keeps new transactions back from one shard that has many under way and serves none, as when it
 * has lost its majority. They would fill the sessions and backlogs that other shards need, and each
 * would be tried on several nodes. A few go on as probes, and the rest follow once one is served.
 *
 * <p>Thread-safe. See journal/design/client-shard-gate.md.
 */
final class ShardGate {
  /** A program with fewer under way never waits here. */
  static final int UNDER_WAY_MAX = 64;

  static final long SILENCE_MAX = MILLISECONDS.toNanos(200);

  private static final long TICK_MICROS = 20_000;

  /**
   * So many more than the shard has just served. Not all at once, so that a new leader can report a
   * queue before it has them all.
   */
  private static final int RELEASED_PER_TICK = 256;

  private static final int WAITING_MAX = 200_000;

  /** A transaction of which nothing has been sent. */
  private record Waiter(long until, Runnable start, Consumer<BranchgraphException> refuse) {}

  private final Ticker clock;
  private final Executor afterTick;
  private final AtomicInteger underWay = new AtomicInteger();
  private final AtomicInteger servedInTick = new AtomicInteger();
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private volatile long servedAt;
  private volatile boolean ticking;

  ShardGate() {
    this(Ticker.systemTicker(), tick -> Futures.after(TICK_MICROS).thenRun(tick));
  }

  ShardGate(Ticker clock, Executor afterTick) {
    this.clock = clock;
    this.afterTick = afterTick;
  }

  /** Starts a call now or later, or refuses it after half of its time. */
  void pass(
      Attempts attempts,
      CompletableFuture<?> result,
      Runnable start,
      Consumer<BranchgraphException> refuse) {
    long now = clock.read();
    boolean crowded = underWay.get() >= UNDER_WAY_MAX;
    if (!crowded && !ticking) {
      // Silence counts only under a crowd, since a few calls may take long on a sound shard.
      servedAt = now;
    }
    if (!crowded || !isSilent(now)) {
      enter(attempts, result, start);
    } else if (!add(
        new Waiter(attempts.share(1, 2), () -> enter(attempts, result, start), refuse))) {
      refuse.accept(refusal());
    }
  }

  private void enter(Attempts attempts, CompletableFuture<?> result, Runnable start) {
    underWay.incrementAndGet();
    result.whenComplete(
        (answer, error) -> {
          underWay.decrementAndGet();
          // One that was served only after a detour does not show that the next would be.
          if (!(error instanceof UnavailableException) && attempts.isFirst()) {
            servedAt = clock.read();
            if (ticking) {
              servedInTick.incrementAndGet();
            }
          }
        });
    start.run();
  }

  private static UnavailableException refusal() {
    return new UnavailableException(
        "too many calls wait for a shard that is overloaded or has no majority; see `branchgraph"
            + " status`");
  }

  private synchronized boolean add(Waiter waiter) {
    if (!ticking) {
      ticking = true;
      tickSoon();
    }
    return waiting.size() < WAITING_MAX && waiting.add(waiter);
  }

  private boolean isSilent(long now) {
    return now - servedAt > SILENCE_MAX;
  }

  private void tickSoon() {
    afterTick.execute(() -> takeDue(clock.read()).forEach(Runnable::run));
  }

  private synchronized List<Runnable> takeDue(long now) {
    List<Runnable> due = new ArrayList<>();
    int served = servedInTick.getAndSet(0);
    int turns =
        isSilent(now) ? Math.max(1, UNDER_WAY_MAX - underWay.get()) : served + RELEASED_PER_TICK;
    while (!waiting.isEmpty()) {
      if (now - waiting.element().until() >= 0) {
        Waiter late = waiting.remove();
        due.add(() -> late.refuse().accept(refusal()));
      } else if (turns-- > 0) {
        due.add(waiting.remove().start());
      } else {
        break;
      }
    }
    ticking = !waiting.isEmpty();
    if (ticking) {
      tickSoon();
    }
    return due;
  }
}
