package org.branchgraph.core.collector.prune;

import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Puts off the pruning of a busy shard until it has doubled, and has grown by as much as the {@link
 * Reclaimer} would wait for anyway. A round walks all records of each changed entity, so a few
 * large rounds cost less than many small ones.
 */
final class PruneDeferral {
  private static final long BUSY_COMMITS_PER_SECOND = 200;
  private static final long DELAY_MILLIS_MAX = 600_000;

  private final Lane lane;
  private long commits;
  private long countedNanos;

  /** Since the last round. The store gives back what a round has freed only later. */
  private long leastBytes = Long.MAX_VALUE;

  private Deadline overdue;

  PruneDeferral(Lane lane) {
    this.lane = lane;
    overdue = lane.deadline(DELAY_MILLIS_MAX);
  }

  /** Takes the shard's count of commits and its size. After true, a round must follow. */
  boolean isWorthARound(long commitsNow, long bytes) {
    boolean first = leastBytes == Long.MAX_VALUE;
    double rate = (commitsNow - commits) * 1e9 / Math.max(1, lane.nanos() - countedNanos);
    commits = commitsNow;
    countedNanos = lane.nanos();
    leastBytes = Math.min(leastBytes, bytes);
    boolean grown =
        bytes - leastBytes >= Math.max(leastBytes, rate * Reclaimer.FREED_BYTES_PER_COMMIT_RATE);
    if (first || (rate >= BUSY_COMMITS_PER_SECOND && !grown && !overdue.passed())) {
      return false;
    }
    leastBytes = bytes;
    overdue = lane.deadline(DELAY_MILLIS_MAX);
    return true;
  }
}
