package org.branchgraph.core.image;

import java.util.function.LongConsumer;

/**
 * Divides a node's memory for inherited data between its own cache, a roster, and the parts that it
 * holds for others. Thread-safe.
 */
final class ImageMemory {
  /** The cache is emptied whenever its size changes, so memory moves in few, large shares. */
  private static final int SHARES = 16;

  private static final int SHARES_OF_A_LEADER = 4;
  private static final int RESERVES_PER_SHARE = 4;
  private static final int SHARES_OF_A_ROSTER = 4;

  /** A roster lies in the heap, and may take one part in so many. */
  private static final int ROSTERS_PER_HEAP = 12;

  private final long cacheBytes;
  private final long holderBytes;
  private final long shareBytes;
  private final LongConsumer resizeCache;
  private boolean leadsForks;
  private long heldBytes;
  private long cachedBytes;
  private long heapBytes = Long.MAX_VALUE;

  /** Beyond {@link #rosterBytesReserved}. */
  private long rosterBytes;

  /**
   * @param cacheBytes the limit for both together
   * @param holderBytes a higher limit, for as long as the node leads no fork
   */
  ImageMemory(long cacheBytes, long holderBytes, LongConsumer resizeCache) {
    this.cacheBytes = cacheBytes;
    this.holderBytes = Math.max(cacheBytes, holderBytes);
    this.resizeCache = resizeCache;
    shareBytes = Math.max(1, cacheBytes / SHARES);
    fitCache();
  }

  /** What the cache always leaves for a {@link EntityRoster}. */
  long rosterBytesReserved() {
    return shareBytes / RESERVES_PER_SHARE;
  }

  synchronized void setHeapBytes(long bytes) {
    heapBytes = bytes;
  }

  /** An edit that it answers saves as much as a hit in the cache, for a bit in place of a page. */
  synchronized long rosterBytesMax() {
    return Math.min(SHARES_OF_A_ROSTER * shareBytes, heapBytes / ROSTERS_PER_HEAP);
  }

  /** Makes room for a roster in place of the last, unless parts have taken it. */
  synchronized boolean tryFitRoster(long bytes) {
    long more = Math.max(0, bytes - rosterBytesReserved());
    if (bytes > rosterBytesMax() || heldBytes + more > capacity(false)) {
      return false;
    }
    rosterBytes = more;
    fitCache();
    return true;
  }

  /** The cache's size on a node that holds nothing. */
  long cacheBytes() {
    return cacheBytes;
  }

  /** The most that parts may take. */
  long capacity(boolean ofALeader) {
    return ofALeader ? SHARES_OF_A_LEADER * shareBytes : holderBytes - shareBytes;
  }

  synchronized long heldBytes() {
    return heldBytes;
  }

  /** The most that the cache and the present parts can take together. */
  synchronized long limitBytes() {
    return Math.max(cacheBytes, cachedBytes + heldBytes + rosterBytes);
  }

  synchronized void setLeadsForks(boolean leads) {
    leadsForks = leads;
    fitCache();
  }

  synchronized boolean isOverdrawn() {
    return heldBytes > capacity(leadsForks);
  }

  synchronized boolean tryTake(long bytes) {
    if (heldBytes + bytes > Math.min(capacity(leadsForks), capacity(false) - rosterBytes)) {
      return false;
    }
    heldBytes += bytes;
    fitCache();
    return true;
  }

  synchronized void giveBack(long bytes) {
    heldBytes -= bytes;
    fitCache();
  }

  private void fitCache() {
    long borrowed =
        rosterBytes + Math.max(0, heldBytes - (leadsForks ? 0 : holderBytes - cacheBytes));
    long left = Math.max(shareBytes, cacheBytes - Math.ceilDiv(borrowed, shareBytes) * shareBytes);
    if (left != cachedBytes) {
      cachedBytes = left;
      resizeCache.accept(left - rosterBytesReserved());
    }
  }
}
