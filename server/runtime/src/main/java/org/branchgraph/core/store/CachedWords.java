package org.branchgraph.core.store;

import java.lang.foreign.MemorySegment;

/**
 * One key's value in a {@link ByteCache}, as 64-bit words. It remembers where the value lies, which
 * spares an access the four dependent loads of a search. Thread-safe.
 */
public final class CachedWords {
  final long key;

  /** Where the entry was found, and after how many of the stripe's sweeps. Under its lock. */
  MemorySegment block = MemorySegment.NULL;

  int offset;
  long sweeps = -1;

  private final CacheStripe stripe;

  CachedWords(CacheStripe stripe, long key) {
    this.stripe = stripe;
    this.key = key;
  }

  /** All ones if there is no value. Counts as a use. */
  public long get(int index) {
    return stripe.word(this, index);
  }

  /** Returns the word as it was, or all ones if there is no value. */
  public long setBits(int index, long bits) {
    return stripe.setBits(this, index, bits);
  }
}
