package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Parcels;
import org.branchgraph.core.store.Room;
import org.jspecify.annotations.Nullable;

/**
 * The log-structured merge tree within a {@link RocksStore}. Writes gather in a {@link
 * WriteBuffer}. From there they go to the {@link DiskColumns}, whose tables two {@link TierMerger}s
 * compact, and whose packs the {@link Repacker} does.
 *
 * <p>It reaches the disk only through that database and a {@link TableFolder}. On a node, three
 * threads do its background work. The simulation starts none, and takes their steps itself. The
 * other methods are as in {@link org.branchgraph.core.store.Store}.
 */
public final class TieredStore implements AutoCloseable {
  private final Database database;
  private final TieredRecords records;
  private final WriteBuffer buffer;
  private final DiskColumns columns;
  private final TierMerger merger;
  private final TierMerger placeMerger;
  private final Repacker repacker;
  private final Parcels parcels;

  /** Whether some records may be in the database still, or in tables that could not be opened. */
  private final boolean partlyOpen;

  TieredStore(
      DiskColumns columns, boolean partlyOpen, int logBytes, Supplier<Room> room, Upkeep upkeep) {
    this.columns = columns;
    this.partlyOpen = partlyOpen;
    database = columns.database;
    records = columns.records;
    buffer = new WriteBuffer(logBytes, this::takeOver);
    LongSupplier freeBytes = () -> room.get().freeBytes();
    merger = new TierMerger(records, columns.tableBytes, freeBytes, upkeep);
    placeMerger = new TierMerger(columns.places, columns.tableBytes, freeBytes, upkeep);
    repacker = new Repacker(columns, room, upkeep, placeMerger::wake);
    parcels = new StoredParcels(columns, this::drain, this::wakeMergers);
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
      DiskColumns columns = new DiskColumns(database, folder, indexes, tableBytes, 4);
      return new TieredStore(columns, false, logBytes, () -> Room.ENDLESS, new Upkeep(() -> false));
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  void startThreads() {
    columns.useThreads();
    buffer.startThread();
    merger.startThread(() -> {}, buffer::fail);
    placeMerger.startThread(columns.packs::deleteUnread, buffer::fail);
    columns.packs.onUnread(placeMerger::wake);
  }

  /** One step of the writer's thread: it sorts the buffer, and writes out a full one. */
  public void stepWriter() {
    buffer.step();
  }

  /** One step of the mergers' threads: they do the compactions that are due. */
  public void stepMerger() {
    DiskWork.unchecked(merger::compactDue);
    DiskWork.unchecked(placeMerger::compactDue);
  }

  public void usePacks() {
    columns.usePacks();
  }

  public void noteShardBound(long position) {
    columns.packs.noteShardBound(position);
  }

  public Parcels parcels() {
    return parcels;
  }

  public byte @Nullable [] get(Column column, byte[] key) {
    KeyRange only = new KeyRange(column, key, Interval.after(key));
    if (column == Column.META) {
      return buffer.get(only, () -> database.get(column, key));
    } else if (column == Column.CONTENT) {
      return buffer.get(only, () -> columns.content(only));
    }
    try (Cursor cursor = scan(only, true)) {
      return cursor.valid() ? cursor.value() : null;
    }
  }

  public Cursor scan(KeyRange range, boolean fillsCache) {
    return read(range, fillsCache);
  }

  SourceCursor read(KeyRange range, boolean fillsCache) {
    return buffer.scan(
        range,
        reading -> {
          if (range.column() == Column.GRAPH) {
            records.requireTables(Interval.of(range));
            records.read(range, true, reading);
          }
          if (range.column() == Column.CONTENT) {
            columns.readContent(range, fillsCache, reading);
          } else if (range.column() == Column.META || partlyOpen) {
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
    placeMerger.admitTier();
    DiskWork.unchecked(() -> columns.add(memtable));
    wakeMergers();
  }

  private void wakeMergers() {
    merger.wake();
    placeMerger.wake();
  }

  /** Returns once the tables and the database have every earlier write. Slow. */
  void drain() {
    buffer.drain();
  }

  public void flush() {
    drain();
    DiskWork.unchecked(columns::flush);
  }

  /** For a range of records or of content. It leaves what the database has to the caller. */
  public boolean reclaim(KeyRange range) {
    drain();
    try {
      if (range.column() == Column.GRAPH) {
        return merger.reclaim(Interval.of(range));
      }
      columns.lookForOldContent();
      // Packs first, since those that are wholly dead need no room to go.
      return !columns.usesPacks() || (repacker.run() && placeMerger.reclaim(Interval.of(range)));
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
    return merger.debtBytes() + placeMerger.debtBytes();
  }

  /** Drops what was not flushed. */
  @Override
  public void close() {
    buffer.close();
    merger.close();
    placeMerger.close();
    columns.close();
  }
}
