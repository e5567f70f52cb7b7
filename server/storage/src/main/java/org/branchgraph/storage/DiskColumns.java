package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.storage.Tier.Piece;
import org.jspecify.annotations.Nullable;

/**
 * All that has left the write buffer: the tables of records, the {@link Packs} with the tables of
 * their {@link Place}s, and the {@link Database}. Files join it in one write of the database, so a
 * crash takes all columns back to the same moment. Thread-safe: whoever adds files, or must see
 * none added meanwhile, synchronizes on it.
 *
 * <p>Content from before {@link #usePacks} stays in the database, under the places, until it is
 * erased.
 */
final class DiskColumns implements AutoCloseable {
  final Database database;
  final TieredRecords records;
  final TieredRecords places;
  final Packs packs;

  final long tableBytes;
  private volatile boolean usesPacks;
  private volatile Runnable beforePacks = () -> {};
  private volatile boolean mayHaveOldContent = true;
  private volatile boolean usesThreads;
  private boolean hasBegunPacks;

  DiskColumns(
      Database database, TableFolder folder, IndexCache indexes, long tableBytes, int openPacksMax)
      throws IOException {
    this.database = database;
    this.tableBytes = tableBytes;
    FileSeries recordFiles = new FileSeries(folder, "records-", ".sst");
    FileSeries placeFiles = new FileSeries(folder, "places-", ".sst");
    FileSeries packFiles = new FileSeries(folder, "content-", ".pack");
    for (NewFiles parcel : StoredParcels.listedIn(database)) {
      parcel.records().forEach(file -> recordFiles.keep(file.number()));
      parcel.places().forEach(file -> placeFiles.keep(file.number()));
      parcel.packs().forEach(file -> packFiles.keep(file.number()));
    }
    // Or new content would go under the old.
    usesPacks = database.get(Column.GRAPH, OwnRows.PLACES.key()) != null;
    packs = new Packs(database, packFiles, tableBytes, openPacksMax);
    packFiles.deleteUnnamed();
    records = new TieredRecords(database, TieredRecords.LAYOUT_KEY, recordFiles, indexes);
    try {
      places = new TieredRecords(database, OwnRows.PLACES.key(), placeFiles, indexes);
    } catch (IOException | RuntimeException | Error e) {
      records.close();
      throw e;
    }
    lookForOldContent();
  }

  boolean usesPacks() {
    return usesPacks;
  }

  void usePacks() {
    usesPacks = true;
  }

  /** Records and content are then written side by side, since all writes wait for both. */
  void useThreads() {
    usesThreads = true;
  }

  /** The step is taken before the first file that an earlier release would not know is written. */
  void beforePacks(Runnable step) {
    beforePacks = step;
  }

  synchronized void beginPacks() {
    if (!hasBegunPacks) {
      beforePacks.run();
      usesPacks = true;
      hasBegunPacks = true;
      lookForOldContent();
    }
  }

  /** Once the database has no content, reads and deletions no longer go to it. */
  synchronized void lookForOldContent() {
    if (usesPacks && mayHaveOldContent) {
      try (Cursor first = database.scan(Interval.ALL.in(Column.CONTENT), false)) {
        mayHaveOldContent = first.valid();
      } catch (IOError damage) {
        // It is for those who need that content to meet it.
      }
    }
  }

  /** Adds the sources of a range of content, newest first. */
  void readContent(KeyRange range, boolean fillsCache, SourceCursor reading) {
    readPacks(range, reading);
    if (mayHaveOldContent) {
      reading.sources.add(new CursorSource(database.scan(range, fillsCache)));
    }
  }

  /** The content under the one key of the range. */
  byte @Nullable [] content(KeyRange only) {
    try (SourceCursor reading = new SourceCursor()) {
      readPacks(only, reading);
      reading.start();
      if (reading.valid()) {
        return reading.value();
      }
    }
    return mayHaveOldContent ? database.get(Column.CONTENT, only.from()) : null;
  }

  private void readPacks(KeyRange range, SourceCursor reading) {
    readPlaces(range, reading);
    reading.sources.replaceAll(source -> new ContentSource(source, packs.reader));
  }

  /** Into an empty cursor, which keeps the packs too. */
  void readPlaces(KeyRange range, SourceCursor reading) {
    places.requireTables(Interval.of(range));
    reading.held.add(packs.hold());
    places.read(range, true, reading);
  }

  /** Takes over all changes of the memtable. */
  synchronized void add(Memtable memtable) throws IOException {
    boolean packing = usesPacks;
    if (packing) {
      beginPacks();
    }
    List<KeyRange> cleared = new ArrayList<>();
    List<KeyRange> clearedContent = new ArrayList<>();
    List<Interval> deleted = new ArrayList<>();
    NewFiles files;
    try (NewFiles.Writer writer = new NewFiles.Writer(this, Long.MAX_VALUE)) {
      DiskWork ofRecords = () -> tabulate(changesOf(memtable, Column.GRAPH, cleared::add), writer);
      DiskWork ofContent =
          () ->
              pack(changesOf(memtable, Column.CONTENT, clearedContent::add), writer, deleted::add);
      if (packing && usesThreads) {
        DiskWork.sideBySide(ofRecords, ofContent);
      } else {
        ofRecords.run();
        if (packing) {
          ofContent.run();
        }
      }
      files = writer.finish();
    }
    cleared.addAll(clearedContent);
    add(
        cleared,
        files,
        changes -> {
          write(memtable, Column.META, true, changes);
          if (mayHaveOldContent) {
            write(memtable, Column.CONTENT, !packing, changes);
          }
        });
    deleted.forEach(packs::noteErased);
  }

  private void tabulate(SortedSource record, NewFiles.Writer writer) throws IOException {
    for (; record.key != null; record.next()) {
      if (!record.isDeletion() || records.mayHave(record.key)) {
        writer.records.add(record.key, record.isDeletion() ? null : record.value());
      }
    }
    writer.records.finish();
  }

  /** Reports the span of the deleted keys, if there are any. */
  private void pack(SortedSource content, NewFiles.Writer writer, Consumer<Interval> erased)
      throws IOException {
    Interval deleted = null;
    for (byte[] key = content.key; key != null; content.next(), key = content.key) {
      if (!content.isDeletion()) {
        writer.addContent(key, content);
      } else if (places.mayHave(key)) {
        writer.places.add(key, null);
        deleted = new Interval(deleted == null ? key : deleted.from(), Interval.after(key));
      }
    }
    if (deleted != null) {
      erased.accept(deleted);
    }
  }

  private static SortedSource changesOf(
      Memtable memtable, Column column, Consumer<KeyRange> cleared) {
    SourceCursor reading = new SourceCursor();
    memtable.read(Interval.ALL.in(column), reading);
    reading.clears.forEach(clear -> cleared.accept(clear.keys().in(column)));
    return reading.merge();
  }

  private static void write(
      Memtable memtable, Column column, boolean withValues, Database.Changes changes) {
    SortedSource change = changesOf(memtable, column, changes::clear);
    for (; change.key != null; change.next()) {
      if (change.isDeletion()) {
        changes.delete(column, change.key);
      } else if (withValues) {
        changes.put(column, change.key, change.value());
      }
    }
  }

  /** Erases the ranges of the tables, lays the files over the rest, and writes the batch too. */
  synchronized void add(List<KeyRange> cleared, NewFiles files, Consumer<Database.Changes> batch)
      throws IOException {
    List<Piece> newRecords = records.open(files.records());
    List<Piece> newPlaces = places.open(files.places());
    List<Interval> erased = keysIn(Column.CONTENT, cleared);
    List<Pack> dead =
        packs.all().stream()
            .filter(pack -> erased.stream().anyMatch(keys -> keys.encloses(pack.file.keys())))
            .toList();
    Consumer<Database.Changes> rest = batch.andThen(all -> Packs.list(files.packs(), dead, all));
    records.add(
        keysIn(Column.GRAPH, cleared),
        newRecords,
        ofRecords ->
            places.add(
                erased,
                newPlaces,
                ofPlaces -> database.write(rest.andThen(ofRecords).andThen(ofPlaces))));
    erased.forEach(packs::noteErased);
    packs.exchange(files.packs(), dead);
  }

  private static List<Interval> keysIn(Column column, List<KeyRange> ranges) {
    return ranges.stream().filter(range -> range.column() == column).map(Interval::of).toList();
  }

  /** For packs that no place names any more. */
  synchronized void remove(List<Pack> dead) {
    if (!dead.isEmpty()) {
      database.write(changes -> Packs.list(List.of(), dead, changes));
      packs.exchange(List.of(), dead);
    }
  }

  /** Makes all of it durable, and deletes the files that it no longer has. */
  void flush() throws IOException {
    packs.flush(() -> places.flush(records::flush));
  }

  /** Without what the database has. */
  long approximateContentBytes(Interval keys) {
    return places.approximateBytes(keys) + packs.approximateBytes(keys, places);
  }

  /** Without the database's files, and with obsolete ones. */
  long fileBytes() {
    return records.fileBytes() + places.fileBytes() + packs.fileBytes();
  }

  /** Has the database link its files into a new folder, and adds those that they name. */
  synchronized void linkTo(Path target, Runnable linkDatabase) throws IOException {
    records.linkTo(target, () -> places.linkTo(target, linkDatabase::run));
    for (Pack pack : packs.all()) {
      Path path = packs.series.pathOf(pack.file.number());
      Files.createLink(target.resolve(path.getFileName()), path);
    }
    new LocalTableFolder(target).sync();
  }

  @Override
  public void close() {
    records.close();
    places.close();
    packs.close();
  }
}
