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

  /** Whether a held stamp sees a version that stood from its own until another replaced it. */
  boolean holds(long stamp, long replacedAt) {
    return !held.isEmpty() && !held.subSet(stamp, replacedAt).isEmpty();
  }
}
