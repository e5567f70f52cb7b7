package org.branchgraph.core.transaction.snapshot;

import org.branchgraph.core.runtime.Stamps;

/** By how much a weak snapshot may trail the moment at which it was taken. It only grows. */
final class SnapshotAge {
  /** The nodes' clocks agree only to within a round trip. */
  private static final long CLOCK_ERROR_MILLIS = 50;

  /** The least age that a stale snapshot reports, so that one comparison tells the client. */
  private static final long STALE_MILLIS = 5001;

  private boolean stale;
  private boolean unknown;
  private long millis;

  /**
   * @param lag from the first commit that a read may lack to the moment of the snapshot
   */
  static boolean isTooOld(long lag) {
    return millisOf(lag) >= STALE_MILLIS - 1;
  }

  static long millisOf(long lag) {
    return Math.max(0, lag) / Stamps.MILLISECOND + CLOCK_ERROR_MILLIS;
  }

  /** The snapshot has dropped back too far, or below its client's own commits. */
  void markStale() {
    stale = true;
  }

  /** The clock cannot tell, as when a read may lack commits of another era. */
  void markUnknown() {
    unknown = true;
  }

  void noteRead(long ageMillis) {
    millis =
        unknown ? Long.MAX_VALUE : Math.max(millis, Math.max(ageMillis, stale ? STALE_MILLIS : 0));
  }

  long millis() {
    return millis;
  }
}
