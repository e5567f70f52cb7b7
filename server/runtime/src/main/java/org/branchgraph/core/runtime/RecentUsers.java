package org.branchgraph.core.runtime;

/** The last two users who have sent a node short requests. All of its lanes share it. */
public final class RecentUsers {
  private static final long ACTIVE_NANOS = 200_000_000;

  /** So that the lanes mostly only read it. */
  private static final long RENEWAL_NANOS = 20_000_000;

  private record Last(String user, long untilNanos, long anotherUntilNanos) {
    Last after(String next, long until) {
      return new Last(next, until, next.equals(user) ? anotherUntilNanos : untilNanos);
    }
  }

  /** Two lanes may overwrite each other, which the next request puts right. */
  private volatile Last last = new Last("", Long.MIN_VALUE, Long.MIN_VALUE);

  void note(String user, long nowNanos) {
    Last known = last;
    long until = nowNanos + ACTIVE_NANOS;
    long covered = known.user().equals(user) ? known.untilNanos() : known.anotherUntilNanos();
    if (covered < until - RENEWAL_NANOS) {
      last = known.after(user, until);
    }
  }

  boolean hasOtherThan(String user, long nowNanos) {
    Last known = last;
    return nowNanos < (known.user().equals(user) ? known.anotherUntilNanos() : known.untilNanos());
  }
}
