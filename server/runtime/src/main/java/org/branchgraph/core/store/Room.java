package org.branchgraph.core.store;

/**
 * The space on a node's disk. Part of it is a reserve that commits may not use: the log, deletions
 * and the compactions that give space back all write before anything is freed.
 *
 * @param storeBytes the size of the store's files
 */
public record Room(long diskBytes, long freeBytes, long storeBytes) {
  public static final Room ENDLESS = new Room(0, Long.MAX_VALUE, 0);

  /** No compaction takes on more at once, or more than a sixteenth of the disk. */
  public static final long COMPACTION_BYTES_MAX = 1L << 30;

  private static final long LOG_BYTES = 512L << 20;

  /** It follows the store's size, since a small store often shares a large disk that is crowded. */
  public long reserveBytes() {
    long forCompaction = 2 * Math.min(storeBytes, COMPACTION_BYTES_MAX);
    return Math.min(diskBytes / 4, LOG_BYTES + forCompaction + storeBytes / 16);
  }

  /** What commits may still use. Below zero on a full disk. */
  public long spareBytes() {
    return freeBytes - reserveBytes();
  }

  /**
   * With a margin: commits are refused before the last spare byte is gone, and the log breathes.
   */
  public boolean isFull() {
    return spareBytes() < reserveBytes() / 8;
  }

  /** Whether the store could grow by little more than a quarter. A full disk is low too. */
  public boolean isLow() {
    return spareBytes() < storeBytes / 4 + reserveBytes() / 2;
  }
}
