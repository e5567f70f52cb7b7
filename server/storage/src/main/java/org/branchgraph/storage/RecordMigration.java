package org.branchgraph.storage;

import java.io.IOException;
import java.util.List;
import org.branchgraph.storage.Tier.Piece;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Moves the records of formats 1 and 2 out of RocksDB, a table at a time. Each step adds its table
 * and erases the originals in one batch, so the next start goes on where a crash left off.
 */
record RecordMigration(RocksDB db, ColumnFamilyHandle family, Records records, long tableBytes) {
  private static final byte[] START = Interval.after(Records.LAYOUT_KEY);

  /** Lower than that of any tier to come. */
  private static final long TIER = 0;

  void run() throws IOException, RocksDBException {
    if (step()) {
      while (step()) {
        // Each has made itself durable.
      }
      db.compactRange(family);
    }
  }

  /** Returns whether there was anything to move. */
  boolean step() throws IOException, RocksDBException {
    Piece piece;
    try (Source source = new RocksSource(db, family, Interval.ALL.to(), false)) {
      source.seek(START);
      piece = records.write(source, List.of(), tableBytes);
    }
    if (piece == null) {
      return false;
    }
    try (WriteBatch batch = new WriteBatch()) {
      batch.deleteRange(family, START, piece.keys().to());
      records.replace(TIER, TIER, piece.keys(), piece, batch);
    }
    records.flush();
    db.deleteFilesInRanges(family, List.of(START, piece.keys().to()), false);
    return true;
  }
}
