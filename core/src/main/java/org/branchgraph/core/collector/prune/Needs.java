package org.branchgraph.core.collector.prune;

import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * The stamps at which a layer may be read: all from one on, and the held ones before it.
 *
 * @param sweepsAbove the record of a later sweep stays, since a merge base may have its entity
 * @param judged a tombstone up to here, with no version under it, hides an inherited record
 */
record Needs(long from, LongSortedSet held, long sweepsAbove, long judged) {
  Needs(long from, LongSortedSet held, long sweepsAbove) {
    this(from, held, sweepsAbove, 0);
  }

  Needs judgedUpTo(long stamp) {
    return new Needs(from, held, sweepsAbove, stamp);
  }

  /** The last held stamp that sees a version which stood from its own until another, or 0. */
  long holder(long stamp, long replacedAt) {
    LongSortedSet holders = held.isEmpty() ? held : held.subSet(stamp, replacedAt);
    return holders.isEmpty() ? 0 : holders.lastLong();
  }
}
