package org.branchgraph.core.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Lane;

/**
 * Which entities each small inherited layer has records of. A read far down a chain of forks then
 * asks only the few layers that have something to say.
 */
final class LayerFilters {
  private static final int PAGES_MAX = 16;
  private static final int ENTRY_OVERHEAD_BYTES = 150;

  /** The hashes that a layer has, sorted, as far as it was read. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Filter(long[] hashes, long knownBelow) {
    static final Filter NONE = new Filter(new long[0], 0);

    boolean isEmpty() {
      return hashes.length == 0 && knownBelow == Spans.HASHES;
    }

    /** False only if the layer has no record in the span. */
    boolean mayHave(Span span) {
      int found = Arrays.binarySearch(hashes, Keys.hash(span.getFrom()));
      int next = found < 0 ? -found - 1 : found;
      long last = Spans.lastHash(span);
      return last >= knownBelow || (next < hashes.length && hashes[next] <= last);
    }
  }

  private final Cache<Layer, Filter> filters;

  LayerFilters(long bytes) {
    filters =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(bytes)
            .<Layer, Filter>weigher(
                (layer, filter) -> ENTRY_OVERHEAD_BYTES + filter.hashes().length * Long.BYTES)
            .build();
  }

  /** The first call starts reading the layer. */
  Filter of(Layer layer, Lane lane, Function<Span, Page> reader) {
    Filter filter = filters.getIfPresent(layer);
    if (filter != null) {
      return filter;
    }
    filters.put(layer, Filter.NONE);
    lane.start(() -> filters.put(layer, read(reader)))
        .onDone(
            done -> {
              if (done.failure() != null) {
                filters.invalidate(layer);
              }
            });
    return Filter.NONE;
  }

  private static Filter read(Function<Span, Page> reader) {
    LongStream.Builder hashes = LongStream.builder();
    Span rest = Spans.all();
    for (int pages = 0; rest != null && pages < PAGES_MAX; pages++) {
      Page page = reader.apply(rest);
      Pages.versions(page).forEach(version -> hashes.add(Keys.hash(version.getKey())));
      rest = Spans.after(rest, page);
    }
    long knownBelow = rest == null ? Spans.HASHES : Keys.hash(rest.getFrom());
    return new Filter(hashes.build().distinct().toArray(), knownBelow);
  }
}
