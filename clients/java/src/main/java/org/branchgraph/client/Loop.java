package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.grpc.netty.shaded.io.netty.channel.IoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.SelectStrategy;
import io.grpc.netty.shaded.io.netty.channel.SingleThreadIoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.IntSupplier;
import java.nio.channels.spi.SelectorProvider;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * An I/O thread. In each round it reads from its connections and then writes to them.
 *
 * <p>A wake-up or a message costs both sides several times what a request does. So the more calls
 * are under way, the longer a round lasts, and the more each message holds. With few, nothing
 * waits.
 */
final class Loop {
  static final long TICK = MICROSECONDS.toNanos(50_000);

  private static final int UNHURRIED_FROM_CALLS = 64;
  private static final long ROUND_PER_CALL = MICROSECONDS.toNanos(8);
  private static final long ROUND_MAX = MICROSECONDS.toNanos(1000);
  private static final long POLL = MICROSECONDS.toNanos(200);

  /**
   * Netty waits for the nearest whole number of milliseconds, and spins if that is none. With this
   * added it rounds up, and a timer may be late by a millisecond.
   */
  private static final long ROUNDING = MICROSECONDS.toNanos(500);

  /** With fewer cores, polling would keep the awaited thread from running. */
  private static final int POLLS_FROM_CORES = 3;

  private final IoEventLoop thread;
  private final boolean mayPoll;
  private final List<Runnable> forNextRound = new ArrayList<>();
  private final Set<Runnable> tickers = new LinkedHashSet<>();
  private boolean isTickDue;
  private long round;
  private long roundBegan = System.nanoTime();
  private long wokeCallerAt = roundBegan;
  private long pollUntil = roundBegan;
  private final AtomicInteger calls = new AtomicInteger();

  Loop(ThreadFactory threads, int cores) {
    mayPoll = cores >= POLLS_FROM_CORES;
    var io = NioIoHandler.newFactory(SelectorProvider.provider(), () -> this::beginRound);
    thread =
        new SingleThreadIoEventLoop(null, threads, io) {
          @Override
          protected long delayNanos(long now) {
            long delay = super.delayNanos(now);
            return delay <= 0 || delay > Long.MAX_VALUE - ROUNDING ? delay : delay + ROUNDING;
          }
        };
  }

  IoEventLoop thread() {
    return thread;
  }

  /** Returns false if the loop has ended. */
  boolean tryExecute(Runnable task) {
    try {
      thread.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Notes that more calls await their answers, or fewer. */
  void count(int moreCalls) {
    calls.addAndGet(moreCalls);
  }

  void close() {
    // Not at once: a channel that is still looking up its node's address will need its loop.
    thread.shutdownGracefully(3, 10, TimeUnit.SECONDS);
  }

  // The rest is for the loop's own thread.

  long round() {
    return round;
  }

  /**
   * Runs it at each tick. All share one wake-up, and ticks that were missed are not made up for.
   */
  void addTicker(Runnable ticker) {
    tickers.add(ticker);
    scheduleTick();
  }

  void removeTicker(Runnable ticker) {
    tickers.remove(ticker);
  }

  private void scheduleTick() {
    if (!isTickDue && !tickers.isEmpty() && !thread.isShuttingDown()) {
      isTickDue = true;
      var unused = thread.schedule(this::tick, TICK, TimeUnit.NANOSECONDS);
    }
  }

  private void tick() {
    isTickDue = false;
    try {
      // One may end its own session, or open another.
      List.copyOf(tickers).stream().filter(tickers::contains).forEach(Runnable::run);
    } finally {
      scheduleTick();
    }
  }

  void inNextRound(Runnable task) {
    forNextRound.add(task);
  }

  /**
   * Notes that an answer lets a blocked thread go on. When that happens often, its next call and
   * the next answer are near, and polling for them is quicker than being woken.
   */
  void wakesCaller(long now) {
    if (mayPoll && now - wokeCallerAt < 2 * POLL) {
      pollUntil = now + POLL;
    }
    wokeCallerAt = now;
  }

  private int beginRound(IntSupplier selectNow, boolean hasTasks) throws Exception {
    long length = Math.min(ROUND_MAX, (calls.get() - UNHURRIED_FROM_CALLS) * ROUND_PER_CALL);
    if (length > 0) {
      LockSupport.parkNanos(roundBegan + length - System.nanoTime());
      roundBegan = System.nanoTime();
    }
    round++;
    boolean staysAwake = hasTasks || !forNextRound.isEmpty() || System.nanoTime() - pollUntil < 0;
    forNextRound.forEach(thread::execute);
    forNextRound.clear();
    int ready = staysAwake || length > 0 ? selectNow.get() : 0;
    return staysAwake || ready > 0 ? ready : SelectStrategy.SELECT;
  }
}
