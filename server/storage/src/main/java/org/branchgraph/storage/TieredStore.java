package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * The log-structured merge tree within a {@link RocksStore}. Writes gather in a {@link
 * WriteBuffer}. From there the graph's records go to the tables of {@link TieredRecords}, which
 * {@link TierMerger} compacts, and the other columns to the {@link Database}.
 *
 * <p>It reaches the disk only through that database and a {@link TableFolder}. On a node, two
 * threads do its background work. The simulation starts neither, and takes their steps itself. The
 * other methods are as in {@link org.branchgraph.core.store.Store}.
 */
public final class TieredStore implements AutoCloseable {
  private final Database database;
  private final TieredRecords records;
  private final WriteBuffer buffer;
  private final TierMerger merger;

  /** Whether some records may be in the database still, or in tables that could not be opened. */
  private final boolean partlyOpen;

  TieredStore(
      Database database,
      TieredRecords records,
      boolean partlyOpen,
      int logBytes,
      long tableBytes,
      LongSupplier freeBytes,
      BooleanSupplier givesWay) {
    this.database = database;
    this.records = records;
    this.partlyOpen = partlyOpen;
    buffer = new WriteBuffer(logBytes, this::takeOver);
    merger = new TierMerger(records, tableBytes, freeBytes, givesWay);
  }

  /** For one thread, which does the background work itself where it would have to wait for it. */
  public static TieredStore withoutThreads(
      Database database, TableFolder folder, int logBytes, long tableBytes) {
    // So few that a test evicts pages.
    IndexCache indexes =
        new IndexCache(
            (bytes, alignment) -> MemorySegment.ofArray(new byte[(int) bytes]),
            4 * IndexCache.PAGE_BYTES);
    try {
      TieredRecords records = new TieredRecords(database, folder, indexes);
      return new TieredStore(
          database, records, false, logBytes, tableBytes, () -> Long.MAX_VALUE, () -> false);
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  void startThreads() {
    buffer.startThread();
    merger.startThread(buffer::fail);
  }

  /** One step of the writer's thread: it sorts the buffer, and writes out a full one. */
  public void stepWriter() {
    buffer.step();
  }

  /** One step of the merger's thread: it does the compactions that are due. */
  public void stepMerger() {
    try {
      merger.compactDue();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  public byte @Nullable [] get(Column column, byte[] key) {
    KeyRange only = new KeyRange(column, key, Interval.after(key));
    if (column != Column.GRAPH) {
      return buffer.get(only, () -> database.get(column, key));
    }
    try (Cursor cursor = scan(only, true)) {
      return cursor.valid() ? cursor.value() : null;
    }
  }

  public Cursor scan(KeyRange range, boolean fillsCache) {
    return buffer.scan(
        range,
        reading -> {
          if (range.column() == Column.GRAPH) {
            records.requireTables(Interval.of(range));
            records.read(range, true, reading);
          }
          if (range.column() != Column.GRAPH || partlyOpen) {
            reading.sources.add(new CursorSource(database.scan(range, fillsCache)));
          }
        });
  }

  Cursor scanPosition(KeyRange range, boolean mayWait) {
    Invariants.check(
        range.column() == Column.GRAPH && Prefixes.isSingle(range), "a lane scans one position");
    return buffer.scan(range, reading -> records.read(range, mayWait, reading));
  }

  public void write(Batch batch) {
    buffer.write(batch);
  }

  void writeInBackground(Batch batch) {
    buffer.awaitAmpleRoom();
    buffer.write(batch);
  }

  private void takeOver(Memtable memtable) {
    merger.admitTier();
    SourceCursor graph = new SourceCursor();
    memtable.read(Interval.ALL.in(Column.GRAPH), graph);
    try {
      records.add(
          graph.clears.stream().map(MergedSource.Clear::keys).toList(),
          graph.merge(),
          changes -> {
            addChanges(memtable, Column.META, changes);
            addChanges(memtable, Column.CONTENT, changes);
          });
    } catch (IOException e) {
      throw new IOError(e);
    }
    merger.wake();
  }

  private static void addChanges(Memtable memtable, Column column, Database.Changes changes) {
    SourceCursor reading = new SourceCursor();
    memtable.read(Interval.ALL.in(column), reading);
    for (MergedSource.Clear clear : reading.clears) {
      changes.clear(clear.keys().in(column));
    }
    for (SortedSource change = reading.merge(); change.key != null; change.next()) {
      if (change.isDeletion()) {
        changes.delete(column, change.key);
      } else {
        changes.put(column, change.key, change.value());
      }
    }
  }

  /** Returns once the tables and the database have every earlier write. Slow. */
  void drain() {
    buffer.drain();
  }

  public void flush() {
    drain();
    try {
      records.flush();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  /** For a range of the graph's column. */
  public boolean reclaimRecords(KeyRange range) {
    drain();
    try {
      return merger.reclaim(Interval.of(range));
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  boolean isBehind() {
    return buffer.isBehind();
  }

  long stalledNanos() {
    return buffer.stalledNanos();
  }

  long bufferedBytes(KeyRange range) {
    return buffer.approximateBytes(range);
  }

  long compactionDebtBytes() {
    return merger.debtBytes();
  }

  /** Drops what was not flushed. */
  @Override
  public void close() {
    buffer.close();
    merger.close();
    records.close();
  }
}
