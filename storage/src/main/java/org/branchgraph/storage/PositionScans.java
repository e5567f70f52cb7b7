package org.branchgraph.storage;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/**
 * Scans within one position. Their iterators are kept for the next, since making one costs as much
 * as its seek, and one is as good as new until RocksDB is next written to. Thread-safe.
 */
final class PositionScans {
  private final RocksDB db;
  private final ColumnFamilyHandle family;
  private final ReadTier tier;

  /** Only the iterators go stale; a direct buffer would wait long for the garbage collector. */
  private final List<Seeker> idle = new ArrayList<>();

  private long writes;

  PositionScans(RocksDB db, ColumnFamilyHandle family, ReadTier tier) {
    this.db = db;
    this.family = family;
    this.tier = tier;
  }

  /**
   * Without its bound, a seek that finds nothing would pass every cleared range beyond it, and
   * there are thousands after a night's branches are erased.
   */
  private static final class Seeker {
    final ByteBuffer end = ByteBuffer.allocateDirect(Long.BYTES);
    final DirectSlice bound = new DirectSlice(end, Long.BYTES);
    final ReadOptions options =
        new ReadOptions().setPrefixSameAsStart(true).setIterateUpperBound(bound);
    @Nullable RocksIterator iterator;

    void forgetIterator() {
      if (iterator != null) {
        iterator.close();
        iterator = null;
      }
    }
  }

  Cursor scan(KeyRange range) {
    Seeker seeker;
    long writesBefore;
    synchronized (this) {
      seeker = idle.isEmpty() ? new Seeker() : idle.removeLast();
      writesBefore = writes;
    }
    seeker.end.putLong(0, Longs.fromByteArray(range.from()) + 1);
    RocksIterator iterator =
        seeker.iterator == null
            ? db.newIterator(family, seeker.options.setReadTier(tier))
            : seeker.iterator;
    seeker.iterator = iterator;
    return new RocksCursor(iterator, range, () -> giveBack(seeker, writesBefore));
  }

  private synchronized void giveBack(Seeker seeker, long writesBefore) {
    if (writes != writesBefore) {
      seeker.forgetIterator();
    }
    idle.add(seeker);
  }

  /** Call it after every write, and after a compaction whose old files should go. */
  synchronized void renew() {
    writes++;
    idle.forEach(Seeker::forgetIterator);
  }

  synchronized void close() {
    renew();
    for (Seeker seeker : idle) {
      seeker.options.close();
      seeker.bound.close();
    }
  }
}
