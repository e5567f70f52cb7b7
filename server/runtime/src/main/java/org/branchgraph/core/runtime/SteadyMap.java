package org.branchgraph.core.runtime;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * A map of what is in flight, which fills and empties with every batch. It keeps a moderate table
 * where an ordinary one would shrink, only to grow again.
 */
public final class SteadyMap<V> extends Long2ObjectOpenHashMap<V> {
  private static final long serialVersionUID = 1;
  private static final int KEPT_SLOTS = 2048;

  public SteadyMap() {
    super(2);
  }

  @Override
  protected void rehash(int slots) {
    if (slots > n || slots >= KEPT_SLOTS) {
      super.rehash(slots);
    }
  }
}
