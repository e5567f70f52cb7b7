package org.branchgraph.core.sync.load;

import org.branchgraph.api.LoadRefusal;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * Says when an open load's senders count as gone. Only the time for which this node has watched
 * counts, since no sender is heard while the catalog has no leader.
 */
final class LoadLease {
  private static final long SHORT = 60 * Stamps.SECOND;

  /** A part of an import may have to be started again on another machine. */
  private static final long LONG = 30 * 60 * Stamps.SECOND;

  /** Not every call changes the catalog. */
  private static final int RENEWALS_PER_LEASE = 30;

  private static final long WATCH_GAP_MAX = 10 * Stamps.SECOND;

  private long watchedSince;
  private long watchedUntil;

  static boolean isDue(LoadJob job, long now) {
    return now - job.getTouchedAt() > lengthOf(job) / RENEWALS_PER_LEASE;
  }

  void noteWatched(long now) {
    if (now - watchedUntil > WATCH_GAP_MAX) {
      watchedSince = now;
    }
    watchedUntil = now;
  }

  /** Null while the lease lasts. */
  LoadRefusal.@Nullable Builder expiry(LoadJob job) {
    return watchedUntil - Math.max(watchedSince, job.getTouchedAt()) > lengthOf(job)
        ? LoadJobs.because(
                "its import was silent for " + (job.getShortLease() ? "a minute" : "30 minutes"))
            .setInterrupted(true)
        : null;
  }

  private static long lengthOf(LoadJob job) {
    return job.getShortLease() ? SHORT : LONG;
  }
}
