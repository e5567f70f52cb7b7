package org.branchgraph.server.lane;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.branchgraph.core.runtime.Lane;

/**
 * One lane's delayed tasks. Those due in the same millisecond share a place in the heap, which so
 * stays small when every request sets a timeout.
 */
final class Timers {
  static final long TICK_NANOS = 1_000_000;
  private static final long LONGEST_WAIT_TICKS = 3_600_000;

  private static final int FIRST_SWEEP = 4096;

  private final LongPriorityQueue ticks = new LongHeapPriorityQueue();
  private final Long2ObjectMap<List<Runnable>> tasksByTick = new Long2ObjectOpenHashMap<>();
  private int size;
  private int nextSweep = FIRST_SWEEP;

  void add(long nowNanos, long delayMillis, Runnable task) {
    long tick = Math.ceilDiv(nowNanos, TICK_NANOS) + Math.min(delayMillis, Long.MAX_VALUE / 2);
    List<Runnable> tasks = tasksByTick.get(tick);
    if (tasks == null) {
      tasks = new ArrayList<>(4);
      tasksByTick.put(tick, tasks);
      ticks.enqueue(tick);
    }
    tasks.add(task);
    if (++size >= nextSweep) {
      sweep();
    }
  }

  /**
   * Drops the timeouts that are no longer needed. Most waits end long before their time, so these
   * would otherwise pile up with the rate of requests, times their timeout.
   */
  private void sweep() {
    tasksByTick.values().forEach(tasks -> tasks.removeIf(task -> !isNeeded(task)));
    tasksByTick.values().removeIf(List::isEmpty);
    ticks.clear();
    tasksByTick.keySet().forEach(ticks::enqueue);
    size = tasksByTick.values().stream().mapToInt(List::size).sum();
    nextSweep = Math.max(FIRST_SWEEP, 2 * size);
  }

  void moveDue(long nowNanos, Queue<Runnable> ready) {
    long now = Math.floorDiv(nowNanos, TICK_NANOS);
    while (!ticks.isEmpty() && ticks.firstLong() <= now) {
      ready.addAll(removeFirst());
    }
  }

  private List<Runnable> removeFirst() {
    List<Runnable> tasks = tasksByTick.remove(ticks.dequeueLong());
    size -= tasks.size();
    return tasks;
  }

  private static boolean isNeeded(Runnable task) {
    return !(task instanceof Lane.Timeout timeout) || timeout.isNeeded();
  }

  private static boolean isAnyNeeded(List<Runnable> tasks) {
    for (Runnable task : tasks) {
      if (isNeeded(task)) {
        return true;
      }
    }
    return false;
  }

  long nanosToNext(long nowNanos) {
    while (!ticks.isEmpty() && !isAnyNeeded(tasksByTick.get(ticks.firstLong()))) {
      removeFirst();
    }
    long latest = nowNanos / TICK_NANOS + LONGEST_WAIT_TICKS;
    return (ticks.isEmpty() ? latest : Math.min(latest, ticks.firstLong())) * TICK_NANOS - nowNanos;
  }
}
