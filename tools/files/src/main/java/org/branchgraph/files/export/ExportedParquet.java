package org.branchgraph.files.export;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageType;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * Turns the objects of an export's JSON Lines into the rows of a Parquet file, and back.
 *
 * <p>Each prop has a column of the type that most of its values have. The column {@value #REST}
 * holds, as a JSON object, the props that their columns would not give back exactly.
 */
public final class ExportedParquet {
  public static final String REST = "~props";

  /** Every row takes time for every column. */
  private static final int PROP_COLUMNS_MAX = 1000;

  private static final int PROPS_NOTED_MAX = 100_000;
  private static final List<String> ENTITY_NAMES = List.of("id", "type");
  private static final List<String> LINK_NAMES = List.of("source", "type", "target", "key");
  private static final String ORIGINS = "origins";

  private final List<String> names;

  /** By the fields that they stand for. */
  private final Map<String, ParquetColumn> own = new LinkedHashMap<>();

  private final SortedMap<String, ParquetColumn> props = new TreeMap<>();
  private final ParquetColumn rest = new ParquetColumn(REST);

  private ExportedParquet(boolean links) {
    names = links ? LINK_NAMES : ENTITY_NAMES;
    names.forEach(name -> own.put(name, new ParquetColumn(name)));
  }

  /** Reads the lines twice. */
  static void convert(FileChannel lines, boolean links, OutputStream out) throws IOException {
    ExportedParquet table = new ExportedParquet(links);
    forEach(lines, table::note);
    table.write(lines, out);
  }

  private interface Taker {
    void take(Map<String, @Nullable Object> object) throws IOException;
  }

  private static void forEach(FileChannel lines, Taker taker) throws IOException {
    try (JsonParser json =
        JsonValues.JSON.createParser(Channels.newInputStream(lines.position(0)))) {
      json.disable(JsonParser.Feature.AUTO_CLOSE_SOURCE);
      while (json.nextToken() != null) {
        Map<String, @Nullable Object> object = JsonValues.readObject(json, "props");
        object.computeIfPresent(ORIGINS, (_, origins) -> JsonValues.format(origins));
        taker.take(object);
      }
    }
  }

  private static Map<?, ?> takeProps(Map<String, @Nullable Object> object) {
    return (Map<?, ?>) Objects.requireNonNull(object.remove("props"));
  }

  private void note(Map<String, @Nullable Object> object) {
    takeProps(object)
        .forEach(
            (key, value) -> {
              String name = (String) key;
              boolean mayHaveColumn = !names.contains(name) && !name.startsWith("~");
              if (mayHaveColumn && (props.size() < PROPS_NOTED_MAX || props.containsKey(name))) {
                props.computeIfAbsent(name, ParquetColumn::new).note(value);
              }
            });
    object.forEach(
        (field, value) ->
            own.computeIfAbsent(field, _ -> new ParquetColumn("~" + field)).note(value));
  }

  private void write(FileChannel lines, OutputStream out) throws IOException {
    props.values().stream()
        .sorted(Comparator.comparingLong(ParquetColumn::size).reversed())
        .skip(PROP_COLUMNS_MAX)
        .toList()
        .forEach(rare -> props.remove(rare.name));
    List<ParquetColumn> columns = new ArrayList<>(own.values());
    columns.addAll(names.size(), props.values());
    columns.add(rest);
    var schema =
        new MessageType("export", columns.stream().map(ParquetColumn::typeForMost).toList());
    try (var parquet = ParquetOutput.compressed(schema, out)) {
      forEach(lines, object -> parquet.write(row(object, schema)));
    }
  }

  private Group row(Map<String, @Nullable Object> object, MessageType schema) {
    Group row = new SimpleGroup(schema);
    BiConsumer<ParquetColumn, @Nullable Object> cells =
        (column, value) -> column.add(row, schema.getFieldIndex(column.name), value);
    Map<Object, Object> others = new HashMap<>();
    takeProps(object)
        .forEach(
            (name, value) -> {
              ParquetColumn column = props.get(name);
              if (column != null && column.takes(value)) {
                cells.accept(column, value);
                if (column.keeps(value)) {
                  return;
                }
              }
              others.put(name, value);
            });
    object.forEach((field, value) -> cells.accept(Objects.requireNonNull(own.get(field)), value));
    cells.accept(rest, others.isEmpty() ? null : JsonValues.format(others));
    return row;
  }

  /** The object that a row was made of. Where a cell has been edited since, the cell counts. */
  public static Map<String, @Nullable Object> objectOf(
      Map<String, @Nullable Object> row, boolean entities) throws IOException {
    Map<String, @Nullable Object> props = new LinkedHashMap<>();
    if (row.remove(REST) instanceof String text) {
      try (JsonParser json = JsonValues.JSON.createParser(text)) {
        if (json.nextToken() != JsonToken.START_OBJECT) {
          throw new BadValue("the column %s holds no JSON object", BadValue.quote(REST));
        }
        props.putAll(JsonValues.readObject(json, ""));
      }
    }
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (Map.Entry<String, @Nullable Object> cell : row.entrySet()) {
      String name = cell.getKey();
      Object value = cell.getValue();
      if ((entities ? ENTITY_NAMES : LINK_NAMES).contains(name)) {
        object.put(name, value);
      } else if (value != null && name.startsWith("~")) {
        object.put(
            name.substring(1),
            name.equals("~" + ORIGINS) ? JsonValues.parse(value.toString()) : value);
      } else if (value != null && !standsFor(value, props.get(name))) {
        props.put(name, value);
      }
    }
    object.put("props", props);
    return object;
  }

  private static boolean standsFor(@Nullable Object cell, @Nullable Object exact) {
    if (cell instanceof List<?> cells && exact instanceof List<?> items) {
      return cells.size() == items.size()
          && IntStream.range(0, cells.size()).allMatch(i -> standsFor(cells.get(i), items.get(i)));
    }
    return cell instanceof Double real
        && exact instanceof Number number
        && real.equals(number.doubleValue());
  }
}
