package org.branchgraph.core.view;

/**
 * Keeps out of a full cache what has been asked for only once lately, as TinyLFU's doorkeeper does.
 * Most entities of a large graph are never asked for again, and each would push out one that is.
 * Threads may race, which costs an admission at worst.
 */
final class Doorkeeper {
  private final short[] tags;

  /** The size is a power of two. */
  Doorkeeper(int size) {
    tags = new short[size];
  }

  /** Whether the hash has come before, and has not been displaced since. */
  boolean admits(long hash) {
    int slot = (int) (hash >>> Integer.SIZE) & (tags.length - 1);
    short tag = (short) hash;
    boolean known = tags[slot] == tag;
    tags[slot] = tag;
    return known;
  }
}
