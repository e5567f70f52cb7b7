package org.branchgraph.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.rocksdb.RocksIterator;

/**
 * Keeps iterators for the next short scan, since making one costs as much as its seek. One is as
 * good as new until RocksDB is next written to. Thread-safe.
 */
final class IdleIterators {
  private final Supplier<RocksIterator> maker;
  private List<RocksIterator> idle = new ArrayList<>();

  IdleIterators(Supplier<RocksIterator> maker) {
    this.maker = maker;
  }

  Cursor scan(KeyRange range) {
    List<RocksIterator> home;
    RocksIterator kept;
    synchronized (this) {
      home = idle;
      kept = home.isEmpty() ? null : home.removeLast();
    }
    RocksIterator iterator = kept == null ? maker.get() : kept;
    return new RocksCursor(iterator, range, () -> giveBack(iterator, home));
  }

  @SuppressWarnings("ReferenceEquality") // Each list stands for one state of the database.
  private void giveBack(RocksIterator iterator, List<RocksIterator> home) {
    synchronized (this) {
      if (home == idle) {
        home.add(iterator);
        return;
      }
    }
    iterator.close();
  }

  /** Call it after every write, and after a compaction whose old files should go. */
  void discard() {
    List<RocksIterator> stale;
    synchronized (this) {
      stale = idle;
      idle = new ArrayList<>();
    }
    stale.forEach(RocksIterator::close);
  }
}
