package org.branchgraph.core.collector.mark;

import java.util.concurrent.atomic.AtomicLongArray;
import org.branchgraph.core.graph.Keys;

/**
 * Learns from one lane's scans which types of link form trees. A load gives all its links one
 * stamp, so their age cannot tell {@link SkipLinks} which one attached an entity. The best guess is
 * then the type of which the most entities have exactly one incoming link. A wrong guess costs only
 * time. Any thread may call.
 */
final class LinkTypes {
  /** Types that share a counter are taken for one. */
  private static final int COUNTERS = 1024;

  private final AtomicLongArray soleLinks = new AtomicLongArray(COUNTERS);

  /** The number of the type whose name lies there in a key. */
  static int numberOf(byte[] key, int offset, int length) {
    return (int) Keys.wideHash(key, offset, length) & (COUNTERS - 1);
  }

  /** Notes an entity that has exactly one incoming link of the type. */
  void noteSoleLink(int type) {
    soleLinks.incrementAndGet(type);
  }

  boolean isMoreTreeLike(int type, int other) {
    return soleLinks.get(type) > soleLinks.get(other);
  }
}
