package org.branchgraph.core.shard;

import java.util.function.IntConsumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * The present state of one side of a layer's entities, in memory. Once the layer has been surveyed,
 * a hash that is not here has no record, which is so for most reads of a fork.
 */
final class LayerHead {
  /** The store may have records that are not in memory. */
  private static final byte[] UNLOADED = {};

  /** Reading the row was given up once, and is not tried again. */
  private static final byte[] TOO_LARGE = {};

  private final Store store;
  private final int layer;
  private final Side side;
  private final IntConsumer growth;
  private RowTable rows;
  private boolean surveying = true;
  private boolean complete;

  LayerHead(Store store, int layer, Side side, IntConsumer growth) {
    this.store = store;
    this.layer = layer;
    this.side = side;
    this.growth = growth;
    rows = new RowTable(growth);
  }

  RowTable rows() {
    return rows;
  }

  /** As {@link Heads#read}. Reads the row from the store if need be. */
  @SuppressWarnings("ReferenceEquality") // The markers differ only in identity.
  Heads.@Nullable Present read(int hash, Span span, long since, int limit) {
    Object row = known(hash);
    if (row == UNLOADED) {
      row = keep(hash, load(hash));
    }
    if (row instanceof ChunkedRow chunked) {
      return chunked.newest() <= since
          ? Heads.Present.NOTHING
          : new Heads.Present(chunked.page(span, since, limit), chunked.newest(), chunked.count());
    } else if (row == TOO_LARGE) {
      return null;
    }
    byte[] packed = (byte[]) row;
    return Row.newest(packed) <= since
        ? Heads.Present.NOTHING
        : new Heads.Present(
            Row.page(packed, span, since, limit), Row.newest(packed), Row.count(packed));
  }

  void put(int hash, byte[] key, byte[] value) {
    Object row = known(hash);
    if (row instanceof ChunkedRow chunked) {
      int before = chunked.bytes();
      chunked.put(key, value);
      resized(hash, chunked, before);
    } else if (row instanceof byte[] packed && packed.length > 0) {
      boolean fits = packed.length + StoredValues.packedBytes(key, value) <= side.rowBytesMax;
      keep(hash, fits ? Row.with(packed, key, value) : TOO_LARGE);
    } else if (surveying) {
      found(hash);
    }
  }

  /** As {@link #put}, but leaves a new row in the store. */
  void putWithoutAdding(int hash, byte[] key, byte[] value) {
    if (rows.get(hash) != null) {
      put(hash, key, value);
    } else if (complete || surveying) {
      rows.put(hash, UNLOADED);
    }
  }

  void delete(int hash, byte[] key) {
    Object row = known(hash);
    if (row instanceof ChunkedRow chunked) {
      int before = chunked.bytes();
      if (chunked.remove(key)) {
        // An older version may show again. Looking it up spares reading the whole row.
        try (Cursor older = store.scan(Spans.stored(layer, Spans.of(Keys.recordKey(key))))) {
          if (older.valid()) {
            chunked.put(older.key(), older.value());
          }
        }
        resized(hash, chunked, before);
      }
    } else if (row instanceof byte[] packed && packed.length > 0 && Row.has(packed, key)) {
      rows.put(hash, UNLOADED);
    }
  }

  /** The survey, or a write during it, met a record at this hash. */
  void found(int hash) {
    if (rows.get(hash) == null) {
      rows.put(hash, UNLOADED);
    }
  }

  void endSurvey(boolean finished) {
    complete = surveying && finished;
    surveying = false;
  }

  /** Forgets all, even which hashes are empty. */
  void clear() {
    rows = new RowTable(growth);
    endSurvey(false);
  }

  private Object keep(int hash, byte[] row) {
    Object kept = ChunkedRow.isWorthwhile(row) ? new ChunkedRow(row) : row;
    rows.put(hash, kept);
    return kept;
  }

  private void resized(int hash, ChunkedRow row, int bytesBefore) {
    rows.grew(row.bytes() - bytesBefore);
    if (row.bytes() > side.rowBytesMax) {
      rows.put(hash, TOO_LARGE);
    }
  }

  private Object known(int hash) {
    Object row = rows.get(hash);
    if (row != null) {
      return row;
    }
    return complete && !rows.wasDropped(hash) ? Row.EMPTY : UNLOADED;
  }

  private byte[] load(int hash) {
    long position = Keys.firstPosition(layer) | Integer.toUnsignedLong(hash);
    PageWriter newest = new PageWriter();
    try (Cursor cursor = store.scan(KeyRange.ofPositions(Column.GRAPH, position, position + 1))) {
      while (cursor.valid() && newest.bytes() <= side.rowBytesMax) {
        byte[] key = cursor.key();
        if (Side.of(key) == side) {
          newest.add(key, cursor.value(), StoredValues.VALUE_OFFSET);
          Skips.record(cursor, key);
        } else {
          cursor.seek(Side.past(key));
        }
      }
    }
    return newest.bytes() > side.rowBytesMax ? TOO_LARGE : Row.of(newest.build());
  }
}
