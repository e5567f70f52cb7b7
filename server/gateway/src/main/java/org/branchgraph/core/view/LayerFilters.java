package org.branchgraph.core.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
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
  private static final int LAYER_BYTES = 36;

  /** The hashes that a layer has, sorted, as far as it was read. */
  @SuppressWarnings("ArrayRecordComponent") // Compared only with NONE, whose array is its own.
  record Filter(long[] hashes, long knownBelow) {
    static final Filter NONE = new Filter(new long[0], 0);

    boolean isEmpty() {
      return hashes.length == 0 && knownBelow == Spans.HASHES;
    }

    /** False only if the layer has no record in the span. */
    boolean mayHave(Span span) {
      int found = Arrays.binarySearch(hashes, span.hash());
      int next = found < 0 ? -found - 1 : found;
      long last = Spans.lastHash(span);
      return last >= knownBelow || (next < hashes.length && hashes[next] <= last);
    }
  }

  /** The layers that a fork inherits, without the empty ones. */
  private record Chain(Branch fork, List<Layer> layers) {}

  private final Cache<Layer, Filter> filters;
  private final Cache<Integer, Chain> chains;

  LayerFilters(long bytes) {
    filters =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(bytes)
            .<Layer, Filter>weigher(
                (layer, filter) -> ENTRY_OVERHEAD_BYTES + filter.hashes().length * Long.BYTES)
            .build();
    chains =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(bytes / 4)
            .<Integer, Chain>weigher(
                (id, chain) -> ENTRY_OVERHEAD_BYTES + chain.layers().size() * LAYER_BYTES)
            .build();
  }

  /** The layers below a branch's own, of which those that are known to be empty are left out. */
  List<Layer> below(CatalogView catalog, Branch branch, Function<Layer, Filter> filterOf) {
    Branch parent = branch.getParent() == 0 ? null : catalog.branch(branch.getParent());
    Chain chain =
        parent == null || parent.getParent() == 0 ? null : chains.getIfPresent(branch.getId());
    if (chain != null && chain.fork().equals(branch)) {
      return chain.layers();
    }
    List<Layer> all = View.of(catalog, branch, Long.MAX_VALUE).inherited();
    if (all.size() < 2) {
      return all;
    }
    List<Layer> filled = new ArrayList<>();
    boolean known = true;
    for (Layer layer : all.subList(0, all.size() - 1)) {
      Filter filter = layer.isUnborn() ? null : filterOf.apply(layer);
      if (filter != null && !filter.isEmpty()) {
        filled.add(layer);
        known &= !filter.equals(Filter.NONE);
      }
    }
    filled.add(all.getLast());
    if (known) {
      chains.put(branch.getId(), new Chain(branch, filled));
    }
    return filled;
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
    long knownBelow = rest == null ? Spans.HASHES : rest.hash();
    return new Filter(hashes.build().distinct().toArray(), knownBelow);
  }
}
