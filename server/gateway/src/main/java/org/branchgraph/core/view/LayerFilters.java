package org.branchgraph.core.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.LayerPages;
import org.jspecify.annotations.Nullable;

/**
 * Which entities each small inherited layer has records of. A read far down a chain of forks then
 * asks only the few layers that have something to say. One for each node, and thread-safe.
 *
 * <p>A layer has one filter for all its forks. A record that has a version at one stamp has one at
 * every later stamp, if only a tombstone, so a filter also holds for all earlier stamps.
 *
 * <p>Filters only save time. So one fiber reads them, a layer at a time and only while the heap has
 * room, and anything longer than a short page must first be earned by reads that lacked it.
 */
final class LayerFilters {
  private static final int FIRST_LOOK_RECORDS = 1024;
  private static final int PAGES_MAX = 16;

  /** Scanning so many entities costs about as much as asking for one. */
  private static final int ENTITIES_PER_MISS = 64;

  private static final int WANTED_MAX = 4096;
  private static final int ENTRY_OVERHEAD_BYTES = 200;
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

  /** A copy's versions arrive after their stamps, so each state of one has a filter of its own. */
  private record Key(int layer, long settledAt) {
    Key(Layer layer) {
      this(layer.id(), layer.settledAt());
    }
  }

  /**
   * @param until the last stamp for which the filter holds
   * @param partial it is from a first look, which did not reach the layer's end
   * @param missesDue how many more reads must lack a better filter before that is read
   */
  private record Known(Filter filter, long until, boolean partial, AtomicInteger missesDue) {}

  /** The layers that a fork inherits, without the empty ones. */
  private record Chain(Branch fork, List<Layer> layers) {}

  private final Cache<Key, Known> filters;
  private final Cache<Integer, Chain> chains;

  /** The first is being read. Guarded by this. */
  private final SequencedMap<Key, Layer> wanted = new LinkedHashMap<>();

  LayerFilters(long bytes) {
    filters =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(bytes)
            .<Key, Known>weigher(
                (key, known) -> ENTRY_OVERHEAD_BYTES + known.filter().hashes().length * Long.BYTES)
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

  /** Never waits. If it has no filter for the layer, it may have one read in the background. */
  Filter of(Layer layer, SpareReader reader) {
    Known known = filters.getIfPresent(new Key(layer));
    boolean holds = known != null && layer.stamp() <= known.until();
    if ((known == null || ((!holds || known.partial()) && known.missesDue().decrementAndGet() < 0))
        && want(layer)) {
      readFrom(layer, reader);
    }
    return known != null && holds ? known.filter() : Filter.NONE;
  }

  /** Whether it is the first in line, and so for the caller to start. */
  private synchronized boolean want(Layer layer) {
    boolean first = wanted.isEmpty();
    if (wanted.size() < WANTED_MAX) {
      wanted.merge(
          new Key(layer), layer, (one, other) -> one.stamp() < other.stamp() ? other : one);
    }
    return first;
  }

  private synchronized @Nullable Layer nextWanted() {
    wanted.pollFirstEntry();
    return wanted.isEmpty() ? null : wanted.firstEntry().getValue();
  }

  private void readFrom(Layer first, SpareReader reader) {
    Lane lane = reader.lane();
    lane.start(
        () -> {
          for (Layer layer = first; layer != null; layer = nextWanted()) {
            Layer next = layer;
            if (reader.start(account -> read(next, reader, account)).settle() != null) {
              lane.sleep(Deadline.LONGEST_PAUSE_MILLIS);
            }
          }
        });
  }

  private void read(Layer layer, SpareReader reader, Account account) {
    Key key = new Key(layer);
    boolean firstLook = filters.getIfPresent(key) == null;
    List<long[]> parts = new ArrayList<>();
    long until = Long.MAX_VALUE;
    Span rest = Spans.all();
    while (rest != null && parts.size() < (firstLook ? 1 : PAGES_MAX)) {
      LayerPages reply = reader.page(layer, rest, firstLook ? FIRST_LOOK_RECORDS : 0, account);
      Page page = reply.pages().getFirst();
      parts.add(hashesIn(page));
      account.take(2L * Long.BYTES * parts.getLast().length, reader.lane().deadline(0));
      until = Math.min(until, reply.validUntil());
      rest = Spans.after(rest, page);
    }
    Filter filter =
        new Filter(
            Longs.concat(parts.toArray(long[][]::new)), rest == null ? Spans.HASHES : rest.hash());
    boolean partial = firstLook && rest != null;
    int missesDue = partial ? FIRST_LOOK_RECORDS : filter.hashes().length / ENTITIES_PER_MISS;
    filters.put(key, new Known(filter, until, partial, new AtomicInteger(missesDue)));
  }

  private static long[] hashesIn(Page page) {
    LongArrayList hashes = new LongArrayList();
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      if (hashes.isEmpty() || hashes.topLong() != record.hash()) {
        hashes.add(record.hash());
      }
    }
    return hashes.toLongArray();
  }
}
