package org.branchgraph.core.collector.mark;

import java.util.ArrayList;
import java.util.List;

/**
 * What each layer holds on each entity, with its links' targets, in primitive arrays. They grow a
 * block at a time, so nothing is copied and no allocation is large.
 */
final class Vertices {
  static final int NONE = -1;

  private final Longs fingerprints = new Longs();
  private final Longs births = new Longs();

  /** The layer, then the traits. */
  private final Longs descriptions = new Longs();

  /** Where the vertex's targets start, then the next vertex of the same entity. */
  private final Longs pointers = new Longs();

  private final Longs targets = new Longs();

  /** Adds a vertex, which owns the targets added before the next. */
  int add(int layer, long fingerprint, int traits, long born) {
    fingerprints.add(fingerprint);
    births.add(born);
    descriptions.add(pair(layer, traits));
    pointers.add(pair(targets.size, NONE));
    return count() - 1;
  }

  void addTarget(long fingerprint) {
    targets.add(fingerprint);
  }

  int count() {
    return fingerprints.size;
  }

  long bytes() {
    return Long.BYTES * (4L * count() + targets.size);
  }

  long fingerprint(int vertex) {
    return fingerprints.get(vertex);
  }

  /** No fork from before this stamp inherits it. */
  long born(int vertex) {
    return births.get(vertex);
  }

  int layer(int vertex) {
    return (int) (descriptions.get(vertex) >> 32);
  }

  boolean has(int vertex, int trait) {
    return (descriptions.get(vertex) & trait) != 0;
  }

  /** The vertex's links are those from this one to the first link of the vertex after it. */
  int firstLink(int vertex) {
    return vertex == count() ? targets.size : (int) (pointers.get(vertex) >> 32);
  }

  long target(int link) {
    return targets.get(link);
  }

  void setTarget(int link, long target) {
    targets.set(link, target);
  }

  int sibling(int vertex) {
    return (int) pointers.get(vertex);
  }

  /** Puts the vertex in the chain of siblings that starts at another. */
  void attach(int vertex, int first) {
    pointers.set(vertex, pair(firstLink(vertex), sibling(first)));
    pointers.set(first, pair(firstLink(first), vertex));
  }

  static long pair(int high, int low) {
    return (long) high << 32 | Integer.toUnsignedLong(low);
  }

  private static final class Longs {
    private static final int BLOCK_BITS = 14;
    private static final int IN_BLOCK = (1 << BLOCK_BITS) - 1;

    private final List<long[]> blocks = new ArrayList<>();
    private int size;

    void add(long value) {
      if ((size & IN_BLOCK) == 0) {
        blocks.add(new long[IN_BLOCK + 1]);
      }
      set(size++, value);
    }

    long get(int index) {
      return blocks.get(index >>> BLOCK_BITS)[index & IN_BLOCK];
    }

    void set(int index, long value) {
      blocks.get(index >>> BLOCK_BITS)[index & IN_BLOCK] = value;
    }
  }
}
