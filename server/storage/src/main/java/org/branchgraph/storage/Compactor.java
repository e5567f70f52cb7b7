package org.branchgraph.storage;

import java.io.File;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Room;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * The compactions that give space back. They run one at a time, which leaves RocksDB a slot for
 * those that writes depend on. Each writes before it frees, and may take half of the free space;
 * the methods return false if that is not enough.
 */
final class Compactor {

  /** More than compactions read. Far more would leave a credit that outlasts a change of pace. */
  static final long UNLIMITED_BYTES_PER_SECOND = 2L << 30;

  /** About a quarter of a core. */
  private static final long PACED_BYTES_PER_SECOND = 32 << 20;

  private static final double DEAD_SHARE_TO_START = 0.35;
  private static final double DEAD_SHARE_TO_STOP = 0.1;
  private static final int STEPS = 16;

  private final RocksDB db;
  private final Supplier<Room> room;
  private final RateLimiter reads;
  private volatile boolean rewriting;
  private final BooleanSupplier givesWay;

  Compactor(RocksDB db, Supplier<Room> room, RateLimiter reads, BooleanSupplier givesWay) {
    this.reads = reads;
    this.givesWay = givesWay;
    this.db = db;
    this.room = room;
  }

  /**
   * Sets the pace of the compaction under way. Any thread may call, and one must do so now and
   * then.
   */
  void adjustPace() {
    boolean paced = rewriting && givesWay.getAsBoolean();
    reads.setBytesPerSecond(paced ? PACED_BYTES_PER_SECOND : UNLIMITED_BYTES_PER_SECOND);
  }

  /** Rewrites the range's tables. It moves no blobs, but learns which are dead. */
  synchronized boolean compact(ColumnFamilyHandle family, KeyRange range) throws RocksDBException {
    // Each file of level 0 spans all keys, so even a small range rewrites all of them.
    long levelZero = db.getColumnFamilyMetaData(family).levels().getFirst().size();
    return levelZero <= room.get().freeBytes() / 2 && rewrite(family, range.from(), range.to());
  }

  /**
   * A blob file mixes the content of all shards, and goes only when the last of it is dead or has
   * moved. Once much is dead, this empties the oldest files, a few at a time.
   */
  synchronized boolean repack(ColumnFamilyHandle family) throws RocksDBException {
    if (deadShare(family) <= (room.get().isLow() ? DEAD_SHARE_TO_STOP : DEAD_SHARE_TO_START)) {
      return true;
    }
    long stepBytes = property(family, "live-blob-file-size") / STEPS;
    // Each step empties a file at least, and those that it makes come last.
    for (int left = blobFiles().size(); left > 0 && deadShare(family) > DEAD_SHARE_TO_STOP; ) {
      List<File> files = blobFiles();
      // A step rewrites all tables too, so it had better move as much.
      long tables = property(family, "live-sst-files-size");
      long allowed = room.get().freeBytes() / 2 - tables;
      long wanted = Math.min(Math.max(stepBytes, tables), allowed);
      int count = 0;
      long bytes = 0;
      while (count < Math.min(left, files.size())
          && (count == 0 || bytes + files.get(count).length() <= wanted)) {
        bytes += files.get(count++).length();
      }
      if (count == 0 || bytes > allowed) {
        return count == 0;
      }
      // RocksDB rounds the number of files down.
      moveOldestBlobs(family, Math.min(1, (count + 0.5) / files.size()));
      try {
        if (!rewrite(family, null, null)) {
          return false;
        }
      } finally {
        moveOldestBlobs(family, 0);
      }
      left -= count;
    }
    return true;
  }

  private double deadShare(ColumnFamilyHandle family) throws RocksDBException {
    return property(family, "live-blob-file-garbage-size")
        / Math.max(1.0, property(family, "live-blob-file-size"));
  }

  /** Oldest first. */
  private List<File> blobFiles() throws RocksDBException {
    return db.getLiveFiles(false).files.stream()
        .filter(name -> name.endsWith(".blob"))
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .map(name -> new File(db.getName(), name))
        .toList();
  }

  private void moveOldestBlobs(ColumnFamilyHandle family, double share) throws RocksDBException {
    db.setOptions(
        family,
        MutableColumnFamilyOptions.builder().setBlobGarbageCollectionAgeCutoff(share).build());
  }

  private boolean rewrite(ColumnFamilyHandle family, byte @Nullable [] from, byte @Nullable [] to)
      throws RocksDBException {
    try (CompactRangeOptions options =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      rewriting = true;
      adjustPace();
      db.compactRange(family, from, to, options);
      return true;
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        // The guard has aborted it.
        return false;
      }
      throw e;
    } finally {
      rewriting = false;
      adjustPace();
    }
  }

  private long property(ColumnFamilyHandle family, String name) throws RocksDBException {
    return db.getLongProperty(family, "rocksdb." + name);
  }
}
