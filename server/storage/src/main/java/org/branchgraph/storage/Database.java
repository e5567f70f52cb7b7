package org.branchgraph.storage;

import java.util.function.Consumer;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link TieredStore} needs of RocksDB, which is native and runs threads of its own, and so
 * cannot be simulated. A crash loses the newest writes since the last flush, whole and in order.
 * Errors are thrown as {@link java.io.IOError}. Thread-safe.
 */
public interface Database {
  /** Gathers the changes of one write. */
  interface Changes {
    void put(Column column, byte[] key, byte[] value);

    void delete(Column column, byte[] key);

    void clear(KeyRange range);
  }

  byte @Nullable [] get(Column column, byte[] key);

  Cursor scan(KeyRange range, boolean fillsCache);

  /** Applies the changes atomically. */
  void write(Consumer<Changes> changes);

  /** Makes every earlier write durable. */
  void flush();
}
