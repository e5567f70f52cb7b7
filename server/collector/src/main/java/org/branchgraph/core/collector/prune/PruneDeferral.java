package org.branchgraph.core.collector.prune;

import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Puts off the pruning of a busy shard until it has doubled, and has grown by as much as the {@link
 * Reclaimer} would wait for anyway. A round walks all records of each changed entity, so a few
 * large rounds cost less than many small ones.
 *
 * <p>A round also costs a log entry and several wake-ups, however little has changed. So the shards
 * of a cluster that have had few commits share a fixed number of rounds a second.
 */
final class PruneDeferral {
  private static final long BUSY_COMMITS_PER_SECOND = 200;
  private static final long DELAY_MILLIS_MAX = 600_000;

  private static final long COMMITS_PER_ROUND = 2000;
  private static final long THIN_ROUNDS_PER_SECOND = 20;

  private final Lane lane;
  private long commits;
  private long countedNanos;

  /** Since the last round. The store gives back what a round has freed only later. */
  private long leastBytes = Long.MAX_VALUE;

  private Deadline overdue;
  private long roundCommits;
  private Deadline thinRound;

  PruneDeferral(Lane lane, long commits, int shards) {
    this.lane = lane;
    roundCommits = commits;
    // So that the shards do not all prune in the same second.
    thinRound = lane.deadline(lane.random().nextLong(1 + thinPauseMillis(shards)));
    overdue = lane.deadline(DELAY_MILLIS_MAX);
  }

  /** Whether so much has happened, or so much time has passed, that it is worth a look. */
  boolean isDue(long commitsNow) {
    return commitsNow - roundCommits >= COMMITS_PER_ROUND || thinRound.passed();
  }

  private static long thinPauseMillis(int shards) {
    return Math.min(DELAY_MILLIS_MAX, 1000L * shards / THIN_ROUNDS_PER_SECOND);
  }

  /** Takes the shard's count of commits and its size. After true, a round must follow. */
  boolean isWorthARound(long commitsNow, long bytes, int shards) {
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
    roundCommits = commitsNow;
    thinRound = lane.deadline(thinPauseMillis(shards));
    overdue = lane.deadline(DELAY_MILLIS_MAX);
    return true;
  }
}
