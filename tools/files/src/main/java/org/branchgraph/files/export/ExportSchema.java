package org.branchgraph.files.export;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Progress;
import org.branchgraph.files.read.ExportColumns;

/**
 * Finds the columns of an export's entities, or of its links. They depend only on the rows, and not
 * on their order or on how they were shared out.
 */
final class ExportSchema {
  // Every row takes time for every column, so only a table that is small or full gets many.
  private static final int COLUMNS_OF_ANY_TABLE = 1000;
  private static final int COLUMNS_MAX = 4096;
  private static final long CELLS_OF_SMALL_TABLE = 10_000_000;
  private static final long CELLS_PER_VALUE = 8;

  private static final int PROPS_NOTED_MAX = 100_000;

  private final boolean links;
  private final NavigableMap<String, ParquetColumn> props = new TreeMap<>();

  /** The titles of the export's own columns that some row needs. */
  private final SortedSet<String> own = new TreeSet<>();

  private long rows;

  ExportSchema(boolean links) {
    this.links = links;
  }

  synchronized void note(Entity entity) {
    noteRow(entity.props());
    noteOwn(ExportColumns.CONTENT, !entity.content().isEmpty());
    noteOwn(ExportColumns.KEPT, entity.kept());
  }

  synchronized void note(Link link) {
    noteRow(link.props());
    noteOwn(ExportColumns.ORIGINS, !link.origins().isEmpty());
  }

  private void noteOwn(String title, boolean isNeeded) {
    if (isNeeded) {
      own.add(title);
    }
  }

  private void noteRow(Map<String, Object> values) {
    rows++;
    values.forEach(
        (name, value) -> {
          if (ExportColumns.mayBeOfProp(name, links)) {
            column(name).note(value);
          }
        });
  }

  /** The last names give way, so the counts of the others are whole. */
  private ParquetColumn column(String name) {
    ParquetColumn column = props.computeIfAbsent(name, ParquetColumn::new);
    if (props.size() > PROPS_NOTED_MAX) {
      props.pollLastEntry();
    }
    return column;
  }

  /** What it has noted, as JSON can hold it. */
  synchronized List<Object> notes() {
    return List.of(
        rows,
        List.copyOf(own),
        List.copyOf(props.keySet()),
        List.copyOf(Maps.transformValues(props, ParquetColumn::notes).values()));
  }

  /** Takes the {@link #notes} of other rows. */
  synchronized void add(List<?> notes) {
    rows += (Long) notes.get(0);
    ((List<?>) notes.get(1)).forEach(title -> own.add((String) title));
    List<?> names = (List<?>) notes.get(2);
    List<?> columns = (List<?>) notes.get(3);
    for (int i = 0; i < names.size(); i++) {
      column((String) names.get(i)).add((List<?>) columns.get(i));
    }
  }

  private int columnsMax() {
    long values = props.values().stream().mapToLong(ParquetColumn::size).sum();
    long cells = Math.max(CELLS_OF_SMALL_TABLE, CELLS_PER_VALUE * values);
    return Math.clamp(cells / Math.max(1, rows), COLUMNS_OF_ANY_TABLE, COLUMNS_MAX);
  }

  /** What to tell the user, if some props get no column. */
  synchronized Optional<String> remark() {
    int left = props.size() - columnsMax();
    return left <= 0
        ? Optional.empty()
        : Optional.of(
            "the %s have more props than get a column; the %s rarest are JSON in the column %s"
                .formatted(
                    links ? "links" : "entities", Progress.number(left), ExportColumns.REST));
  }

  /** Call it once all rows have been noted. */
  synchronized ExportedParquet table() {
    List<ParquetColumn> columns =
        props.values().stream()
            .sorted(Comparator.comparingLong(ParquetColumn::size).reversed())
            .limit(columnsMax())
            .sorted(Comparator.comparing(column -> column.name))
            .toList();
    return new ExportedParquet(ExportColumns.names(links), columns, own);
  }
}
