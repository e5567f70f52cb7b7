package org.branchgraph.server.lane;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Keeps the work that a gathering lane does once in each beat. The lane's first turn in a beat is
 * its <em>tick</em>, which starts the requests that were held and ends with the log's entries. Its
 * other turns then run little code, and each kind of work meets cold caches only once.
 */
final class TickQueues {
  private final Queue<Runnable> ready;
  private final Queue<Runnable> last;
  private final Queue<Runnable> held = new ArrayDeque<>();
  private final Queue<Runnable> closing = new ArrayDeque<>();
  private final Runnable endTick = this::endTick;
  private long dueNanos = Long.MIN_VALUE;
  private boolean betweenTicks;

  /** Takes the lane's queues: that of its tasks, and that for the end of its turn. */
  TickQueues(Queue<Runnable> ready, Queue<Runnable> last) {
    this.ready = ready;
    this.last = last;
  }

  void onTick(Runnable task) {
    (betweenTicks ? held : ready).add(task);
  }

  /** Starts the requests that are held, without waiting for the tick. */
  void releaseHeld() {
    move(held, ready);
  }

  void atEndOfTick(Runnable task) {
    closing.add(task);
  }

  /**
   * Call it before each turn.
   *
   * @param periodNanos 0 if the lane has no beat, so that nothing waits
   */
  void beginTurn(long nowNanos, long periodNanos) {
    if (periodNanos == 0) {
      betweenTicks = false;
      dueNanos = Long.MIN_VALUE;
      move(held, ready);
      move(closing, last);
    } else if (nowNanos >= dueNanos) {
      betweenTicks = false;
      dueNanos = (Math.floorDiv(nowNanos, periodNanos) + 1) * periodNanos;
      move(held, ready);
      last.add(endTick);
    }
  }

  /** They queue anew, since a long tick has this run ahead of the last of its requests. */
  private void endTick() {
    betweenTicks = dueNanos != Long.MIN_VALUE;
    move(closing, ready);
  }

  /** Until the next tick; 0 if that is due. */
  long nanosToNext(long nowNanos) {
    return dueNanos <= nowNanos ? 0 : dueNanos - nowNanos;
  }

  boolean hasWaiting() {
    return !held.isEmpty() || !closing.isEmpty();
  }

  private static void move(Queue<Runnable> from, Queue<Runnable> to) {
    while (!from.isEmpty()) {
      to.add(from.remove());
    }
  }
}
