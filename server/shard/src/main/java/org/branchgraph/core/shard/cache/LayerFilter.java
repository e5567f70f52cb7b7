package org.branchgraph.core.shard.cache;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.ByteCache;
import org.branchgraph.core.store.CachedWords;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Which rows a replica's part of a layer has. Most reads of a fork are of entities that it never
 * wrote, and this answers them without the store, in about two bytes for each row that it has.
 *
 * <p>It is a Bloom filter in pages, each for a range of positions and kept in the {@link RowCache}.
 * A page that is missing, evicted or overfull lets reads through to the store. Once enough of those
 * have found nothing to pay for it, a worker builds the page anew from the store's keys.
 */
final class LayerFilter {
  private static final int BITS_PER_ROW = 32;
  private static final int WORDS_MIN = 32;
  private static final int ROWS_PER_PAGE = 1024;
  private static final int ROWS_PER_SCAN = 16 * ROWS_PER_PAGE;

  /** About how many rows a scan passes in the time of one look-up that finds nothing. */
  private static final int ROWS_PER_MISS = 16;

  private static final int SIDE_BITS = 2;

  /** The positions from these on, up to the next page's. */
  private static final class Page {
    /** 0 if it was never built. */
    final int words;

    final CachedWords bits;
    int rows;
    int misses;

    Page(CachedWords bits, int words, int rows) {
      this.bits = bits;
      this.words = words;
      this.rows = rows;
    }
  }

  /** The rows that a scan found, in order of position, up to where it ended. */
  private record Scanned(LongList rows, long end) {}

  private final Lane lane;
  private final Store store;
  private final ByteCache cache;
  private final int owner;
  private final long end;
  private final LongArrayList starts = new LongArrayList(1);
  private final List<Page> pages = new ArrayList<>(1);

  private long rowsScanned;

  /** While a worker scans: the rows written since, which it may not see. */
  private @Nullable LongList written;

  /**
   * For the positions from one to below another, which lie in one layer.
   *
   * @param eager whether the first miss builds it, since more reads are sure to follow
   */
  LayerFilter(Lane lane, Store store, int owner, long from, long to, boolean eager) {
    this.lane = lane;
    this.store = store;
    this.owner = owner;
    cache = store.cache();
    end = to;
    starts.add(from);
    pages.add(new Page(cache.words(key(0)), 0, eager ? 0 : ROWS_PER_PAGE));
  }

  /** What building it has cost. */
  long rowsScanned() {
    return rowsScanned;
  }

  /** A bit for each part of the sides on which the store may have records at the position. */
  int partsAt(long position) {
    int page = pageOf(position);
    if (page < 0 || pages.get(page).words == 0) {
      return -1;
    }
    long unset = ~pages.get(page).bits.get(word(page, row(position, RowSide.STATE)));
    int parts = 0;
    for (RowSide side : RowSide.ALL) {
      parts |= (unset & bits(row(position, side))) == 0 ? side.parts() : 0;
    }
    return parts;
  }

  /** To be told of every write. Returns false only if the row had no record before it. */
  boolean add(long position, RowSide side) {
    long row = row(position, side);
    if (written != null) {
      written.add(row);
    }
    int page = pageOf(position);
    boolean isNew = page >= 0 && pages.get(page).words > 0 && set(page, row);
    return !isNew;
  }

  /** To be told when the store had nothing in a row that the filter could not rule out. */
  void missed(long position) {
    int index = pageOf(position);
    if (index < 0) {
      return;
    }
    Page page = pages.get(index);
    if (++page.misses <= page.rows / ROWS_PER_MISS || written != null) {
      return;
    }
    page.misses = 0;
    boolean crowded = page.rows >= page.words * Long.SIZE / (BITS_PER_ROW / 3);
    if (crowded || cache.peek(key(index)) == null) {
      rebuild(index);
    }
  }

  private void rebuild(int index) {
    long from = starts.getLong(index);
    long to = index + 1 < starts.size() ? starts.getLong(index + 1) : end;
    LongList meanwhile = new LongArrayList();
    written = meanwhile;
    lane.offload(() -> scan(from, to))
        .onDone(
            done -> {
              written = null;
              if (done.failure() == null) {
                replace(index, to, done.await(), meanwhile);
              }
            });
  }

  /** Runs on a worker. */
  private Scanned scan(long from, long to) {
    LongList rows = new LongArrayList();
    try (Cursor cursor = store.scanOnce(KeyRange.ofPositions(Column.GRAPH, from, to))) {
      for (long last = -1; cursor.valid(); ) {
        byte[] key = cursor.key();
        long position = Longs.fromByteArray(key);
        if (rows.size() >= ROWS_PER_SCAN && position != last) {
          return new Scanned(rows, position);
        }
        last = position;
        rows.add(row(position, RowSide.of(key)));
        RowSide.skip(cursor);
      }
    }
    return new Scanned(rows, to);
  }

  private void replace(int index, long to, Scanned scanned, LongList meanwhile) {
    LongList rows = scanned.rows();
    rowsScanned += rows.size();
    long from = starts.removeLong(index);
    pages.remove(index);
    int count = Math.max(1, Math.ceilDiv(rows.size(), ROWS_PER_PAGE));
    int words = Math.max(WORDS_MIN, rows.size() / count * BITS_PER_ROW / Long.SIZE);
    int next = index;
    for (int i = 0; i < count; i++) {
      long start = i == 0 ? from : position(rows.getLong(rows.size() / count * i));
      if (i == 0 || start > starts.getLong(next - 1)) {
        starts.add(next, start);
        pages.add(next, new Page(cache.words(key(next)), words, 0));
        cache.put(key(next++), new byte[words * Long.BYTES]);
      }
    }
    if (scanned.end() < to) {
      starts.add(next, scanned.end());
      pages.add(next, new Page(cache.words(key(next)), 0, rows.size()));
    }
    for (LongList some : List.of(rows, meanwhile)) {
      some.forEach(
          row -> {
            if (position(row) >= from && position(row) < scanned.end()) {
              set(pageOf(position(row)), row);
            }
          });
    }
  }

  /** Returns whether that changed the page. */
  private boolean set(int page, long row) {
    long bits = bits(row);
    boolean changed = (~pages.get(page).bits.setBits(word(page, row), bits) & bits) != 0;
    pages.get(page).rows += changed ? 1 : 0;
    return changed;
  }

  /** -1 outside its positions. */
  private int pageOf(long position) {
    if (position >= end) {
      return -1;
    }
    int found = Arrays.binarySearch(starts.elements(), 0, starts.size(), position);
    return found < 0 ? -found - 2 : found;
  }

  private long key(int page) {
    return RowCache.key(owner, RowCache.Kind.FILTER, Keys.hashAt(starts.getLong(page)));
  }

  /** The same for all sides of a position, since they are read together. */
  private int word(int page, long row) {
    long mixed = HashCommon.murmurHash3(row >> SIDE_BITS);
    return (int) ((mixed >>> Integer.SIZE) * pages.get(page).words >>> Integer.SIZE);
  }

  /** Four bits of one word, so that a test is one access to memory. Shifts use six bits each. */
  private static long bits(long row) {
    long mixed = HashCommon.murmurHash3(row);
    return 1L << mixed | 1L << (mixed >> 6) | 1L << (mixed >> 12) | 1L << (mixed >> 18);
  }

  @SuppressWarnings("EnumOrdinal") // Never stored.
  private static long row(long position, RowSide side) {
    return Keys.hashAt(position) << SIDE_BITS | side.ordinal();
  }

  private long position(long row) {
    return Keys.firstPosition(Keys.layerAt(end - 1)) | row >> SIDE_BITS;
  }
}
