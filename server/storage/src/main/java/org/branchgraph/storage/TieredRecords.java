package org.branchgraph.storage;

import com.google.common.base.Throwables;
import java.io.IOError;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.storage.Tier.Piece;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The graph's records that have left the write buffer, in {@link Tier}s. Their {@link TierLayout}
 * is one value in RocksDB, written in one batch with the other columns' changes, so a crash takes
 * all columns back to the same moment. A table is durable before a layout names it, and is deleted
 * only after a layout without it is durable. Thread-safe.
 */
final class TieredRecords implements AutoCloseable {
  /** It sorts before the records that earlier formats kept in the same family. */
  static final byte[] LAYOUT_KEY = {};

  /** RocksDB leaves files with such names alone. */
  private static final String FILE_PREFIX = "records-";

  private static final int RECORDS_PER_PAUSE = 256;

  private final RocksDB db;
  private final List<ColumnFamilyHandle> families;
  private final ColumnFamilyHandle family;
  private final Path dir;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  /** Flushes take turns, or each could keep the others waiting for its buffers. */
  private final Object flushing = new Object();

  /** For both tables and tiers. */
  private final AtomicLong lastNumber = new AtomicLong();

  private final AtomicLong fileBytes = new AtomicLong();
  private final List<SortedTable> obsolete = new ArrayList<>();

  /** The keys of the tables that could not be opened. */
  private final Map<Interval, Throwable> lost = new LinkedHashMap<>();

  /** What has been erased since the merge under way took its layout. */
  private @Nullable List<Interval> erased;

  private volatile TierLayout layout;

  /**
   * @param family the one of the families that holds the layout
   */
  TieredRecords(RocksDB db, List<ColumnFamilyHandle> families, ColumnFamilyHandle family)
      throws IOException, RocksDBException {
    this.db = db;
    this.families = families;
    this.family = family;
    dir = Path.of(db.getName());
    byte[] stored = db.get(family, LAYOUT_KEY);
    layout = stored == null ? new TierLayout(List.of()) : TierLayout.decode(stored, this::open);
    Set<Path> named = new HashSet<>();
    for (SortedTable table : layout.tables) {
      named.add(table.path);
      fileBytes.addAndGet(table.bytes);
      lastNumber.accumulateAndGet(table.number, Math::max);
    }
    layout.tiers.forEach(tier -> lastNumber.accumulateAndGet(tier.number(), Math::max));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(dir, TieredRecords::isTable)) {
      for (Path file : files) {
        if (lost.isEmpty() && !named.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  private @Nullable SortedTable open(long number, Interval keys) throws IOException {
    try {
      return new SortedTable(number, pathOf(number));
    } catch (DamagedTableException | IOError damage) {
      lost.put(keys, Throwables.getRootCause(damage));
      return null;
    }
  }

  /** Throws if any of the keys were in a table that could not be opened. */
  void requireTables(Interval keys) {
    lost.forEach(
        (gone, damage) -> {
          if (gone.overlaps(keys)) {
            throw new IOError(damage);
          }
        });
  }

  private Path pathOf(long number) {
    return dir.resolve(FILE_PREFIX + number + ".sst");
  }

  static boolean isTable(Path file) {
    return file.getFileName().toString().startsWith(FILE_PREFIX);
  }

  /** Reads the table against its checksums, unless a merge has replaced it. Slow. */
  void verify(Path file) {
    TierLayout seen = hold();
    try {
      seen.tables.stream().filter(table -> table.path.equals(file)).forEach(SortedTable::verify);
    } catch (IOError e) {
      if (layout.tables.stream().anyMatch(table -> table.path.equals(file))) {
        throw e;
      }
    } finally {
      seen.release();
    }
  }

  /** The present one, which the caller must release. */
  TierLayout hold() {
    for (TierLayout seen = layout; ; ) {
      if (seen.tryHold()) {
        return seen;
      }
      Invariants.check(!seen.equals(layout), "a store is read while it is open");
      seen = layout;
    }
  }

  void read(KeyRange range, boolean mayWait, SourceCursor reading) {
    TierLayout seen = hold();
    reading.held.add(seen);
    Interval keys = Interval.of(range);
    boolean isSingle = Prefixes.isSingle(range);
    for (Tier tier : seen.tiers) {
      if (!isSingle || tier.mayHave(keys, mayWait)) {
        reading.sources.add(tier.read(keys, mayWait));
      }
    }
  }

  long approximateBytes(Interval keys) {
    TierLayout seen = hold();
    try {
      return seen.tiers.stream().mapToLong(tier -> tier.approximateBytes(keys)).sum();
    } finally {
      seen.release();
    }
  }

  /** Obsolete tables included. */
  long fileBytes() {
    return fileBytes.get();
  }

  /** To look at. Only a layout that is held can be read. */
  List<Tier> tiers() {
    return layout.tiers;
  }

  /**
   * Moves the source on by up to a table's worth, which is returned unless it would be empty. The
   * caller holds the table.
   *
   * @param older a deletion is kept only if one of these may have its key
   */
  @Nullable Piece write(SortedSource source, List<Tier> older, long bytesMax) throws IOException {
    return write(source, older, bytesMax, () -> {});
  }

  /**
   * @param pause is run every few records
   */
  @Nullable Piece write(SortedSource source, List<Tier> older, long bytesMax, Runnable pause)
      throws IOException {
    byte[] first = nextToKeep(source, older);
    if (first == null) {
      return null;
    }
    long number = lastNumber.incrementAndGet();
    Path path = pathOf(number);
    try (SortedTableWriter writer = new SortedTableWriter(path)) {
      int count = 0;
      for (byte[] key = first; key != null && writer.bytes() < bytesMax; ) {
        if (++count % RECORDS_PER_PAUSE == 0) {
          pause.run();
        }
        writer.add(key, source.isDeletion() ? null : source.value());
        source.next();
        key = nextToKeep(source, older);
      }
      writer.finish();
      syncFolder(dir);
      SortedTable table = new SortedTable(number, path);
      fileBytes.addAndGet(table.bytes);
      return new Piece(table, new Interval(first, Interval.after(writer.lastKey())), table.bytes);
    } catch (IOException | RuntimeException | Error e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  private static byte @Nullable [] nextToKeep(SortedSource source, List<Tier> older) {
    for (byte[] key = source.key; key != null; key = source.key) {
      if (!source.isDeletion() || mayHave(older, new Interval(key, Interval.after(key)))) {
        return key;
      }
      source.next();
    }
    return null;
  }

  private static boolean mayHave(List<Tier> tiers, Interval key) {
    for (int i = tiers.size() - 1; i >= 0; i--) {
      if (tiers.get(i).mayHave(key, true)) {
        return true;
      }
    }
    return false;
  }

  /** Erases the intervals, lays the changes over what is left, and writes the batch with that. */
  void add(List<Interval> cleared, SortedSource changes, WriteBatch batch)
      throws IOException, RocksDBException {
    TierLayout seen = hold();
    Piece piece;
    try {
      piece = write(changes, seen.tiers, Long.MAX_VALUE);
    } finally {
      seen.release();
    }
    synchronized (this) {
      List<Tier> tiers = new ArrayList<>(layout.tiers);
      cleared.forEach(keys -> tiers.replaceAll(tier -> tier.without(keys)));
      if (erased != null) {
        erased.addAll(cleared);
      }
      if (piece != null) {
        tiers.addFirst(new Tier(piece.table().number, List.of(piece)));
      }
      if (piece == null && cleared.isEmpty()) {
        db.write(unlogged, batch);
      } else {
        install(tiers, piece, batch);
      }
    }
  }

  /** As {@link #hold}, for the one merge at a time that goes on to {@link #replace}. */
  synchronized TierLayout holdForMerge() {
    erased = new ArrayList<>();
    return hold();
  }

  /** Puts the piece in place of these keys of the tiers from one number down to another. */
  synchronized void replace(
      long newest, long oldest, Interval keys, @Nullable Piece piece, WriteBatch batch)
      throws IOException, RocksDBException {
    List<Tier> tiers = new ArrayList<>();
    Tier target = new Tier(oldest, List.of());
    for (Tier tier : layout.tiers) {
      if (tier.number() == oldest) {
        target = tier.without(keys);
      } else {
        tiers.add(tier.number() > oldest && tier.number() <= newest ? tier.without(keys) : tier);
      }
    }
    target = piece == null ? target : target.with(piece);
    for (Interval gone : erased == null ? List.<Interval>of() : erased) {
      target = target.without(gone.within(keys));
    }
    erased = null;
    tiers.add(target);
    tiers.sort(Comparator.comparingLong(Tier::number).reversed());
    install(tiers, piece, batch);
  }

  private void install(List<Tier> tiers, @Nullable Piece added, WriteBatch batch)
      throws IOException, RocksDBException {
    TierLayout former = layout;
    TierLayout next = new TierLayout(tiers);
    batch.put(family, LAYOUT_KEY, next.encode());
    db.write(unlogged, batch);
    layout = next;
    Set<SortedTable> gone = new HashSet<>(former.tables);
    if (added != null) {
      gone.add(added.table());
      added.table().release();
    }
    gone.removeAll(next.tables);
    obsolete.addAll(gone);
    former.release();
  }

  /** What the next flush will free. */
  synchronized long obsoleteBytes() {
    return obsolete.stream().mapToLong(table -> table.bytes).sum();
  }

  /** Makes all that RocksDB has been given durable, and deletes the tables that it leaves out. */
  void flush() throws IOException, RocksDBException {
    List<SortedTable> gone;
    synchronized (this) {
      gone = List.copyOf(obsolete);
      obsolete.clear();
    }
    flushFamilies();
    Manifest.noteFlush(db);
    for (SortedTable table : gone) {
      Files.deleteIfExists(table.path);
      fileBytes.addAndGet(-table.bytes);
    }
  }

  /** RocksDB's wait for an atomic flush can end with an earlier one that was under way. */
  private void flushFamilies() throws RocksDBException {
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      synchronized (flushing) {
        do {
          db.flush(options, families);
        } while (hasFullBuffers());
      }
    }
  }

  private boolean hasFullBuffers() throws RocksDBException {
    for (ColumnFamilyHandle each : families) {
      if (db.getLongProperty(each, "rocksdb.num-immutable-mem-table") > 0) {
        return true;
      }
    }
    return false;
  }

  /** Makes a folder of hard links to RocksDB's files, and to the tables that they name. */
  synchronized void linkTo(Path folder) throws IOException, RocksDBException {
    flushFamilies();
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(folder.toString());
    }
    for (SortedTable table : layout.tables) {
      Files.createLink(folder.resolve(table.path.getFileName()), table.path);
    }
    syncFolder(folder);
  }

  @Override
  public void close() {
    layout.release();
    unlogged.close();
  }
}
