package org.branchgraph.core.transaction;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Lane;

/**
 * Lets new transactions into a lane only as fast as it finishes older work: after every few, all
 * other tasks get a turn. So under overload the queue stands here, where nothing has been spent on
 * it, and heartbeats, replies and transactions under way do not wait in it. Sessions take turns, so
 * one that floods the lane delays only itself.
 */
final class StartQueue {
  private static final int STARTS_PER_ROUND = 64;

  interface Starter {
    /** It is told how long the request took to reach the node, and how long it has waited here. */
    void start(Request request, long travelledMillis, long waitedMillis);
  }

  private record Waiting(
      Request request, long travelledMillis, long sinceNanos, Runnable afterwards) {}

  private static final Runnable NOTHING = () -> {};

  private final Lane lane;
  private final Queue<Line> turns = new ArrayDeque<>();
  private int startsLeft = STARTS_PER_ROUND;

  StartQueue(Lane lane) {
    this.lane = lane;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  private void countStart() {
    if (--startsLeft == 0) {
      lane.execute(this::nextRound);
    }
  }

  private void nextRound() {
    startsLeft = STARTS_PER_ROUND;
    while (startsLeft > 0 && !turns.isEmpty()) {
      Line line = turns.remove();
      Waiting next = line.waiting.remove();
      line.transactions.remove(next.request().getTransaction());
      if (!line.waiting.isEmpty()) {
        turns.add(line);
      }
      countStart();
      line.starter.start(
          next.request(), next.travelledMillis(), (lane.nanos() - next.sinceNanos()) / 1_000_000);
      next.afterwards().run();
    }
  }

  /** One session's requests. */
  final class Line {
    private final Starter starter;
    private final Deque<Waiting> waiting = new ArrayDeque<>(1);
    private final LongSet transactions = new LongOpenHashSet(0);

    Line(Starter starter) {
      this.starter = starter;
    }

    void add(Request request, long travelledMillis) {
      if (!request.hasBegin() && !transactions.contains(request.getTransaction())) {
        starter.start(request, travelledMillis, 0);
      } else if (startsLeft > 0) {
        countStart();
        starter.start(request, travelledMillis, 0);
      } else {
        if (waiting.isEmpty()) {
          turns.add(this);
        }
        waiting.add(new Waiting(request, travelledMillis, lane.nanos(), NOTHING));
        transactions.add(request.getTransaction());
      }
    }

    /** Runs the task once all that has been added has started. */
    void whenStarted(Runnable task) {
      Waiting last = waiting.pollLast();
      if (last == null) {
        task.run();
      } else if (NOTHING.equals(last.afterwards())) {
        waiting.add(new Waiting(last.request(), last.travelledMillis(), last.sinceNanos(), task));
      } else {
        // The batch added nothing to the line.
        waiting.add(last);
        task.run();
      }
    }

    /** How long the oldest has waited, rounded up; 0 if none waits. */
    int queuedMillis() {
      Waiting first = waiting.peek();
      return first == null ? 0 : (int) ((lane.nanos() - first.sinceNanos()) / 1_000_000) + 1;
    }

    void clear() {
      turns.remove(this);
      transactions.clear();
      while (!waiting.isEmpty()) {
        waiting.remove().afterwards().run();
      }
    }
  }
}
