package org.branchgraph.storage;

import com.google.common.base.Throwables;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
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

  private final Database database;
  private final TableFolder folder;
  private final IndexCache indexes;

  /** For both tables and tiers. */
  private final AtomicLong lastNumber = new AtomicLong();

  private final AtomicLong fileBytes = new AtomicLong();
  private final List<SortedTable> obsolete = new ArrayList<>();

  /** The keys of the tables that could not be opened. */
  private final Map<Interval, Throwable> lost = new LinkedHashMap<>();

  /** What has been erased since the merge under way took its layout. */
  private @Nullable List<Interval> erased;

  private volatile TierLayout layout;

  TieredRecords(Database database, TableFolder folder, IndexCache indexes) throws IOException {
    this.database = database;
    this.indexes = indexes;
    this.folder = folder;
    byte[] stored = database.get(Column.GRAPH, LAYOUT_KEY);
    layout = stored == null ? new TierLayout(List.of()) : TierLayout.decode(stored, this::open);
    Set<Path> named = new HashSet<>();
    for (SortedTable table : layout.tables) {
      named.add(table.path);
      fileBytes.addAndGet(table.bytes);
      lastNumber.accumulateAndGet(table.number, Math::max);
    }
    layout.tiers.forEach(tier -> lastNumber.accumulateAndGet(tier.number(), Math::max));
    for (Path file : folder.list()) {
      if (isTable(file) && lost.isEmpty() && !named.contains(file)) {
        folder.delete(file);
      }
    }
  }

  private @Nullable SortedTable open(long number, Interval keys) throws IOException {
    try {
      return new SortedTable(number, folder, pathOf(number), indexes);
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
    return folder.pathOf(FILE_PREFIX + number + ".sst");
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
    try (SortedTableWriter writer = new SortedTableWriter(folder.create(path))) {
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
      folder.sync();
      SortedTable table = new SortedTable(number, folder, path, indexes);
      fileBytes.addAndGet(table.bytes);
      return new Piece(table, new Interval(first, Interval.after(writer.lastKey())), table.bytes);
    } catch (IOException | RuntimeException | Error e) {
      folder.delete(path);
      throw e;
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
  void add(List<Interval> cleared, SortedSource changes, Consumer<Database.Changes> batch)
      throws IOException {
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
        database.write(batch);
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
      long newest,
      long oldest,
      Interval keys,
      @Nullable Piece piece,
      Consumer<Database.Changes> batch)
      throws IOException {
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

  private void install(List<Tier> tiers, @Nullable Piece added, Consumer<Database.Changes> batch)
      throws IOException {
    TierLayout former = layout;
    TierLayout next = new TierLayout(tiers);
    byte[] encoded = next.encode();
    database.write(batch.andThen(changes -> changes.put(Column.GRAPH, LAYOUT_KEY, encoded)));
    layout = next;
    Set<SortedTable> gone = new LinkedHashSet<>(former.tables);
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
  void flush() throws IOException {
    List<SortedTable> gone;
    synchronized (this) {
      gone = List.copyOf(obsolete);
      obsolete.clear();
    }
    database.flush();
    for (SortedTable table : gone) {
      folder.delete(table.path);
      fileBytes.addAndGet(-table.bytes);
    }
  }

  /** Has the database link its files into a new folder, and adds the tables that they name. */
  synchronized void linkTo(Path target, Runnable linkDatabase) throws IOException {
    linkDatabase.run();
    for (SortedTable table : layout.tables) {
      Files.createLink(target.resolve(table.path.getFileName()), table.path);
    }
    new LocalTableFolder(target).sync();
  }

  @Override
  public void close() {
    layout.release();
  }
}
