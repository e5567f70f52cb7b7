package org.branchgraph.files.read;

import static org.branchgraph.files.values.BadValue.quote;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * The columns that an export in Parquet has besides its props. Any of them marks a file as one. It
 * may have been edited since, so a prop's cell always counts before what these say of it.
 */
public final class ExportColumns {
  /** As a JSON object, the props that their columns would not give back exactly. */
  public static final String REST = "~props";

  /** For each of those that has a column, whether the export put it into its cell too. */
  public static final String CELLS = "~cells";

  public static final String KEPT = "~kept";
  public static final String CONTENT = "~content";
  public static final String ORIGINS = "~origins";

  /** The name of an export's schema. Programs that write the file again give it another. */
  public static final String SCHEMA = "export";

  static final Set<String> TITLES = Set.of(REST, CELLS, KEPT, CONTENT, ORIGINS);

  private static final List<String> ENTITY_NAMES = List.of("id", "type");
  private static final List<String> LINK_NAMES = List.of("source", "type", "target", "key");

  private final Header header;
  private final InputFile file;
  private final Set<String> ofDoubles;
  private final Consumer<String> notes;
  private final boolean links;
  private final boolean hasAllNames;

  // By their titles, the places of the export's own columns, and of those of props.
  private final Map<String, Integer> own = new HashMap<>();
  private final Map<String, Integer> props = new HashMap<>();

  private boolean hasNoted;

  /**
   * @param titles as the file has them
   * @param ofDoubles those of the columns of doubles, with {@code []} after those of lists of them
   */
  ExportColumns(
      Header header,
      List<String> titles,
      Set<String> ofDoubles,
      InputFile file,
      Consumer<String> notes) {
    this.header = header;
    this.ofDoubles = ofDoubles;
    this.file = file;
    this.notes = notes;
    links = !file.kind().hasEntities();
    hasAllNames = file.kind() != Kind.BOTH && titles.containsAll(names(links));
    for (int i = 0; i < titles.size(); i++) {
      String title = titles.get(i);
      Column column = header.columns().get(i);
      if (TITLES.contains(title) && column.title.equals(title) && column.isProp()) {
        own.put(title, i);
      } else if (mayBeOfProp(title, links)) {
        props.put(title, i);
      }
    }
    // They are read here, and not as props.
    own.values().forEach(index -> header.columns().get(index).ignore());
  }

  /** The titles of the columns that name a row. */
  public static List<String> names(boolean links) {
    return links ? LINK_NAMES : ENTITY_NAMES;
  }

  public static boolean mayBeOfProp(String title, boolean links) {
    return !names(links).contains(title) && !title.startsWith("~");
  }

  boolean reads(String title) {
    return own.containsKey(title);
  }

  /** Changes the cells. */
  Row row(long line, List<@Nullable Object> cells) {
    try {
      Map<String, @Nullable Object> exact = object(REST, cells);
      Map<String, @Nullable Object> inCells = object(CELLS, cells);
      exact.entrySet().removeIf(it -> !stands(it.getKey(), it.getValue(), inCells, cells));
      for (String name : exact.keySet()) {
        if (props.get(name) instanceof Integer index) {
          cells.set(index, null);
        }
      }
      Row row = header.row(line, cells);
      var fields = new Trees.Fields(exact, file);
      row.objects.addAll(fields.objects);
      for (int i = 0; i < fields.names.size(); i++) {
        row.addTyped(exactColumn(fields.names.get(i)), fields.values.get(i));
      }
      addOwn(row, cells);
      return row;
    } catch (BadValue e) {
      throw file.error(line, e.cause());
    } catch (IOException e) {
      throw file.error(line, "a column whose name begins with ~ holds no valid JSON");
    }
  }

  private Column exactColumn(String prop) {
    return props.get(prop) instanceof Integer index
        ? header.columns().get(index).withExactValues(file.kind())
        : Header.exported(prop, file);
  }

  /** Whether a value in {@link #REST} still holds, given what has become of its cell. */
  private boolean stands(
      String prop,
      @Nullable Object value,
      Map<String, @Nullable Object> inCells,
      List<@Nullable Object> cells) {
    if (!(props.get(prop) instanceof Integer index)) {
      if (inCells.containsKey(prop) && !hasNoted) {
        hasNoted = true;
        notes.accept(
            "the column %s is gone, so its exact values in %s are left out; to rename it with them, pass --rename"
                .formatted(quote(prop), REST));
      }
      return !inCells.containsKey(prop);
    } else if (cells.get(index) != null) {
      return standsFor(cells.get(index), value);
    } else if (own.containsKey(CELLS)) {
      return !Boolean.TRUE.equals(inCells.get(prop));
    }
    // Release 0.6.0 did not say, but showed exactly the numbers that suit a column of doubles.
    return !ofDoubles.contains(value instanceof List ? prop + "[]" : prop) || !isNumeric(value);
  }

  private static boolean isNumeric(@Nullable Object value) {
    return value instanceof List<?> items
        ? items.stream().allMatch(Number.class::isInstance)
        : value instanceof Number;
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

  private void addOwn(Row row, List<@Nullable Object> cells) throws IOException {
    row.isExported = hasAllNames;
    if (!links) {
      row.kept = Boolean.TRUE.equals(cell(KEPT, Boolean.class, cells));
      if (cell(CONTENT, ByteString.class, cells) instanceof ByteString content) {
        row.content = content;
      }
    } else if (cell(ORIGINS, String.class, cells) instanceof String text) {
      if (!(JsonValues.parse(text) instanceof List<?> origins)) {
        throw new BadValue("the column %s holds no JSON list", quote(ORIGINS));
      }
      row.origins = List.copyOf(Lists.transform(origins, JsonLinesFile::origin));
    } else if (hasAllNames) {
      row.origins = List.of();
    }
  }

  private Map<String, @Nullable Object> object(String title, List<@Nullable Object> cells)
      throws IOException {
    if (!(cell(title, String.class, cells) instanceof String text)) {
      return new HashMap<>();
    }
    try (JsonParser json = JsonValues.JSON.createParser(text)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new BadValue("the column %s holds no JSON object", quote(title));
      }
      return JsonValues.readObject(json, "");
    }
  }

  private <T> @Nullable T cell(String title, Class<T> type, List<@Nullable Object> cells) {
    Object value = own.get(title) instanceof Integer index ? cells.get(index) : null;
    if (value != null && !type.isInstance(value)) {
      throw new BadValue(
          "the column %s has another type than an export gives it; write it as it was, or pass --rename or --ignore-column",
          quote(title));
    }
    return type.cast(value);
  }
}
