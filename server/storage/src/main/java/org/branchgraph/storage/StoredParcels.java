package org.branchgraph.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import java.io.IOError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.Parcels;

/**
 * The parcels of a {@link TieredStore}. A row of the database lists each one's {@link NewFiles}. It
 * is emptied in the write that adopts them.
 */
final class StoredParcels implements Parcels {
  private static final byte[] ADOPTED_ROW = {};

  private enum State {
    /** By this process. */
    WRITTEN,
    /** Its files may have been damaged or deleted since an earlier process wrote them. */
    FOUND,
    ADOPTED
  }

  private record Parcel(State state, NewFiles files) {}

  private static final Parcel ADOPTED = new Parcel(State.ADOPTED, NewFiles.NONE);

  private final DiskColumns columns;
  private final Runnable drain;
  private final Runnable onNewTier;
  private final Map<String, Parcel> parcels = new ConcurrentSkipListMap<>();

  /**
   * @param drain returns once the columns have every earlier write
   */
  StoredParcels(DiskColumns columns, Runnable drain, Runnable onNewTier) {
    this.columns = columns;
    this.drain = drain;
    this.onNewTier = onNewTier;
    OwnRows.PARCELS.forEach(
        columns.database,
        (name, row) ->
            parcels.put(
                new String(name, UTF_8),
                row.length == 0 ? ADOPTED : new Parcel(State.FOUND, NewFiles.decode(row))));
  }

  /** The files of those that wait to be adopted. */
  static List<NewFiles> listedIn(Database database) {
    List<NewFiles> found = new ArrayList<>();
    OwnRows.PARCELS.forEach(
        database, (_, row) -> found.add(row.length == 0 ? NewFiles.NONE : NewFiles.decode(row)));
    return found;
  }

  @Override
  public Writer create(String name) {
    Invariants.check(columns.usesPacks(), "only a store with packs takes parcels");
    columns.beginPacks();
    discard(name);
    return new RowWriter(name);
  }

  @Override
  public boolean adopt(String name, Batch batch) {
    Parcel parcel = parcels.get(name);
    if (parcel == null || (parcel.state() == State.FOUND && !isWhole(parcel.files()))) {
      return false;
    } else if (parcel.state() == State.ADOPTED) {
      return true;
    }
    List<KeyRange> cleared = new ArrayList<>();
    Consumer<Database.Changes> changes = inDatabase(batch, cleared);
    columns.beginPacks();
    drain.run();
    try {
      columns.add(
          cleared,
          parcel.files(),
          changes.andThen(all -> all.put(Column.GRAPH, keyOf(name), ADOPTED_ROW)));
      parcels.put(name, ADOPTED);
      columns.flush();
    } catch (IOException e) {
      throw new IOError(e);
    }
    onNewTier.run();
    return true;
  }

  /** The batch's part for the database. The ranges that it clears go to the list. */
  private static Consumer<Database.Changes> inDatabase(Batch batch, List<KeyRange> cleared) {
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put put -> requireMeta(put.column());
        case Batch.PutPacked _ -> requireMeta(Column.CONTENT);
        case Batch.Delete delete -> requireMeta(delete.column());
        case Batch.Clear clear -> cleared.add(clear.range());
      }
    }
    return changes -> {
      for (Batch.Change change : batch.changes()) {
        switch (change) {
          case Batch.Put put -> changes.put(put.column(), put.key(), put.value());
          case Batch.PutPacked _ -> {}
          case Batch.Delete delete -> changes.delete(delete.column(), delete.key());
          case Batch.Clear(KeyRange range) -> {
            if (range.column() != Column.GRAPH && !Interval.of(range).isEmpty()) {
              changes.clear(range);
            }
          }
        }
      }
    };
  }

  private static void requireMeta(Column column) {
    Invariants.check(column == Column.META, "records and content are adopted only in the parcel");
  }

  private boolean isWhole(NewFiles files) {
    try {
      for (FileEntry file : files.records()) {
        columns.records.inspect(file, SortedTable::verifyChecksums);
      }
      for (FileEntry file : files.places()) {
        columns.places.inspect(file, this::verifyWithContent);
      }
      return true;
    } catch (IOException | IOError e) {
      if (Damage.is(Throwables.getRootCause(e))) {
        return false;
      }
      throw new IOError(e);
    }
  }

  private void verifyWithContent(SortedTable table) {
    table.verifyChecksums();
    SortedSource places = new TableSource(table, Interval.ALL.to(), true);
    for (places.seek(Interval.ALL.from()); places.key != null; places.next()) {
      if (Place.decode(places.value()) instanceof Place place) {
        columns.packs.reader.verify(place);
      }
    }
  }

  @Override
  public void discard(String name) {
    if (parcels.remove(name) instanceof Parcel parcel) {
      try {
        columns.records.series.delete(parcel.files().records());
        columns.places.series.delete(parcel.files().places());
        columns.packs.reader.delete(parcel.files().packs());
      } catch (IOException e) {
        throw new IOError(e);
      }
      columns.database.write(changes -> changes.delete(Column.GRAPH, keyOf(name)));
    }
  }

  @Override
  public List<String> names() {
    return List.copyOf(parcels.keySet());
  }

  private static byte[] keyOf(String name) {
    return OwnRows.PARCELS.key(name.getBytes(UTF_8));
  }

  private final class RowWriter implements Writer {
    private final String name;
    private final NewFiles.Writer files = new NewFiles.Writer(columns, columns.tableBytes);
    private final Map<Column, byte[]> lastKeys = new EnumMap<>(Column.class);

    RowWriter(String name) {
      this.name = name;
    }

    @Override
    public void add(Column column, byte[] key, byte[] value) throws IOException {
      Invariants.check(
          column != Column.META && Arrays.compareUnsigned(lastKeys.put(column, key), key) < 0,
          "a parcel has records and content, each in ascending order");
      if (column == Column.GRAPH) {
        files.records.add(key, value);
      } else if (PackedContent.isWhole(value)) {
        files.addPackedContent(key, value);
      } else {
        throw new IOException("a content does not match its checksum");
      }
    }

    @Override
    public void finish() throws IOException {
      NewFiles written = files.finish();
      drain.run();
      columns.database.write(changes -> changes.put(Column.GRAPH, keyOf(name), written.encode()));
      parcels.put(name, new Parcel(State.WRITTEN, written));
      columns.flush();
    }

    @Override
    public void close() throws IOException {
      files.close();
    }
  }
}
