package org.branchgraph.core.image;

import java.nio.ByteBuffer;

/**
 * Finds a hash among a chunk's entries, which are in blocks. For each it has the first hash(4) and
 * the start(4). Several entities can share a hash, also across blocks.
 */
final class BlockIndex {
  private static final int BLOCK_BYTES = 2 * Integer.BYTES;

  private final ByteBuffer bytes;
  private final int from;
  private final int blocks;
  private final int entriesEnd;
  private final long firstHash;
  private final double blocksPerHash;

  /**
   * @param from where it lies in the bytes
   * @param entriesEnd where the last block ends
   */
  BlockIndex(ByteBuffer bytes, int from, int to, int entriesEnd) {
    this.bytes = bytes;
    this.from = from;
    this.entriesEnd = entriesEnd;
    blocks = (to - from) / BLOCK_BYTES;
    firstHash = blocks == 0 ? 0 : hashOf(0);
    blocksPerHash = blocks == 0 ? 0 : (blocks - 1.0) / (hashOf(blocks - 1) - firstHash + 1);
  }

  /**
   * The first block that may have the hash. Hashes are even, so a guess is a few blocks off, where
   * a binary search would wait for memory at each of its steps.
   */
  int blockOf(long hash) {
    int block = Math.clamp((long) ((hash - firstHash) * blocksPerHash), 0, Math.max(0, blocks - 1));
    while (block > 0 && hashOf(block) >= hash) {
      block--;
    }
    while (block + 1 < blocks && hashOf(block + 1) < hash) {
      block++;
    }
    return block;
  }

  int startOf(int block) {
    return block < blocks ? bytes.getInt(from + block * BLOCK_BYTES + Integer.BYTES) : entriesEnd;
  }

  /** Where the last block ends that may have the hash, given the first. */
  int endOf(long hash, int first) {
    int next = first + 1;
    while (next < blocks && hashOf(next) == hash) {
      next++;
    }
    return startOf(next);
  }

  private long hashOf(int block) {
    return Integer.toUnsignedLong(bytes.getInt(from + block * BLOCK_BYTES));
  }
}
