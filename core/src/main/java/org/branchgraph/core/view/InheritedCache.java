package org.branchgraph.core.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.jspecify.annotations.Nullable;

/**
 * What forks inherit of single entities, which never changes. A page is kept with the stamps
 * between which it is known to hold, so that forks made at different stamps share it. One for each
 * node.
 */
public final class InheritedCache {
  private static final int INTERVALS_MAX = 4;
  private static final int ENTRY_OVERHEAD_BYTES = 300;
  private static final int VERSION_OVERHEAD_BYTES = 130;

  private record Key(int layer, ByteString from, ByteString to) {}

  private record Entry(Page page, long from, long until, @Nullable Entry older) {
    int bytes() {
      int own = page.getSerializedSize() + page.getVersionsCount() * VERSION_OVERHEAD_BYTES;
      return ENTRY_OVERHEAD_BYTES + own + (older == null ? 0 : older.bytes());
    }

    /** The first few, without the one that begins at this stamp. */
    @Nullable Entry keep(int count, long replacedFrom) {
      if (from == replacedFrom) {
        return older == null ? null : older.keep(count, replacedFrom);
      }
      Entry rest = older == null || count == 1 ? null : older.keep(count - 1, replacedFrom);
      return new Entry(page, from, until, rest);
    }
  }

  final LayerFilters filters;

  private final Cache<Key, Entry> cache;

  public InheritedCache(long bytes) {
    filters = new LayerFilters(bytes / 8);
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(bytes - bytes / 8)
            .<Key, Entry>weigher((key, entry) -> entry.bytes())
            .build();
  }

  /** The span as seen from the layer, with all that lies below it. */
  @Nullable Page get(Layer layer, Span span) {
    for (Entry entry = cache.getIfPresent(key(layer, span)); entry != null; entry = entry.older()) {
      if (entry.from() <= layer.stamp() && layer.stamp() <= entry.until()) {
        return entry.page();
      }
    }
    return null;
  }

  void put(Layer layer, Span span, Page page, long from, long until) {
    cache
        .asMap()
        .compute(
            key(layer, span),
            (key, known) ->
                new Entry(
                    page, from, until, known == null ? null : known.keep(INTERVALS_MAX - 1, from)));
  }

  private static Key key(Layer layer, Span span) {
    return new Key(layer.id(), span.getFrom(), span.getTo());
  }
}
