package org.branchgraph.storage;

import java.io.File;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The compactions that give space back. They run one at a time, which leaves RocksDB a slot for
 * those that writes depend on. Each writes before it frees, and may take half of the free space.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  private static final double DEAD_SHARE_TO_START = 0.35;
  private static final double DEAD_SHARE_TO_STOP = 0.1;
  private static final int STEPS = 16;

  /** RocksDB cuts a longer compaction into pieces of this size. */
  private static final long PIECE_BYTES = 1600L << 20;

  private final RocksDB db;
  private final LongSupplier freeBytes;
  private final Runnable compacted;

  /**
   * @param compacted lets go of the files that idle iterators hold
   */
  Compactor(RocksDB db, LongSupplier freeBytes, Runnable compacted) {
    this.db = db;
    this.freeBytes = freeBytes;
    this.compacted = compacted;
  }

  /** Rewrites the range's tables. It moves no blobs, but learns which are dead. */
  synchronized void compact(ColumnFamilyHandle family, KeyRange range) throws RocksDBException {
    try (Slice from = new Slice(range.from());
        Slice to = new Slice(range.to())) {
      List<Range> ranges = List.of(new Range(from, to));
      long bytes = db.getApproximateSizes(family, ranges, SizeApproximationFlag.INCLUDE_FILES)[0];
      if (hasRoomFor(Math.min(bytes, PIECE_BYTES))) {
        rewrite(family, range.from(), range.to());
      }
    }
  }

  /**
   * A blob file mixes the content of all shards, and goes only when the last of it is dead or has
   * moved. Once much is dead, this empties the oldest files, a few at a time.
   */
  synchronized void repack(ColumnFamilyHandle family) throws RocksDBException {
    if (deadShare(family) <= DEAD_SHARE_TO_START) {
      return;
    }
    long stepBytes = property(family, "live-blob-file-size") / STEPS;
    // Each step empties a file at least, and those that it makes come last.
    for (int left = blobFiles().size(); left > 0 && deadShare(family) > DEAD_SHARE_TO_STOP; ) {
      List<File> files = blobFiles();
      // A step rewrites all tables too, so it had better move as much.
      long tables = property(family, "live-sst-files-size");
      long wanted = Math.min(Math.max(stepBytes, tables), room() - tables);
      int count = 0;
      long bytes = 0;
      while (count < Math.min(left, files.size())
          && (count == 0 || bytes + files.get(count).length() <= wanted)) {
        bytes += files.get(count++).length();
      }
      if (count == 0 || !hasRoomFor(tables + bytes)) {
        return;
      }
      // RocksDB rounds the number of files down.
      moveOldestBlobs(family, Math.min(1, (count + 0.5) / files.size()));
      try {
        rewrite(family, null, null);
      } finally {
        moveOldestBlobs(family, 0);
      }
      left -= count;
    }
  }

  private long room() {
    return freeBytes.getAsLong() / 2;
  }

  private boolean hasRoomFor(long bytes) {
    boolean enough = bytes <= room();
    if (!enough) {
      LOG.warn("Deleted data stays on the disk: removing it needs {} MiB free", 2 * bytes >> 20);
    }
    return enough;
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

  private void rewrite(ColumnFamilyHandle family, byte @Nullable [] from, byte @Nullable [] to)
      throws RocksDBException {
    try (CompactRangeOptions options =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      db.compactRange(family, from, to, options);
      compacted.run();
    }
  }

  private long property(ColumnFamilyHandle family, String name) throws RocksDBException {
    return db.getLongProperty(family, "rocksdb." + name);
  }
}
