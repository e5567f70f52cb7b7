package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The {@link Database} of a real node, with a family of RocksDB for each column. */
final class RocksDatabase implements Database, AutoCloseable {
  private final RocksDB db;
  private final Map<Column, ColumnFamilyHandle> families = new EnumMap<>(Column.class);
  private final List<ColumnFamilyHandle> handles;
  private final int batchBytes;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  /** Flushes take turns, or each could keep the others waiting for its buffers. */
  private final Object flushing = new Object();

  /** Used again, since new memory costs more than the copying. */
  private WriteBatch batch;

  /**
   * @param handles in the order of {@link Tuning#COLUMNS}
   * @param batchBytes the size of an ordinary write
   */
  RocksDatabase(RocksDB db, List<ColumnFamilyHandle> handles, int batchBytes) {
    this.db = db;
    this.handles = handles;
    this.batchBytes = batchBytes;
    for (int i = 0; i < handles.size(); i++) {
      families.put(Tuning.COLUMNS.get(i), handles.get(i));
    }
    batch = new WriteBatch(batchBytes);
  }

  ColumnFamilyHandle family(Column column) {
    return Objects.requireNonNull(families.get(column));
  }

  @Override
  public byte @Nullable [] get(Column column, byte[] key) {
    try {
      return db.get(family(column), key);
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  @Override
  public Cursor scan(KeyRange range, boolean fillsCache) {
    return RocksCursor.open(db, family(range.column()), Interval.of(range), fillsCache);
  }

  @Override
  public synchronized void write(Consumer<Changes> changes) {
    try {
      changes.accept(new Batched());
      unchecked(() -> db.write(unlogged, batch));
    } finally {
      if (batch.getDataSize() > batchBytes) {
        batch.close();
        batch = new WriteBatch(batchBytes);
      } else {
        batch.clear();
      }
    }
  }

  @Override
  public void flush() {
    unchecked(
        () -> {
          flushFamilies();
          Manifest.noteFlush(db);
        });
  }

  /** Makes a new folder of hard links to its files. */
  void linkTo(Path folder) {
    unchecked(
        () -> {
          flushFamilies();
          try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(folder.toString());
          }
        });
  }

  /** RocksDB's wait for an atomic flush can end with an earlier one that was under way. */
  private void flushFamilies() throws RocksDBException {
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      synchronized (flushing) {
        do {
          db.flush(options, handles);
        } while (hasFullBuffers());
      }
    }
  }

  private boolean hasFullBuffers() throws RocksDBException {
    for (ColumnFamilyHandle each : handles) {
      if (db.getLongProperty(each, "rocksdb.num-immutable-mem-table") > 0) {
        return true;
      }
    }
    return false;
  }

  /** Leaves RocksDB itself open. */
  @Override
  public void close() {
    batch.close();
    unlogged.close();
  }

  private interface Call {
    void run() throws IOException, RocksDBException;
  }

  private static void unchecked(Call call) {
    try {
      call.run();
    } catch (IOException | RocksDBException e) {
      throw new IOError(e);
    }
  }

  private final class Batched implements Changes {
    @Override
    public void put(Column column, byte[] key, byte[] value) {
      unchecked(() -> batch.put(family(column), key, value));
    }

    @Override
    public void delete(Column column, byte[] key) {
      unchecked(() -> batch.delete(family(column), key));
    }

    @Override
    public void clear(KeyRange range) {
      unchecked(() -> batch.deleteRange(family(range.column()), range.from(), range.to()));
    }
  }
}
