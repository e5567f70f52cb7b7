package org.branchgraph.bench;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The links that a run has added to one branch, and may remove. May be shared between threads. */
final class AddedLinks {
  /** A stack of one source's links. */
  record Link(int source, int target, String key, @Nullable Link below) {}

  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap(0);
  private final Int2ObjectMap<Link> removable = new Int2ObjectOpenHashMap<>(0);
  private int lastSource;

  /** Counts one more link from the source, unless it has so many already. */
  synchronized boolean reserve(int source, int max) {
    if (counts.get(source) >= max) {
      return false;
    }
    counts.addTo(source, 1);
    return true;
  }

  /** Makes an acknowledged link removable. */
  synchronized void offer(int source, int target, String key, boolean forgetsOthers) {
    if (forgetsOthers) {
      removable.clear();
    }
    removable.put(source, new Link(source, target, key, removable.get(source)));
    lastSource = source;
  }

  synchronized @Nullable Link take(int source) {
    Link link = removable.remove(source);
    if (link != null) {
      counts.computeIfPresent(source, (same, count) -> count - 1);
      if (link.below != null) {
        removable.put(source, link.below);
      }
    }
    return link;
  }

  synchronized @Nullable Link takeAny() {
    return take(lastSource);
  }
}
