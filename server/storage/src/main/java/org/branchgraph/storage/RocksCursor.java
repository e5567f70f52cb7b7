package org.branchgraph.storage;

import java.io.IOError;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Cursor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Part of a column family, as it was when this was opened. */
final class RocksCursor implements Cursor {
  private final Slice bound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private byte @Nullable [] key;

  private RocksCursor(RocksDB db, ColumnFamilyHandle family, byte[] end, boolean fillsCache) {
    // The bound keeps RocksDB from wading through deleted keys beyond the range.
    bound = new Slice(end);
    options = new ReadOptions().setFillCache(fillsCache).setIterateUpperBound(bound);
    iterator = db.newIterator(family, options);
  }

  static Cursor open(RocksDB db, ColumnFamilyHandle family, Interval keys, boolean fillsCache) {
    Cursor cursor = new RocksCursor(db, family, keys.to(), fillsCache);
    try {
      cursor.seek(keys.from());
      return cursor;
    } catch (RuntimeException | Error e) {
      cursor.close();
      throw e;
    }
  }

  @Override
  public boolean valid() {
    return key != null;
  }

  @Override
  public byte[] key() {
    return Invariants.present(key, "a cursor within its range");
  }

  @Override
  public byte[] value() {
    return iterator.value();
  }

  @Override
  public void next() {
    iterator.next();
    arrive();
  }

  @Override
  public void seek(byte[] target) {
    iterator.seek(target);
    arrive();
  }

  private void arrive() {
    key = iterator.isValid() ? iterator.key() : null;
    if (key == null) {
      try {
        // A read error also ends the iteration, and must not pass for the end of the data.
        iterator.status();
      } catch (RocksDBException e) {
        throw new IOError(e);
      }
    }
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    bound.close();
  }
}
