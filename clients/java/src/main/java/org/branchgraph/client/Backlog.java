package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells a queue that stands from one that drains by itself, as the calls do that piled up during a
 * failover. Told of answers on one thread; any may ask.
 */
final class Backlog {
  private static final long LATE = MILLISECONDS.toNanos(300);
  private static final long GRACE = MILLISECONDS.toNanos(1000);

  private volatile boolean standing;
  private boolean late;
  private long lateSince;
  private long stoodAt;

  Backlog(long now) {
    stoodAt = now - GRACE;
  }

  boolean isStanding() {
    return standing;
  }

  /** Takes in some answers, by the shortest time that any of them took. */
  void answered(long now, long shortestWait) {
    if (!late) {
      lateSince = now;
    }
    late = shortestWait > LATE;
    // A queue that stood a moment ago has only been cut short by refusals, and gets no new grace.
    standing = late && (now - lateSince >= GRACE || now - stoodAt < GRACE);
    if (standing) {
      stoodAt = now;
    }
  }
}
