package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The new transactions that wait in the client, because their session's node has a queue already.
 * They leave as its answers come, so an overloaded node is sent only what it serves.
 *
 * <p>One that runs out of time here has cost the node nothing, and has certainly not committed. At
 * the node it would have to be read and refused, or else resolved and sent again, and under a large
 * overload that leaves no time to serve any. See journal/design/client-backlog.md.
 *
 * <p>Thread-safe. The caller sends or refuses the waiters that a method returns.
 */
final class Backlog {
  private static final long QUEUED_MILLIS_MAX = 100;

  /** So many calls that take so long are a queue too, at a disk or at another node. */
  private static final int CROWD_CALLS = 1024;

  private static final long CROWD_WAIT = MILLISECONDS.toNanos(300);

  /** So many may always be under way, since only their answers tell that the queue has gone. */
  private static final int CALLS_MIN = 2;

  private static final int TURNS_PER_PING = 4;

  /**
   * Once some run out of time, a long backlog serves no more than a short one, and lasts longer.
   */
  private static final long WAIT_WHEN_SHEDDING = MILLISECONDS.toNanos(1000);

  /** A transaction of which nothing has been sent. Times are on {@link System#nanoTime}. */
  interface Waiter {
    long since();

    long until();

    /** Chooses its node again. Returns false if it has gone elsewhere, and left its turn unused. */
    boolean resume(boolean hasTurn);

    void refuse();
  }

  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private volatile int size;
  private volatile boolean congested;
  private boolean closed;

  /** How many may leave, in halves. */
  private int halfTurns;

  private long sheddingUntil;

  Backlog(long now) {
    sheddingUntil = now;
  }

  int size() {
    return size;
  }

  /** Whether a new transaction has to wait. */
  boolean holdsBack() {
    return congested || size > 0;
  }

  /** Returns false if the session has ended. */
  synchronized boolean add(Waiter waiter) {
    if (!closed) {
      waiting.add(waiter);
      size = waiting.size();
    }
    return !closed;
  }

  /**
   * Takes in a message from the node, and returns those whose turn has come: two for each answer if
   * the node has no queue, one if it has a short one, and else one for every two.
   *
   * @param begun how many of its answers were to first requests
   * @param shortestWait the least time that any of its answers took, or 0 if it has none
   * @param underWay the calls that are still unanswered
   */
  List<Waiter> answered(int begun, long shortestWait, int queuedMillis, int underWay) {
    congested =
        (queuedMillis > QUEUED_MILLIS_MAX && underWay >= CALLS_MIN)
            || (shortestWait > CROWD_WAIT && underWay >= CROWD_CALLS);
    if (size == 0) {
      return List.of();
    } else if (shortestWait == 0 && queuedMillis == 0) {
      // It has answered a ping and nothing else, so those under way are long, or stuck.
      return release(2 * TURNS_PER_PING, underWay);
    }
    return release(begun * (congested ? 1 : queuedMillis > 0 ? 2 : 4), underWay);
  }

  /** Those who must go so that more answers come. */
  List<Waiter> topUp(int underWay) {
    if (underWay < CALLS_MIN) {
      congested = false;
    }
    return release(0, underWay);
  }

  private synchronized List<Waiter> release(int moreHalfTurns, int underWay) {
    halfTurns += moreHalfTurns;
    int turns = Math.max(halfTurns / 2, CALLS_MIN - underWay);
    halfTurns %= 2;
    return take(turns);
  }

  /** Those who have waited too long. */
  synchronized List<Waiter> overdue(long now) {
    boolean shedding = now - sheddingUntil < 0;
    List<Waiter> overdue = new ArrayList<>();
    waiting.removeIf(
        each ->
            (now - each.until() >= 0 || (shedding && waitedLong(each, now))) && overdue.add(each));
    size = waiting.size();
    if (overdue.stream().anyMatch(each -> waitedLong(each, now))) {
      sheddingUntil = now + WAIT_WHEN_SHEDDING;
    }
    return overdue;
  }

  private static boolean waitedLong(Waiter waiter, long now) {
    return now - waiter.since() > WAIT_WHEN_SHEDDING;
  }

  synchronized List<Waiter> takeAll() {
    return take(size);
  }

  synchronized List<Waiter> close() {
    closed = true;
    return takeAll();
  }

  synchronized List<Waiter> take(int count) {
    List<Waiter> taken = new ArrayList<>();
    while (taken.size() < count && !waiting.isEmpty()) {
      taken.add(waiting.remove());
    }
    size = waiting.size();
    return taken;
  }
}
