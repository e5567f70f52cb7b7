package org.branchgraph.storage;

import com.google.common.base.Throwables;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.storage.Tier.Piece;
import org.jspecify.annotations.Nullable;

/**
 * The graph's records, or the {@link Place}s of content, in {@link Tier}s. Their {@link TierLayout}
 * is one value in RocksDB, written in one batch with the other columns' changes. A table is durable
 * before a layout names it, and is deleted only after a layout without it is durable. Thread-safe.
 */
final class TieredRecords implements AutoCloseable {
  /** It sorts before the records that earlier formats kept in the same family. */
  static final byte[] LAYOUT_KEY = {};

  private static final int RECORDS_PER_PAUSE = 256;

  private final Database database;
  private final byte[] layoutKey;
  private final IndexCache indexes;

  /** It numbers the tiers too. */
  final FileSeries series;

  private final AtomicLong fileBytes = new AtomicLong();
  private final List<SortedTable> obsolete = new ArrayList<>();

  /** The keys of the tables that could not be opened. */
  private final Map<Interval, Throwable> lost = new LinkedHashMap<>();

  /** What has been erased since the merge under way took its layout. */
  private @Nullable List<Interval> erased;

  private volatile TierLayout layout;

  TieredRecords(Database database, byte[] layoutKey, FileSeries series, IndexCache indexes)
      throws IOException {
    this.database = database;
    this.layoutKey = layoutKey;
    this.indexes = indexes;
    this.series = series;
    byte[] stored = database.get(Column.GRAPH, layoutKey);
    layout = stored == null ? new TierLayout(List.of()) : TierLayout.decode(stored, this::open);
    for (SortedTable table : layout.tables) {
      series.keep(table.number);
      fileBytes.addAndGet(table.bytes);
    }
    layout.tiers.forEach(tier -> series.skip(tier.number()));
    if (lost.isEmpty()) {
      series.deleteUnnamed();
    }
  }

  private @Nullable SortedTable open(long number, Interval keys) throws IOException {
    try {
      return open(number);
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

  private SortedTable open(long number) throws IOException {
    return new SortedTable(number, series.folder, series.pathOf(number), indexes);
  }

  /** For {@link #add} or {@link #replace}. The caller holds the tables. */
  List<Piece> open(List<FileEntry> files) throws IOException {
    List<Piece> pieces = new ArrayList<>();
    for (FileEntry file : files) {
      pieces.add(new Piece(open(file.number()), file.keys(), file.bytes()));
      fileBytes.addAndGet(file.bytes());
    }
    return pieces;
  }

  /** For a table that is in no tier. */
  void inspect(FileEntry file, Consumer<SortedTable> inspector) throws IOException {
    SortedTable table = open(file.number());
    try {
      inspector.accept(table);
    } finally {
      table.release();
    }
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
    try (SortedRunWriter writer = new SortedRunWriter(series, Long.MAX_VALUE)) {
      int count = 0;
      long bytes = 0;
      for (byte[] key; (key = nextToKeep(source, older)) != null && bytes < bytesMax; ) {
        if (++count % RECORDS_PER_PAUSE == 0) {
          pause.run();
        }
        bytes = writer.add(key, source.isDeletion() ? null : source.value());
        source.next();
      }
      if (count == 0) {
        return null;
      }
      List<FileEntry> table = writer.finish();
      series.folder.sync();
      Piece piece = open(table).getFirst();
      writer.handOver();
      return piece;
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

  /** False only if no tier has the key. */
  boolean mayHave(byte[] key) {
    TierLayout seen = hold();
    try {
      return mayHave(seen.tiers, new Interval(key, Interval.after(key)));
    } finally {
      seen.release();
    }
  }

  /**
   * Erases the intervals, and lays the pieces over what is left, as the newest tier.
   *
   * @param write must write the changes that it is given to the database
   */
  synchronized void add(
      List<Interval> cleared, List<Piece> pieces, Consumer<Consumer<Database.Changes>> write) {
    if (pieces.isEmpty() && (cleared.isEmpty() || (layout.tiers.isEmpty() && erased == null))) {
      write.accept(_ -> {});
      return;
    }
    List<Tier> tiers = new ArrayList<>(layout.tiers);
    cleared.forEach(keys -> tiers.replaceAll(tier -> tier.without(keys)));
    if (erased != null) {
      erased.addAll(cleared);
    }
    if (!pieces.isEmpty()) {
      tiers.addFirst(new Tier(series.nextNumber(), pieces));
    }
    install(tiers, pieces, write);
  }

  /** As {@link #hold}, for the one merge at a time that goes on to {@link #replace}. */
  synchronized TierLayout holdForMerge() {
    erased = new ArrayList<>();
    return hold();
  }

  /** Puts the piece in place of these keys of the tiers from one number down to another. */
  synchronized void replace(
      long newest,
      long oldest,
      Interval keys,
      @Nullable Piece piece,
      Consumer<Database.Changes> batch) {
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
    install(
        tiers,
        piece == null ? List.of() : List.of(piece),
        own -> database.write(batch.andThen(own)));
  }

  private void install(
      List<Tier> tiers, List<Piece> added, Consumer<Consumer<Database.Changes>> write) {
    TierLayout former = layout;
    TierLayout next = new TierLayout(tiers);
    byte[] encoded = next.encode();
    write.accept(changes -> changes.put(Column.GRAPH, layoutKey, encoded));
    layout = next;
    Set<SortedTable> gone = new LinkedHashSet<>(former.tables);
    for (Piece piece : added) {
      gone.add(piece.table());
      piece.table().release();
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
  void flush() throws IOException {
    flush(database::flush);
  }

  void flush(DiskWork flushDatabase) throws IOException {
    List<SortedTable> gone;
    synchronized (this) {
      gone = List.copyOf(obsolete);
      obsolete.clear();
    }
    flushDatabase.run();
    for (SortedTable table : gone) {
      series.folder.delete(table.path);
      fileBytes.addAndGet(-table.bytes);
    }
  }

  /** Has the database link its files into a new folder, and adds the tables that they name. */
  synchronized void linkTo(Path target, DiskWork linkDatabase) throws IOException {
    linkDatabase.run();
    for (SortedTable table : layout.tables) {
      Files.createLink(target.resolve(table.path.getFileName()), table.path);
    }
  }

  @Override
  public void close() {
    layout.release();
  }
}
