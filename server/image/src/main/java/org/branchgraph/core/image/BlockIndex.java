package org.branchgraph.core.image;

import java.nio.ByteBuffer;

/**
 * Finds a hash among a chunk's entries, which are in blocks. For each it has the first hash(4) and
 * the start(4). Several entities can share a hash, also across blocks.
 *
 * @param from where it lies in the bytes
 * @param entriesEnd where the last block ends
 */
record BlockIndex(ByteBuffer bytes, int from, int to, int entriesEnd) {
  private static final int BLOCK_BYTES = 2 * Integer.BYTES;

  /** The first block that may have the hash. */
  int blockOf(long hash) {
    int below = 0;
    for (int high = (to - from) / BLOCK_BYTES; below < high; ) {
      int middle = (below + high) >>> 1;
      if (hashOf(middle) < hash) {
        below = middle + 1;
      } else {
        high = middle;
      }
    }
    return Math.max(0, below - 1);
  }

  int startOf(int block) {
    int at = from + block * BLOCK_BYTES;
    return at < to ? bytes.getInt(at + Integer.BYTES) : entriesEnd;
  }

  /** Where the last block ends that may have the hash, given the first. */
  int endOf(long hash, int first) {
    int next = first + 1;
    while (from + next * BLOCK_BYTES < to && hashOf(next) == hash) {
      next++;
    }
    return startOf(next);
  }

  private long hashOf(int block) {
    return Integer.toUnsignedLong(bytes.getInt(from + block * BLOCK_BYTES));
  }
}
