package org.branchgraph.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOError;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Room;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBufferManager;

/** The store's sizes, RocksDB's options, and the native objects behind them. */
final class Tuning implements AutoCloseable {
  static final int BLOB_BYTES_MIN = 512;
  static final int LEVEL_ZERO_FILES_TO_SLOW = 40;
  static final CompressionType COMPRESSION = CompressionType.LZ4_COMPRESSION;

  /**
   * In the order of their families. RocksDB demands a default family, which serves as META. That of
   * GRAPH has only the {@link TierLayout}.
   */
  static final List<Column> COLUMNS = List.of(Column.META, Column.GRAPH, Column.CONTENT);

  private static final long MIB = 1 << 20;
  private static final int BUFFERS_PER_COLUMN = 4;
  private static final int CACHE_SHARD_BITS = 4;
  private static final int PARTITION_BYTES = 16 << 10;
  private static final long REFILL_MICROS = 10_000;

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final int cores;
  private final long diskBytes;
  private final long bufferBytes;
  private final long rowBytes;
  private final long indexBytes;
  private final long tableBytes;
  private final Cache cache;
  private final SstFileManager files;
  private final WriteBufferManager buffers;
  private final RateLimiter compactionReads =
      own(
          new RateLimiter(
              Compactor.UNLIMITED_BYTES_PER_SECOND,
              REFILL_MICROS,
              RateLimiter.DEFAULT_FAIRNESS,
              RateLimiterMode.READS_ONLY));

  /**
   * @param diskBytes a small disk gets small files, so that a compaction fits in its reserve
   */
  Tuning(long memoryBytes, int cores, long diskBytes, long tableBytesMax) {
    this.diskBytes = diskBytes;
    tableBytes = fitted(tableBytesMax, 256);
    this.cores = cores;
    // The columns flush together, so usually two buffers each exist, and not all of them full.
    bufferBytes = fitted(Math.clamp(memoryBytes / 12, 2 * MIB, 128 * MIB), 128);
    rowBytes = memoryBytes / 2;
    indexBytes = Math.max(MIB, memoryBytes / 16);
    // The write buffers are charged to the block cache, which has whatever they leave.
    long cacheBytes = Math.max(16 * MIB, memoryBytes - rowBytes - indexBytes - 2L * logBytes());
    cache = own(new LRUCache(cacheBytes, CACHE_SHARD_BITS, false, 0.5));
    buffers = own(new WriteBufferManager(4 * bufferBytes, cache));
    try {
      files = own(new SstFileManager(Env.getDefault()));
    } catch (RocksDBException e) {
      throw new IOError(e);
    }
  }

  /** It knows the size of all files without taking the database's lock. */
  SstFileManager files() {
    return files;
  }

  /** It paces compactions, and neither flushes nor the store's readers. */
  RateLimiter compactionReads() {
    return compactionReads;
  }

  private long fitted(long bytes, int timesOnDisk) {
    return Math.min(bytes, Math.max(2 * MIB, diskBytes / timesOnDisk));
  }

  /** The size of each of the {@link WriteBuffer}'s two logs. */
  int logBytes() {
    return (int) bufferBytes / 2;
  }

  /** The size at which a merge ends a {@link SortedTable}. */
  long tableBytes() {
    return tableBytes;
  }

  /** The size of the store's {@link org.branchgraph.core.store.ByteCache}. */
  long rowBytes() {
    return rowBytes;
  }

  /** The size of the {@link IndexCache}. */
  long indexBytes() {
    return indexBytes;
  }

  DBOptions database(boolean isNew) {
    return own(new DBOptions())
        .setSstFileManager(files)
        .setRateLimiter(compactionReads)
        .setCreateIfMissing(isNew)
        .setCreateMissingColumnFamilies(true)
        .setAtomicFlush(true)
        .setWriteBufferManager(buffers)
        // There is one writer, and only its kind of insert profits from sorted keys.
        .setAllowConcurrentMemtableWrite(false)
        .setAvoidFlushDuringShutdown(true)
        .setAvoidUnnecessaryBlockingIO(true)
        // At least one for flushes, one for the Compactor, and one for the compactions that are
        // due.
        .setMaxBackgroundJobs(Math.clamp(cores, 3, 8))
        .setMaxFileOpeningThreads(Math.clamp(cores, 1, 8))

        // Steady writeback keeps a large flush from holding up the log's fsync.
        .setBytesPerSync(MIB)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setMaxLogFileSize(16 * MIB)
        .setKeepLogFileNum(3);
  }

  List<ColumnFamilyDescriptor> columns() {
    return COLUMNS.stream().map(this::describe).toList();
  }

  private ColumnFamilyDescriptor describe(Column column) {
    return switch (column) {
      case META -> family("default", common(table()));
      case GRAPH -> family("graph", common(table()));
      case CONTENT ->
          family(
              "content",
              common(table())
                  .setEnableBlobFiles(true)
                  .setMinBlobSize(BLOB_BYTES_MIN)
                  .setBlobFileSize(fitted(64 * MIB, 128))
                  .setBlobCompressionType(COMPRESSION)
                  .setEnableBlobGarbageCollection(true)
                  // Ordinary compactions would copy old content again and again, dead or not.
                  .setBlobGarbageCollectionAgeCutoff(0));
    };
  }

  private static ColumnFamilyDescriptor family(String name, ColumnFamilyOptions options) {
    return new ColumnFamilyDescriptor(name.getBytes(UTF_8), options);
  }

  private ColumnFamilyOptions common(BlockBasedTableConfig table) {
    return own(new ColumnFamilyOptions())
        .setTableFormatConfig(table)
        .setWriteBufferSize(bufferBytes)
        .setMaxWriteBufferNumber(BUFFERS_PER_COLUMN)
        .setMaxBytesForLevelBase(fitted(Math.max(64 * MIB, 4 * bufferBytes), 32))
        .setTargetFileSizeBase(fitted(64 * MIB, 256))
        .setMaxCompactionBytes(fitted(Room.COMPACTION_BYTES_MAX, 16))
        .setCompressionType(COMPRESSION)
        // Every flush spans all keys, so each compaction rewrites the whole next level.
        .setLevel0FileNumCompactionTrigger(8)
        // A stalled write blocks a whole lane, which is worse than slower reads.
        .setLevel0SlowdownWritesTrigger(LEVEL_ZERO_FILES_TO_SLOW)
        .setLevel0StopWritesTrigger(80);
  }

  private BlockBasedTableConfig table() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setFilterPolicy(own(new BloomFilter(10)))
        // Whole, a file's filter and index take megabytes, and are read again for one look-up
        // as soon as they no longer all fit in the cache.
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setMetadataBlockSize(PARTITION_BYTES)
        .setPinTopLevelIndexAndFilter(true)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private <T extends AbstractNativeReference> T own(T object) {
    owned.add(object);
    return object;
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }
}
