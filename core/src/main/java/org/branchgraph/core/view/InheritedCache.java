package org.branchgraph.core.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
  private static final int ENTRY_OVERHEAD_BYTES = 250;

  /** The table is made large at once, since growing it stops every lane for up to 200 ms. */
  private static final int BYTES_PER_SLOT = 512;

  /** The page is kept serialized: the JVM's pauses grow with the objects that it has to move. */
  private record Entry(ByteString page, long from, long until, @Nullable Entry older) {
    int bytes() {
      return ENTRY_OVERHEAD_BYTES + page.size() + (older == null ? 0 : older.bytes());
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

  private final Cache<ByteString, Entry> cache;

  public InheritedCache(long bytes) {
    filters = new LayerFilters(bytes / 8);
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .initialCapacity(Ints.saturatedCast(bytes / BYTES_PER_SLOT))
            .maximumWeight(bytes - bytes / 8)
            .<ByteString, Entry>weigher((key, entry) -> key.size() + entry.bytes())
            .build();
  }

  /** The span as seen from the layer, with all that lies below it. */
  @Nullable Page get(Layer layer, Span span) {
    for (Entry entry = cache.getIfPresent(key(layer, span)); entry != null; entry = entry.older()) {
      if (entry.from() <= layer.stamp() && layer.stamp() <= entry.until()) {
        return parse(entry.page());
      }
    }
    return null;
  }

  void put(Layer layer, Span span, Page page, long from, long until) {
    ByteString bytes = page.toByteString();
    cache
        .asMap()
        .compute(
            key(layer, span),
            (key, known) ->
                new Entry(
                    bytes,
                    from,
                    until,
                    known == null ? null : known.keep(INTERVALS_MAX - 1, from)));
  }

  private static Page parse(ByteString bytes) {
    if (bytes.isEmpty()) {
      return Page.getDefaultInstance();
    }
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return Page.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteString key(Layer layer, Span span) {
    ByteString from = span.getFrom();
    ByteBuffer key = ByteBuffer.allocate(2 * Integer.BYTES + from.size() + span.getTo().size());
    key.putInt(layer.id()).putInt(from.size());
    from.copyTo(key);
    span.getTo().copyTo(key);
    return UnsafeByteOperations.unsafeWrap(key.array());
  }
}
