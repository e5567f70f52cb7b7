package org.branchgraph.files.export;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageType;
import org.branchgraph.files.read.ExportColumns;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * Turns the objects of an export's JSON Lines into the rows of Parquet files that share a schema.
 * Each prop's column has the type of most of its values. See {@link ExportColumns} for the rest.
 */
final class ExportedParquet {
  /** Each takes memory while a file is written. */
  private static final int COLUMNS_AT_ONCE = 4096;

  private final List<String> names;
  private final Map<String, ParquetColumn> props;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final MessageType schema;
  private final Semaphore room = new Semaphore(COLUMNS_AT_ONCE);

  /**
   * @param names the titles of the columns that name a row
   * @param own those of the export's own columns that only some exports need
   */
  ExportedParquet(List<String> names, List<ParquetColumn> props, Collection<String> own) {
    this.names = names;
    this.props = Maps.uniqueIndex(props, column -> column.name);
    names.forEach(name -> columns.add(new ParquetColumn(name)));
    columns.addAll(props);
    own.forEach(title -> columns.add(new ParquetColumn(title).note(exampleOf(title))));
    columns.add(new ParquetColumn(ExportColumns.REST));
    columns.add(new ParquetColumn(ExportColumns.CELLS));
    schema =
        new MessageType(
            ExportColumns.SCHEMA, columns.stream().map(ParquetColumn::typeForMost).toList());
  }

  private static Object exampleOf(String title) {
    return switch (title) {
      case ExportColumns.CONTENT -> ByteString.EMPTY;
      case ExportColumns.KEPT -> true;
      default -> "";
    };
  }

  void convert(FileChannel lines, OutputStream out) throws IOException {
    int width = Math.min(COLUMNS_AT_ONCE, columns.size());
    room.acquireUninterruptibly(width);
    try (var parquet = ParquetOutput.compressed(schema, out);
        JsonParser json =
            JsonValues.JSON.createParser(Channels.newInputStream(lines.position(0)))) {
      json.disable(JsonParser.Feature.AUTO_CLOSE_SOURCE);
      while (json.nextToken() != null) {
        parquet.write(row(JsonValues.readObject(json, "props")));
      }
    } finally {
      room.release(width);
    }
  }

  private Group row(Map<String, @Nullable Object> object) {
    Group row = new SimpleGroup(schema);
    Map<Object, Object> rest = new HashMap<>();
    Map<Object, Object> inCells = new HashMap<>();
    ((Map<?, ?>) requireNonNull(object.remove("props")))
        .forEach(
            (name, value) -> {
              ParquetColumn column = props.get(name);
              boolean isShown = column != null && column.takes(value);
              if (column != null && isShown) {
                add(row, column.name, value);
              }
              if (column == null) {
                rest.put(name, value);
              } else if (!isShown || !column.keeps(value)) {
                rest.put(name, value);
                inCells.put(name, isShown);
              }
            });
    object.computeIfPresent("origins", (_, origins) -> JsonValues.format(origins));
    object.forEach((field, value) -> add(row, names.contains(field) ? field : "~" + field, value));
    add(row, ExportColumns.REST, rest.isEmpty() ? null : JsonValues.format(rest));
    add(row, ExportColumns.CELLS, inCells.isEmpty() ? null : JsonValues.format(inCells));
    return row;
  }

  private void add(Group row, String title, @Nullable Object value) {
    int index = schema.getFieldIndex(title);
    columns.get(index).add(row, index, value);
  }
}
