package org.branchgraph.core.shard.leader;

import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;

/**
 * Remembers whether an entity's last few strong readers went on to write it, which a read does not
 * say in advance. If they all did, as with a counter, sharing would only make all but one conflict.
 */
final class ReaderHabits {
  private static final int ENTITIES_MAX = 256;

  /** Of the last 16. */
  private static final int MERE_READERS_MIN = 2;

  private static final int LAST_16 = 0xFFFF;

  /** A bit for each reader, set if it did not write. Only for entities that somebody queued for. */
  private final Long2IntLinkedOpenHashMap byPosition = new Long2IntLinkedOpenHashMap(0);

  void noteQueue(long position) {
    byPosition.putAndMoveToLast(position, byPosition.get(position));
    if (byPosition.size() > ENTITIES_MAX) {
      byPosition.removeFirstInt();
    }
  }

  void noteEnd(long position, boolean wrote) {
    if (byPosition.containsKey(position)) {
      int earlier = byPosition.get(position) << 1 & LAST_16;
      byPosition.putAndMoveToLast(position, wrote ? earlier : earlier | 1);
    }
  }

  boolean isWorthSharing(long position) {
    return Integer.bitCount(byPosition.get(position)) >= MERE_READERS_MIN;
  }
}
