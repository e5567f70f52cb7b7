package org.branchgraph.storage;

import java.io.IOError;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.ByteCache;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The {@link Store} of a real node. */
public final class RocksStore implements Store, AutoCloseable {
  private final Tuning tuning;
  private final RocksDB db;
  private final Map<Column, ColumnFamilyHandle> families = new EnumMap<>(Column.class);
  private final WriteBuffer buffer;
  private final PositionScans positionScans;
  private final PositionScans cachedScans;
  private final DiskActivity disk;
  private final java.lang.foreign.Arena offHeap = java.lang.foreign.Arena.ofShared();
  private final ByteCache cache;
  private final Compactor compactor;
  private final LongSupplier freeBytes;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  private RocksStore(
      Tuning tuning,
      RocksDB db,
      List<ColumnFamilyHandle> handles,
      LongSupplier freeBytes,
      DiskActivity disk) {
    this.disk = disk;
    cache = new ByteCache(offHeap, tuning.rowBytes());
    this.tuning = tuning;
    this.db = db;
    for (int i = 0; i < handles.size(); i++) {
      families.put(Tuning.COLUMNS.get(i), handles.get(i));
    }
    positionScans = new PositionScans(db, family(Column.GRAPH), ReadTier.READ_ALL_TIER);
    cachedScans = new PositionScans(db, family(Column.GRAPH), ReadTier.BLOCK_CACHE_TIER);
    this.freeBytes = freeBytes;
    compactor = new Compactor(db, freeBytes, this::renewScans);
    BatchEncoder encoder = new BatchEncoder(column -> family(column).getID());
    buffer = new WriteBuffer(encoder, tuning.arenaBytes(), this::writeEncoded);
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
    return open(dir, memoryBytes, cores, filesMax, freeBytes, new DiskActivity());
  }

  static RocksStore open(
      Path dir,
      long memoryBytes,
      int cores,
      int filesMax,
      LongSupplier freeBytes,
      DiskActivity disk) {
    RocksDB.loadLibrary();
    Tuning tuning = new Tuning(memoryBytes, cores);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      RocksDB db = RocksDB.open(tuning.database(), dir.toString(), tuning.columns(), handles);
      // Unbounded, every blob file would stay open, and each flush of content leaves one. Bounded
      // from the start, RocksDB would check only a few of its tables when it opens.
      db.setDBOptions(MutableDBOptions.builder().setMaxOpenFiles(filesMax).build());
      return new RocksStore(tuning, db, handles, freeBytes, disk);
    } catch (RocksDBException e) {
      tuning.close();
      throw new IOError(e);
    }
  }

  /** Whether the error says that stored bytes are wrong, as opposed to the disk being unusable. */
  public static boolean isCorruption(Throwable error) {
    return error instanceof RocksDBException e
        && e.getStatus() != null
        && e.getStatus().getCode() == Status.Code.Corruption;
  }

  @Override
  public byte @Nullable [] get(Column column, byte[] key) {
    KeyRange only = new KeyRange(column, key, Arrays.copyOf(key, key.length + 1));
    return buffer.get(only, () -> getStored(column, key));
  }

  private byte @Nullable [] getStored(Column column, byte[] key) {
    try {
      return db.get(family(column), key);
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  @Override
  public Cursor scan(KeyRange range) {
    return buffer.scan(range, () -> scanStored(range));
  }

  private Cursor scanStored(KeyRange range) {
    if (Tuning.liesInOnePosition(range)) {
      return positionScans.scan(range);
    }
    return scan(range, new ReadOptions());
  }

  @Override
  public boolean mayWaitForDisk() {
    return disk.isRecent();
  }

  @Override
  public Cursor scanWithoutWaiting(KeyRange range) {
    Invariants.check(Tuning.liesInOnePosition(range), "a lane scans one position");
    PositionScans scans = disk.isRecent() ? cachedScans : positionScans;
    return buffer.scan(range, () -> scans.scan(range));
  }

  @Override
  public ByteCache cache() {
    return cache;
  }

  private void renewScans() {
    positionScans.renew();
    cachedScans.renew();
  }

  @Override
  public Cursor scanOnce(KeyRange range) {
    return buffer.scan(range, () -> scanSettled(range));
  }

  @Override
  public Cursor scanSettled(KeyRange range) {
    return scan(range, new ReadOptions().setFillCache(false));
  }

  @Override
  public void settle() {
    buffer.drain();
  }

  private Cursor scan(KeyRange range, ReadOptions options) {
    // The bound keeps RocksDB from wading through deleted keys beyond the range.
    Slice bound = new Slice(range.to());
    options.setTotalOrderSeek(true).setIterateUpperBound(bound);
    RocksIterator iterator = db.newIterator(family(range.column()), options);
    return new RocksCursor(
        iterator,
        range,
        () -> {
          iterator.close();
          options.close();
          bound.close();
        });
  }

  @Override
  public void write(Batch batch) {
    buffer.write(batch);
  }

  private void writeEncoded(byte[] batch) {
    try (WriteBatch encoded = new WriteBatch(batch)) {
      db.write(unlogged, encoded);
      renewScans();
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  @Override
  public void flush() {
    buffer.drain();
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      db.flush(options, List.copyOf(families.values()));
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  @Override
  public long freeBytes() {
    return freeBytes.getAsLong();
  }

  @Override
  public long approximateBytes(KeyRange range) {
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
  public void reclaim(KeyRange range) {
    buffer.drain();
    try {
      compactor.compact(family(range.column()), range);
      if (range.column() == Column.CONTENT) {
        compactor.repack(family(Column.CONTENT));
      }
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  /** The size of the store's files. */
  public long diskBytes() {
    return sum("total-sst-files-size") + sum("total-blob-file-size");
  }

  /** How much compaction has yet to rewrite; if this keeps growing, the disk is too slow. */
  public long compactionDebtBytes() {
    return sum("estimate-pending-compaction-bytes");
  }

  private long sum(String property) {
    return families.values().stream().mapToLong(family -> property(family, property)).sum();
  }

  private long property(ColumnFamilyHandle family, String name) {
    try {
      return db.getLongProperty(family, "rocksdb." + name);
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  private ColumnFamilyHandle family(Column column) {
    return Objects.requireNonNull(families.get(column));
  }

  /** Drops what was not flushed, as a crash does. Nothing may be using the store. */
  @Override
  public void close() {
    buffer.close();
    positionScans.close();
    cachedScans.close();
    offHeap.close();
    db.close();
    unlogged.close();

    tuning.close();
  }
}
