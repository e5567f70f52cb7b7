package org.branchgraph.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells a queue that stands from one that drains by itself, as the calls do that piled up during a
 * failover. Thread-safe.
 */
final class Backlog {
  private static final long LATE = MILLISECONDS.toNanos(300);
  private static final long GRACE_MIN = MILLISECONDS.toNanos(1000);
  private static final long GRACE_MAX = MILLISECONDS.toNanos(5000);

  /** A pile counts as draining if its wait falls by a second in so many. */
  private static final int SLOWEST_DRAIN = 10;

  /** A new leader is cold, and takes seconds over calls that still have time. */
  private final long grace;

  /** Unless it drains, so long a queue gets the least grace: its calls would run out of time. */
  private final long tooLate;

  private volatile boolean standing;
  private boolean late;
  private long lateSince;
  private long stoodAt;
  private long peakWait;
  private long peakAt;

  Backlog(long now, long timeoutNanos) {
    grace = Math.max(GRACE_MIN, Math.min(timeoutNanos / 2, GRACE_MAX));
    tooLate = grace / 4;
    stoodAt = now - GRACE_MIN;
  }

  boolean isStanding() {
    return standing;
  }

  /** No call is under way, so the next ones wait behind none of those that were late. */
  synchronized void drained() {
    late = false;
    standing = false;
  }

  /** Takes in some answers, by the shortest time that any of them took. */
  synchronized void answered(long now, long shortestWait) {
    if (!late) {
      lateSince = now;
    }
    if (!late || shortestWait >= peakWait) {
      peakWait = shortestWait;
      peakAt = now;
    }
    boolean draining = SLOWEST_DRAIN * (peakWait - shortestWait) > now - peakAt;
    late = shortestWait > LATE;
    long allowed = shortestWait > tooLate && !draining ? GRACE_MIN : grace;
    // A queue that stood a moment ago has only been cut short by refusals, and gets no new grace.
    standing = late && (now - lateSince >= allowed || now - stoodAt < GRACE_MIN);
    if (standing) {
      stoodAt = now;
    }
  }
}
