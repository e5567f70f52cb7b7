package org.branchgraph.core.runtime;

/**
 * The last two users, by their tokens, whom a node has served as a gateway or as a shard's leader.
 * All of its lanes share it.
 */
public final class RecentUsers {
  private static final long ACTIVE_NANOS = 200_000_000;

  /** So that the lanes mostly only read it. */
  private static final long RENEWAL_NANOS = 20_000_000;

  private record Last(long token, long untilNanos, long anotherUntilNanos) {
    Last after(long next, long until) {
      return new Last(next, until, next == token ? anotherUntilNanos : untilNanos);
    }
  }

  /** Two lanes may overwrite each other, which the next request puts right. */
  private volatile Last last = new Last(0, Long.MIN_VALUE, Long.MIN_VALUE);

  /** The cluster's own jobs have the token 0, and do not count. */
  public void note(long token, long nowNanos) {
    Last known = last;
    long until = nowNanos + ACTIVE_NANOS;
    long covered = known.token() == token ? known.untilNanos() : known.anotherUntilNanos();
    if (token != 0 && covered < until - RENEWAL_NANOS) {
      last = known.after(token, until);
    }
  }

  boolean hasOtherThan(long token, long nowNanos) {
    Last known = last;
    return nowNanos < (known.token() == token ? known.anotherUntilNanos() : known.untilNanos());
  }
}
