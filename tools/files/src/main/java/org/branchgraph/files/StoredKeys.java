package org.branchgraph.files;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;

/**
 * The keys that some sources' links have on the branch, which decide whether the cell 17.0 means
 * the key 17. A hub's links are read once, however many rows ask about them, and are remembered as
 * hashes in a temporary file. Any thread may call it.
 */
final class StoredKeys {
  private static final int SLOTS_MIN = 1 << 12;

  private final Graph graph;
  private final Scratch scratch;

  /** A set with open addressing, in which 0 is a free slot. It also holds the sources read. */
  private Scratch.Longs slots;

  private long capacity = SLOTS_MIN;
  private long size;

  StoredKeys(Graph graph, Scratch scratch) {
    this.graph = graph;
    this.scratch = scratch;
    this.slots = scratch.longs(capacity);
  }

  synchronized void read(List<String> sources) {
    graph.linksFrom(
        sources.stream().filter(source -> add(hash(source))).toList(),
        link -> add(hash(link.source(), link.type(), link.key())));
  }

  /** The source must have been {@linkplain #read read}. */
  synchronized boolean contains(String source, String type, String key) {
    return slots.get(slotOf(hash(source, type, key))) != 0;
  }

  private boolean add(long hash) {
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
