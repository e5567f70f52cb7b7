package org.branchgraph.core.collector.prune;

import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * The stamps at which a layer may be read: all from one on, and the held ones before it.
 *
 * @param abroad the stamps that only a partner can still read, and may merge from
 * @param sharedUntil what the layer had by then, others had too; -1 if there are none
 * @param remainsSince earlier sweeps left no remains; 0 if that is not known yet
 * @param recordedAfter a later sweep keeps its record for good
 * @param judged a tombstone up to here, with no version under it, hides an inherited record
 */
record RetainedStamps(
    long from,
    LongSortedSet held,
    LongSortedSet abroad,
    long sharedUntil,
    Relatives relatives,
    long remainsSince,
    long recordedAfter,
    long judged) {
  RetainedStamps judgedUpTo(long stamp) {
    return new RetainedStamps(
        from, held, abroad, sharedUntil, relatives, remainsSince, recordedAfter, stamp);
  }

  /** Whether, held stamps aside, another branch may have what the layer had between the stamps. */
  boolean isShared(long since, long sweptAt) {
    return since <= sharedUntil || relatives.mayShare(since, sweptAt);
  }

  /** Whether the record of a sweep is all that tells its removals from a user's. */
  boolean leftNoRemains(long sweptAt) {
    return remainsSince == 0 || sweptAt <= remainsSince;
  }

  /** The first stamp at which a commit with this one can be read. */
  long nextReadable(long stamp) {
    LongSortedSet later = held.isEmpty() ? held : held.tailSet(stamp);
    return later.isEmpty() ? from : Math.min(from, later.firstLong());
  }

  /** The last held stamp that sees a version which stood from its own until another, or 0. */
  long holder(long stamp, long replacedAt) {
    return lastAmong(held, stamp, replacedAt);
  }

  long holderAbroad(long stamp, long replacedAt) {
    return lastAmong(abroad, stamp, replacedAt);
  }

  private static long lastAmong(LongSortedSet stamps, long from, long until) {
    LongSortedSet some = stamps.isEmpty() ? stamps : stamps.subSet(from, until);
    return some.isEmpty() ? 0 : some.lastLong();
  }
}
