package org.branchgraph.sim.world;

import java.util.function.Consumer;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.storage.Database;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for RocksDB under the real store.
 *
 * @param beforeChange may throw, to lose power before a write or a flush
 */
record SimDatabase(SimStore rows, Runnable beforeChange) implements Database {
  @Override
  public byte @Nullable [] get(Column column, byte[] key) {
    return rows.get(column, key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean fillsCache) {
    return rows.scan(range);
  }

  @Override
  public void write(Consumer<Database.Changes> changes) {
    beforeChange.run();
    Batch batch = new Batch();
    changes.accept(new Batched(batch));
    rows.write(batch);
  }

  @Override
  public void flush() {
    beforeChange.run();
    rows.flush();
  }

  private record Batched(Batch batch) implements Database.Changes {
    @Override
    public void put(Column column, byte[] key, byte[] value) {
      batch.put(column, key, value);
    }

    @Override
    public void delete(Column column, byte[] key) {
      batch.delete(column, key);
    }

    @Override
    public void clear(KeyRange range) {
      batch.clear(range);
    }
  }
}
