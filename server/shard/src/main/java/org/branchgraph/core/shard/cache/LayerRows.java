package org.branchgraph.core.shard.cache;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.ByteCache;
import org.branchgraph.core.store.CacheMiss;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link RowCache} has of a replica's part of one layer. A row is a {@link CachedRow}'s
 * array or a {@link ChunkedRow}; a common type would cost every read a second object.
 */
final class LayerRows {
  /** Stands for a row that was too long to keep, so that reading it is not tried again. */
  private static final byte[] TOO_LONG = {};

  /** A row that takes more steps through the store is loaded by a worker. */
  private static final int LANE_STEPS_MAX = 4096;

  /** A seek in the store costs about as much as following so many writes. */
  private static final int WRITES_PER_LOAD = 8;

  /** The rows of one position that a worker is loading, and the versions stored there meanwhile. */
  private record Loading(long position, Set<RowSide> sides, List<Batch.Put> missed) {}

  final long owner;
  private final Lane lane;

  private final Store store;
  private final RowCache cache;
  private final int layer;
  private final LayerFilter filter;
  private @Nullable Loading loading;

  /** The last load that was too long for the lane, so that a run of look-ups tries it only once. */
  private long lastLongPosition;

  private Set<RowSide> lastLongSides = Set.of();
  private boolean hasLongRows;
  private boolean hasHeaderKeys;
  private long reads;
  private long writesSinceRead;

  LayerRows(Lane lane, Store store, RowCache cache, int layer, Shard shard, boolean leads) {
    this.lane = lane;
    this.store = store;
    this.cache = cache;
    this.layer = layer;
    owner = cache.newOwner();
    long from = Math.max(shard.getFrom(), Keys.firstPosition(layer));
    long to = Math.min(shard.getTo(), Keys.firstPosition(layer + 1));
    filter = new LayerFilter(lane, store, (int) owner, from, to, leads);
  }

  /**
   * As {@link ReplicaRows#read}. The rows that are not in memory are loaded together, with one
   * seek.
   */
  ReplicaRows.@Nullable Present read(
      Span span, long since, int limit, int bytesMax, Function<KeyRange, Cursor> source) {
    long position = span.position(layer);
    int parts = span.parts() & filter.partsAt(position);
    reads++;
    writesSinceRead = 0;
    Map<RowSide, byte[]> loaded = null;
    ReplicaRows.Present all = ReplicaRows.Present.NOTHING;
    for (int i = 0; parts != 0 && i < RowSide.ALL.length && all.page().isLast(); i++) {
      RowSide side = RowSide.ALL[i];
      if ((parts & side.parts()) == 0) {
        continue;
      }
      byte[] fresh = loaded == null ? null : loaded.get(side);
      Object row = fresh == null ? cached(position, side, true) : keepLoaded(position, side, fresh);
      if (row == null) {
        loaded = loadIfShort(position, missing(position, side, parts), source);
        if (loaded.isEmpty()) {
          return null;
        }
        row = keepLoaded(position, side, Invariants.present(loaded.get(side), "a loaded row"));
      }
      Page before = all.page();
      ReplicaRows.Present some =
          present(row, span, since, limit - before.getCount(), bytesMax - before.bytes());
      if (some == null) {
        return null;
      }
      all = some.among() == 0 ? all : all.followedBy(some);
    }
    return all;
  }

  /** Empty if the rows are long. A worker then loads them, for later reads. */
  private Map<RowSide, byte[]> loadIfShort(
      long position, Set<RowSide> sides, Function<KeyRange, Cursor> source) {
    boolean isLong = position == lastLongPosition && sides.equals(lastLongSides);
    Map<RowSide, byte[]> rows = isLong ? Map.of() : load(position, sides, source, LANE_STEPS_MAX);
    if (rows.isEmpty()) {
      lastLongPosition = position;
      lastLongSides = sides;
    }
    if (rows.isEmpty() && loading == null) {
      loading = new Loading(position, sides, new ArrayList<>());
      lane.offload(() -> loadLong(position, sides)).onDone(this::finishLoading);
    }
    return rows;
  }

  /** Runs on a worker. */
  private Map<RowSide, Object> loadLong(long position, Set<RowSide> sides) {
    Map<RowSide, Object> rows = new EnumMap<>(RowSide.class);
    load(position, sides, store::scan, Integer.MAX_VALUE)
        .forEach((side, row) -> rows.put(side, inItsForm(row)));
    return rows;
  }

  /** The worker may have seen some of the missed versions, and adding one twice does no harm. */
  private void finishLoading(Promise<Map<RowSide, Object>> rows) {
    Loading done = Invariants.present(loading, "a load");
    loading = null;
    for (RowSide side : rows.failure() == null ? done.sides() : Set.<RowSide>of()) {
      if (cached(done.position(), side, false) == null) {
        keepAsItIs(done.position(), side, Invariants.present(rows.await().get(side), "a row"));
        done.missed().stream()
            .filter(put -> RowSide.of(put.key()) == side)
            .forEach(put -> update(cached(done.position(), side, false), put.key(), put.value()));
      }
    }
  }

  boolean lacks(long position, RowSide side) {
    return (filter.partsAt(position) & side.parts()) == 0;
  }

  /** The present version of one record, if memory has its row. */
  ReplicaRows.@Nullable Present peek(byte[] stored) {
    long position = Longs.fromByteArray(stored);
    RowSide side = RowSide.of(stored);
    if (lacks(position, side)) {
      return ReplicaRows.Present.NOTHING;
    }
    Object row = cached(position, side, false);
    return row == null
        ? null
        : present(row, Spans.of(Keys.recordKey(stored)), 0, 1, Integer.MAX_VALUE);
  }

  /** Whether the header is among those noted as live. */
  boolean isNotedLive(ByteString header) {
    byte[] noted = hasHeaderKeys ? cache.offHeap.get(headerKey(Keys.hash(header))) : null;
    return noted != null && UnsafeByteOperations.unsafeWrap(noted).equals(header);
  }

  void noteLive(ByteString header) {
    hasHeaderKeys = true;
    cache.offHeap.put(headerKey(Keys.hash(header)), header.toByteArray());
  }

  /** Whether keeping the rows exact has cost more since the last read than loading them would. */
  boolean isNeglected() {
    return writesSinceRead > WRITES_PER_LOAD * reads + filter.rowsScanned();
  }

  /** Follows a stored version, as far as the use says. */
  void put(byte[] key, byte[] value, ReplicaRows.Use use) {
    long position = Longs.fromByteArray(key);
    RowSide side = RowSide.of(key);
    writesSinceRead++;
    forgetHeader(key);
    boolean isFirst = !filter.add(position, side);
    boolean begins = isFirst && use == ReplicaRows.Use.ROWS;
    // Pruning may have emptied a long row, which is still there.
    Object row = begins && !hasLongRows ? null : cached(position, side, false);
    update(row == null && begins ? CachedRow.EMPTY : row, key, value);
    if (loading != null && loading.position() == position && loading.sides().contains(side)) {
      loading.missed().add(new Batch.Put(Column.GRAPH, key, value));
      if (loading.missed().size() > LANE_STEPS_MAX) {
        abandon(loading);
      }
    }
    // Only a first version is sure to be the newest.
    if (isFirst && use == ReplicaRows.Use.HEADERS && isHeader(key) && StoredValues.isLive(value)) {
      noteLive(Keys.recordKey(key));
    }
  }

  private void update(@Nullable Object row, byte[] key, byte[] value) {
    long position = Longs.fromByteArray(key);
    RowSide side = RowSide.of(key);
    if (row instanceof ChunkedRow chunked) {
      chunked.put(key, value);
      resized(position, side, chunked);
    } else if (row instanceof byte[] packed && packed.length > 0) {
      boolean fits = packed.length + StoredValues.packedBytes(key, value) <= side.rowBytesMax;
      keep(position, side, fits ? CachedRow.with(packed, key, value) : TOO_LONG);
    }
  }

  private void abandon(Loading load) {
    loading = new Loading(load.position(), Set.of(), List.of());
  }

  void delete(byte[] key, BooleanSupplier mayUncover) {
    long position = Longs.fromByteArray(key);
    if (loading != null && loading.position() == position) {
      abandon(loading);
    }
    RowSide side = RowSide.of(key);
    forgetHeader(key);
    Object row = cached(position, side, false);
    if (row instanceof ChunkedRow chunked && chunked.remove(key)) {
      if (!mayUncover.getAsBoolean()) {
        resized(position, side, chunked);
        return;
      }
      // An older version may show again. Looking it up spares reading the whole row.
      KeyRange record = Spans.stored(layer, Spans.of(Keys.recordKey(key)));
      try (Cursor older = store.scanWithoutWaiting(record)) {
        if (older.valid()) {
          chunked.put(older.key(), older.value());
        }
        resized(position, side, chunked);
      } catch (CacheMiss e) {
        cache.removeLong(key(position, side));
      }
    } else if (row instanceof byte[] packed && packed.length > 0 && CachedRow.has(packed, key)) {
      cache.offHeap.remove(key(position, side));
    }
  }

  /**
   * The newest versions on these sides of a position; empty if that takes more than so many steps.
   * Safe on a worker.
   */
  static Map<RowSide, byte[]> load(
      long position, Set<RowSide> sides, Function<KeyRange, Cursor> source, int stepsMax) {
    Map<RowSide, PageWriter> records = new EnumMap<>(RowSide.class);
    sides.forEach(side -> records.put(side, new PageWriter()));
    Map<RowSide, byte[]> rows = new EnumMap<>(RowSide.class);
    try (Cursor cursor = source.apply(KeyRange.ofPositions(Column.GRAPH, position, position + 1))) {
      for (long steps = 0; cursor.valid(); ) {
        if (steps > stepsMax) {
          return Map.of();
        }
        byte[] key = cursor.key();
        RowSide side = RowSide.of(key);
        PageWriter row = records.get(side);
        if (row == null || row.bytes() > side.rowBytesMax) {
          RowSide.skip(cursor);
        } else if (cursor.valueBytes() > side.rowBytesMax) {
          records.remove(side);
          rows.put(side, TOO_LONG);
        } else {
          row.add(key, cursor.value(), StoredValues.VALUE_OFFSET);
          int taken = Skips.record(cursor, key);
          Fiber.countRecords(taken);
          steps += taken;
        }
      }
    }
    records.forEach(
        (side, row) ->
            rows.put(side, row.bytes() > side.rowBytesMax ? TOO_LONG : CachedRow.of(row.build())));
    return rows;
  }

  /** The side, and the later ones with some of the parts that memory does not have either. */
  private Set<RowSide> missing(long position, RowSide first, int parts) {
    Set<RowSide> missing = EnumSet.of(first);
    for (RowSide side : RowSide.ALL) {
      if (side.compareTo(first) > 0
          && (parts & side.parts()) != 0
          && cached(position, side, false) == null) {
        missing.add(side);
      }
    }
    return missing;
  }

  private static ReplicaRows.@Nullable Present present(
      Object row, Span span, long since, int limit, int bytesMax) {
    if (row instanceof ChunkedRow chunked) {
      return chunked.newest() <= since
          ? ReplicaRows.Present.NOTHING
          : new ReplicaRows.Present(
              chunked.page(span, since, limit, bytesMax), chunked.newest(), chunked.count());
    }
    byte[] packed = (byte[]) row;
    if (packed.length == TOO_LONG.length) {
      return null;
    }
    return CachedRow.newest(packed) <= since
        ? ReplicaRows.Present.NOTHING
        : new ReplicaRows.Present(
            CachedRow.page(packed, span, since, limit),
            CachedRow.newest(packed),
            CachedRow.count(packed));
  }

  private @Nullable Object cached(long position, RowSide side, boolean use) {
    long key = key(position, side);
    byte[] row = use ? cache.offHeap.get(key) : cache.offHeap.peek(key);
    return row == null && hasLongRows ? cache.getLong(key, use) : row;
  }

  private Object keepLoaded(long position, RowSide side, byte[] row) {
    if (row.length == CachedRow.EMPTY.length) {
      filter.missed(position);
    }
    return keep(position, side, row);
  }

  /** There must be no long row under the key. */
  private Object keep(long position, RowSide side, byte[] row) {
    return keepAsItIs(position, side, inItsForm(row));
  }

  private static Object inItsForm(byte[] row) {
    boolean isShort = row.length <= ByteCache.VALUE_BYTES_MAX && !ChunkedRow.isWorthwhile(row);
    return isShort ? row : new ChunkedRow(row);
  }

  private Object keepAsItIs(long position, RowSide side, Object row) {
    long key = key(position, side);
    if (row instanceof ChunkedRow chunked) {
      hasLongRows = true;
      cache.offHeap.remove(key);
      cache.putLong(key, chunked);
    } else {
      cache.offHeap.put(key, (byte[]) row);
    }
    return row;
  }

  private void resized(long position, RowSide side, ChunkedRow row) {
    if (row.bytes() > side.rowBytesMax) {
      cache.removeLong(key(position, side));
      keep(position, side, TOO_LONG);
    } else {
      cache.putLong(key(position, side), row);
    }
  }

  private void forgetHeader(byte[] stored) {
    if (hasHeaderKeys && isHeader(stored)) {
      cache.offHeap.remove(headerKey(Keys.hashAt(Longs.fromByteArray(stored))));
    }
  }

  private static boolean isHeader(byte[] stored) {
    return Keys.storedPart(stored) == Part.HEADER;
  }

  private long headerKey(long hash) {
    return RowCache.key((int) owner, RowCache.Kind.HEADER_KEY, hash);
  }

  private long key(long position, RowSide side) {
    return RowCache.key((int) owner, side.kind, Keys.hashAt(position));
  }
}
