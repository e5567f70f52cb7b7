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

  private final LongPriorityQueue ticks = new LongHeapPriorityQueue();
  private final Long2ObjectMap<List<Runnable>> tasksByTick = new Long2ObjectOpenHashMap<>();

  void add(long nowNanos, long delayMillis, Runnable task) {
    long tick = Math.ceilDiv(nowNanos, TICK_NANOS) + Math.min(delayMillis, Long.MAX_VALUE / 2);
    List<Runnable> tasks = tasksByTick.get(tick);
    if (tasks == null) {
      tasks = new ArrayList<>(4);
      tasksByTick.put(tick, tasks);
      ticks.enqueue(tick);
    }
    tasks.add(task);
  }

  void moveDue(long nowNanos, Queue<Runnable> ready) {
    long now = Math.floorDiv(nowNanos, TICK_NANOS);
    while (!ticks.isEmpty() && ticks.firstLong() <= now) {
      ready.addAll(tasksByTick.remove(ticks.dequeueLong()));
    }
  }

  private static boolean isAnyNeeded(List<Runnable> tasks) {
    for (Runnable task : tasks) {
      if (!(task instanceof Lane.Timeout timeout) || timeout.isNeeded()) {
        return true;
      }
    }
    return false;
  }

  long nanosToNext(long nowNanos) {
    while (!ticks.isEmpty() && !isAnyNeeded(tasksByTick.get(ticks.firstLong()))) {
      tasksByTick.remove(ticks.dequeueLong());
    }
    long latest = nowNanos / TICK_NANOS + LONGEST_WAIT_TICKS;
    return (ticks.isEmpty() ? latest : Math.min(latest, ticks.firstLong())) * TICK_NANOS - nowNanos;
  }
}
