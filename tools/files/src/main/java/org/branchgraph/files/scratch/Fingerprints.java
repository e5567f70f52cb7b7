package org.branchgraph.files.scratch;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;

/** A set of lists of names, held as hashes in a temporary file. Any thread may call it. */
public final class Fingerprints {
  private static final int SLOTS_MIN = 1 << 12;

  private final Scratch scratch;

  /** With open addressing. 0 is a free slot. */
  private Scratch.Longs slots;

  private long capacity = SLOTS_MIN;
  private long size;

  public Fingerprints(Scratch scratch) {
    this.scratch = scratch;
    this.slots = scratch.longs(capacity);
  }

  /** Returns whether they are new. */
  public boolean add(String... names) {
    return add(hash(names));
  }

  public boolean contains(String... names) {
    return contains(hash(names));
  }

  private synchronized boolean contains(long hash) {
    return slots.get(slotOf(hash)) != 0;
  }

  private synchronized boolean add(long hash) {
    long slot = slotOf(hash);
    if (slots.get(slot) != 0) {
      return false;
    }
    slots.set(slot, hash);
    if (++size > capacity / 2) {
      grow();
    }
    return true;
  }

  private void grow() {
    Scratch.Longs old = slots;
    long oldCapacity = capacity;
    capacity *= 2;
    slots = scratch.longs(capacity);
    for (long slot = 0; slot < oldCapacity; slot++) {
      long hash = old.get(slot);
      if (hash != 0) {
        slots.set(slotOf(hash), hash);
      }
    }
  }

  private long slotOf(long hash) {
    long slot = hash & (capacity - 1);
    while (slots.get(slot) != 0 && slots.get(slot) != hash) {
      slot = (slot + 1) & (capacity - 1);
    }
    return slot;
  }

  private static long hash(String... names) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (String name : names) {
      hasher.putInt(name.length()).putUnencodedChars(name);
    }
    return hasher.hash().asLong() | Long.MIN_VALUE;
  }
}
