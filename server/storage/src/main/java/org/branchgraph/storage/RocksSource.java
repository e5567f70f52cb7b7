package org.branchgraph.storage;

import java.io.IOError;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Part of a column family, as it was when this was made. It is nowhere until its first seek. */
final class RocksSource extends SortedSource {
  private final Slice bound;
  private final ReadOptions options;
  private final RocksIterator iterator;

  RocksSource(RocksDB db, ColumnFamilyHandle family, byte[] end, boolean fillsCache) {
    // The bound keeps RocksDB from wading through deleted keys beyond the range.
    bound = new Slice(end);
    options = new ReadOptions().setFillCache(fillsCache).setIterateUpperBound(bound);
    iterator = db.newIterator(family, options);
  }

  @Override
  boolean isDeletion() {
    return false;
  }

  @Override
  byte[] value() {
    return iterator.value();
  }

  @Override
  void next() {
    iterator.next();
    arrive();
  }

  @Override
  void seek(byte[] target) {
    iterator.seek(target);
    arrive();
  }

  private void arrive() {
    arriveAt(iterator.isValid() ? iterator.key() : null);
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
