package org.branchgraph.storage;

import com.google.common.base.Throwables;
import java.io.File;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.ByteCache;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Parcels;
import org.branchgraph.core.store.Room;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * The {@link Store} of a real node: a {@link TieredStore} on a folder and on RocksDB, with their
 * upkeep.
 */
public final class RocksStore implements Store, AutoCloseable {
  private static final int COPY_BATCH_BYTES = 1 << 20;
  private static final long TABLE_BYTES = 64 << 20;
  private static final int OPEN_PACKS_MAX = 4096;

  private final Tuning tuning;
  private final RocksDB db;
  private final RocksDatabase database;
  private final TieredStore tree;
  private final Upkeep upkeep = new Upkeep(() -> room().isLow());
  private final DiskColumns columns;
  private final DiskActivity disk;
  private final HugePages offHeap;
  private final ByteCache cache;
  private final Compactor compactor;
  private final CompactionGuard guard;
  private final LongSupplier freeBytes;
  private final File dir;

  /** Whether some records may be in RocksDB still, or in tables that could not be opened. */
  private final boolean partlyOpen;

  private RocksStore(
      Tuning tuning,
      RocksDB db,
      RocksDatabase database,
      DiskColumns columns,
      HugePages offHeap,
      LongSupplier freeBytes,
      DiskActivity disk,
      boolean partlyOpen) {
    this.partlyOpen = partlyOpen;
    this.disk = disk;
    this.offHeap = offHeap;
    cache = new ByteCache(offHeap, tuning.rowBytes());
    this.tuning = tuning;
    this.db = db;
    this.database = database;
    this.columns = columns;
    this.freeBytes = freeBytes;
    dir = new File(db.getName());
    compactor = new Compactor(db, this::room, tuning.compactionReads(), this::compactionsGiveWay);
    guard = new CompactionGuard(db, () -> room(dir.getUsableSpace()), compactor::adjustPace);
    tree = new TieredStore(columns, partlyOpen, tuning.logBytes(), this::room, upkeep);
    tree.startThreads();
  }

  /**
   * Opens the store in a folder, or creates it there.
   *
   * @param memoryBytes for write buffers and caches together
   * @param cores how many the node may use
   * @param filesMax how many it may keep open
   */
  public static RocksStore open(Path dir, long memoryBytes, int cores, int filesMax) {
    return open(dir, memoryBytes, cores, filesMax, dir.toFile()::getUsableSpace);
  }

  static RocksStore open(
      Path dir, long memoryBytes, int cores, int filesMax, LongSupplier freeBytes) {
    return open(dir, memoryBytes, cores, filesMax, freeBytes, new DiskActivity(), TABLE_BYTES);
  }

  static RocksStore open(
      Path dir,
      long memoryBytes,
      int cores,
      int filesMax,
      LongSupplier freeBytes,
      DiskActivity disk,
      long tableBytes) {
    return open(dir, memoryBytes, cores, filesMax, freeBytes, disk, tableBytes, false);
  }

  /** As {@link #open}, but damage among the records only fails the reads that meet it. */
  public static RocksStore openToRepair(Path dir, long memoryBytes, int cores, int filesMax) {
    return open(
        dir,
        memoryBytes,
        cores,
        filesMax,
        dir.toFile()::getUsableSpace,
        new DiskActivity(),
        TABLE_BYTES,
        true);
  }

  private static RocksStore open(
      Path dir,
      long memoryBytes,
      int cores,
      int filesMax,
      LongSupplier freeBytes,
      DiskActivity disk,
      long tableBytes,
      boolean toRepair) {
    RocksDB.loadLibrary();
    Tuning tuning = new Tuning(memoryBytes, cores, dir.toFile().getTotalSpace(), tableBytes);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    List<Runnable> undo = new ArrayList<>(List.<Runnable>of(tuning::close));
    try {
      boolean isNew = !holdsData(dir);
      if (!isNew) {
        Manifest.requireWhole(dir);
      }
      RocksDB db = RocksDB.open(tuning.database(isNew), dir.toString(), tuning.columns(), handles);
      undo.add(db::close);
      // Unbounded, every blob file would stay open, and each flush of content leaves one. Bounded
      // from the start, RocksDB would check only a few of its tables when it opens.
      db.setDBOptions(MutableDBOptions.builder().setMaxOpenFiles(filesMax).build());
      ColumnFamilyHandle graph = handles.get(Tuning.COLUMNS.indexOf(Column.GRAPH));
      RocksDatabase database = new RocksDatabase(db, handles, tuning.logBytes());
      undo.add(database::close);
      HugePages offHeap = new HugePages(tuning.rowBytes() + tuning.indexBytes());
      undo.add(offHeap::close);
      IndexCache indexes = new IndexCache(offHeap, tuning.indexBytes());
      DiskColumns columns =
          new DiskColumns(
              database,
              new LocalTableFolder(dir),
              indexes,
              tuning.tableBytes(),
              Math.clamp(filesMax / 4, 1, OPEN_PACKS_MAX));
      undo.add(columns::close);
      boolean partlyOpen = false;
      try {
        columns.records.requireTables(Interval.ALL);
        columns.places.requireTables(Interval.ALL);
        new RecordMigration(db, graph, columns.records, tuning.tableBytes()).run();
      } catch (IOError e) {
        partlyOpen = toRepair && Damage.is(Throwables.getRootCause(e));
        if (!partlyOpen) {
          throw e;
        }
      }
      RocksStore store =
          new RocksStore(tuning, db, database, columns, offHeap, freeBytes, disk, partlyOpen);
      undo.clear();
      return store;
    } catch (IOException | RocksDBException e) {
      throw new IOError(e);
    } finally {
      undo.reversed().forEach(Runnable::run);
    }
  }

  /** The free space that the first opening of an earlier release's store needs. Changes nothing. */
  public static long bytesToUpgrade(Path dir) {
    RocksDB.loadLibrary();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (Tuning tuning = new Tuning(0, 1, dir.toFile().getTotalSpace(), TABLE_BYTES);
        RocksDB db =
            RocksDB.openReadOnly(
                tuning.database(false), dir.toString(), tuning.columns(), handles)) {
      return RecordMigration.bytesNeeded(
          db, handles.get(Tuning.COLUMNS.indexOf(Column.GRAPH)), tuning.tableBytes());
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  /** Whether the folder has any of the files that a store's data goes to. */
  public static boolean holdsData(Path dir) {
    String[] names =
        dir.toFile().list((unused, name) -> name.endsWith(".sst") || name.endsWith(".blob"));
    return names != null && names.length > 0;
  }

  @Override
  public byte @Nullable [] get(Column column, byte[] key) {
    return tree.get(column, key);
  }

  @Override
  public Cursor scan(KeyRange range) {
    return tree.scan(range, true);
  }

  @Override
  public Cursor scanOnce(KeyRange range) {
    return tree.scan(range, false);
  }

  @Override
  public boolean mayWaitForDisk() {
    return disk.isRecent();
  }

  @Override
  public Cursor scanWithoutWaiting(KeyRange range) {
    return tree.scanPosition(range, !disk.isRecent());
  }

  @Override
  public ByteCache cache() {
    return cache;
  }

  @Override
  public void write(Batch batch) {
    tree.write(batch);
  }

  @Override
  public void writeInBackground(Batch batch) {
    tree.writeInBackground(batch);
  }

  @Override
  public boolean isBehind() {
    return tree.isBehind();
  }

  /** A pace holds for RocksDB's own compactions too, which must not fall behind. */
  private boolean compactionsGiveWay() {
    return upkeep.givesWay()
        && Tuning.COLUMNS.stream()
            .map(this::family)
            .map(family -> db.getColumnFamilyMetaData(family).levels().getFirst())
            .allMatch(level -> level.files().size() < Tuning.LEVEL_ZERO_FILES_TO_SLOW / 2);
  }

  /** From now on, compactions take only the node's share for background work. */
  public void paceBy(Pacer pacer) {
    upkeep.paceBy(pacer);
  }

  /** For a job that begins on this thread, to be run often. */
  Runnable rests() {
    return upkeep.rests(() -> false);
  }

  /** How long writers have waited, in all, for a full write buffer to reach the disk. */
  public double stalledSeconds() {
    return tree.stalledNanos() / 1e9;
  }

  @Override
  public void flush() {
    tree.flush();
  }

  @Override
  public void usePacks() {
    tree.usePacks();
  }

  @Override
  public boolean usesPacks() {
    return columns.usesPacks();
  }

  /** The step is taken before the first file that a release before 0.6.0 would not know. */
  public void beforePacks(Runnable step) {
    columns.beforePacks(step);
  }

  @Override
  public void noteShardBound(long position) {
    tree.noteShardBound(position);
  }

  @Override
  public Parcels parcels() {
    return tree.parcels();
  }

  @Override
  public Room room() {
    return room(freeBytes.getAsLong());
  }

  private Room room(long free) {
    return new Room(dir.getTotalSpace(), free, tuning.files().getTotalSize() + columns.fileBytes());
  }

  @Override
  public long approximateBytes(KeyRange range) {
    return tree.bufferedBytes(range)
        + (range.column() == Column.CONTENT
            ? columns.approximateContentBytes(Interval.of(range))
            : 0)
        + (range.column() == Column.GRAPH
            ? columns.records.approximateBytes(Interval.of(range))
                + (partlyOpen ? approximateBytesInRocksDb(range) : 0)
            : approximateBytesInRocksDb(range));
  }

  @Override
  public long bytesToHold(List<Batch.Put> rows) {
    return Footprints.of(rows);
  }

  private long approximateBytesInRocksDb(KeyRange range) {
    ColumnFamilyHandle family = family(range.column());
    try (Slice from = new Slice(range.from());
        Slice to = new Slice(range.to())) {
      List<Range> ranges = List.of(new Range(from, to));
      long files = db.getApproximateSizes(family, ranges, SizeApproximationFlag.INCLUDE_FILES)[0];
      long buffered = db.getApproximateMemTableStats(family, ranges.getFirst()).size;
      return buffered + files + blobShare(family, files);
    }
  }

  /** Blob files are not ordered by key, so a range is given its share of the keys' files. */
  private long blobShare(ColumnFamilyHandle family, long rangeFileBytes) {
    double share = rangeFileBytes / Math.max(1.0, property(family, "live-sst-files-size"));
    return (long) (Math.min(1, share) * property(family, "live-blob-file-size"));
  }

  @Override
  public boolean reclaim(KeyRange range) {
    if (range.column() == Column.GRAPH) {
      return tree.reclaim(range);
    }
    tree.drain();
    boolean packsAreDone = range.column() != Column.CONTENT || tree.reclaim(range);
    try {
      return compactor.compact(family(range.column()), range)
          && (range.column() != Column.CONTENT || compactor.repack(family(Column.CONTENT)))
          && packsAreDone;
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  StoreFiles files() {
    return new StoreFiles(db, columns);
  }

  void ignoreReadsOfThisThread() {
    disk.ignoreThisThread();
  }

  /** Whether all files are there, and all tables match their checksums. Slow. */
  public boolean areTablesWhole() {
    return !partlyOpen
        && succeeds(files()::requireAll)
        && succeeds(() -> files().tables().forEach(files()::verifyTable));
  }

  /** Whether all of the range can be read, and matches its checksums. Slow. */
  public boolean isWhole(KeyRange range) {
    return succeeds(
        () -> {
          try (SourceCursor cursor = scanToVerify(range)) {
            while (cursor.valid()) {
              cursor.verifyAndMoveOn();
            }
          }
        });
  }

  SourceCursor scanToVerify(KeyRange range) {
    return tree.read(range, false);
  }

  private static boolean succeeds(Runnable reading) {
    try {
      reading.run();
      return true;
    } catch (IOError e) {
      return false;
    }
  }

  /** Slow. */
  public void copy(KeyRange range, Store target) {
    try (Cursor cursor = scanOnce(range)) {
      while (cursor.valid()) {
        Batch batch = new Batch();
        for (long bytes = 0; cursor.valid() && bytes < COPY_BATCH_BYTES; cursor.next()) {
          byte[] value = cursor.value();
          batch.put(range.column(), cursor.key(), value);
          bytes += cursor.key().length + value.length;
        }
        target.write(batch);
      }
    }
  }

  /** Makes a new folder with the store as it is now, of hard links, which take no room yet. */
  public void linkTo(Path folder) {
    tree.drain();
    try {
      columns.linkTo(folder, () -> database.linkTo(folder));
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  /** The size of the store's files. */
  public long diskBytes() {
    return sum("total-sst-files-size") + sum("total-blob-file-size") + columns.fileBytes();
  }

  /** How much compaction has yet to rewrite; if this keeps growing, the disk is too slow. */
  public long compactionDebtBytes() {
    return sum("estimate-pending-compaction-bytes") + tree.compactionDebtBytes();
  }

  private long sum(String property) {
    return Tuning.COLUMNS.stream()
        .map(this::family)
        .mapToLong(family -> property(family, property))
        .sum();
  }

  private long property(ColumnFamilyHandle family, String name) {
    try {
      return db.getLongProperty(family, "rocksdb." + name);
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  private ColumnFamilyHandle family(Column column) {
    return database.family(column);
  }

  /** Drops what was not flushed, as a crash does. Nothing may be using the store. */
  @Override
  public void close() {
    guard.close();
    tree.close();
    database.close();
    offHeap.close();
    db.close();
    tuning.close();
  }
}
