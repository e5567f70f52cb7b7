package org.branchgraph.storage;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.storage.Tier.Piece;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Moves the records of formats 1 and 2 out of RocksDB, a table at a time. Each step adds its table
 * and erases the originals in one batch, so the next start goes on where a crash left off.
 */
record RecordMigration(
    RocksDB db, ColumnFamilyHandle family, TieredRecords records, long tableBytes) {
  private static final byte[] START = Interval.after(TieredRecords.LAYOUT_KEY);

  /** Lower than that of any tier to come. */
  private static final long TIER = 0;

  /** An entry's lengths, and its share of the index and the filter. */
  private static final int ENTRY_BYTES = 4;

  /** The new table, and old ones that it has not replaced whole. */
  private static final int TABLES_AT_ONCE = 4;

  void run() throws IOException, RocksDBException {
    if (step()) {
      while (step()) {
        // Each has made itself durable.
      }
      db.compactRange(family);
    }
  }

  /** About how much free space all steps need. Reads every record, and changes nothing. */
  static long bytesNeeded(RocksDB db, ColumnFamilyHandle family, long tableBytes) {
    long moved = 0;

    try (BlockCompressor packer = new BlockCompressor();
        SortedSource source = oldRecords(db, family)) {
      byte[] last = START;
      for (byte[] key; (key = source.key) != null; source.next()) {
        byte[] value = source.value();
        moved +=
            ENTRY_BYTES
                + key.length
                - Arrays.mismatch(last, key)
                + (value.length < SortedTableWriter.PACKED_VALUE_BYTES_MIN
                    ? value.length
                    : packer.pack(value, 0, value.length));
        last = key;
      }
    }
    // The files of level 0 span all keys, and so go last.
    ColumnFamilyMetaData files = db.getColumnFamilyMetaData(family);
    long freed = files.size() - files.levels().getFirst().size();
    return Math.max(0, moved - freed) + Math.min(moved, TABLES_AT_ONCE * tableBytes);
  }

  private static SortedSource oldRecords(RocksDB db, ColumnFamilyHandle family) {
    return new CursorSource(RocksCursor.open(db, family, Interval.ALL.startingAt(START), false));
  }

  /** Returns whether there was anything to move. */
  boolean step() throws IOException, RocksDBException {
    Piece piece;
    try (SortedSource source = oldRecords(db, family)) {
      piece = records.write(source, List.of(), tableBytes);
    }
    if (piece == null) {
      return false;
    }
    KeyRange moved = new KeyRange(Column.GRAPH, START, piece.keys().to());
    records.replace(TIER, TIER, piece.keys(), piece, changes -> changes.clear(moved));
    records.flush();
    db.deleteFilesInRanges(family, List.of(START, piece.keys().to()), false);
    return true;
  }
}
