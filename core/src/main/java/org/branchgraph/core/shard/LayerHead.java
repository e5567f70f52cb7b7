package org.branchgraph.core.shard;

import java.util.function.IntConsumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageWriter;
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

  /** An edit walks the whole row, so many in a run cost more than reading a large one again. */
  private static final int LARGE_ROW_BYTES = 32 << 10;

  private static final int UNREAD_EDITS_MAX = 64;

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

  private int unreadEdits;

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

  /** The row at a hash, read from the store if need be; null if it is too large to keep. */
  @SuppressWarnings("ReferenceEquality") // The markers differ only in identity.
  byte @Nullable [] row(int hash) {
    unreadEdits = 0;
    byte[] row = known(hash);
    if (row == UNLOADED) {
      row = load(hash);
      rows.put(hash, row);
    }
    return row == TOO_LARGE ? null : row;
  }

  void put(int hash, byte[] key, byte[] value) {
    byte[] row = toEdit(hash);
    if (row.length > 0) {
      boolean fits = row.length + StoredValues.packedBytes(key, value) <= side.rowBytesMax;
      rows.put(hash, fits ? Row.with(row, key, value) : TOO_LARGE);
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
    byte[] row = toEdit(hash);
    if (row.length > 0 && Row.has(row, key)) {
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

  private byte[] toEdit(int hash) {
    byte[] row = known(hash);
    if (row.length > LARGE_ROW_BYTES && ++unreadEdits > UNREAD_EDITS_MAX) {
      unreadEdits = 0;
      rows.put(hash, UNLOADED);
      return UNLOADED;
    }
    return row;
  }

  private byte[] known(int hash) {
    byte[] row = rows.get(hash);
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
