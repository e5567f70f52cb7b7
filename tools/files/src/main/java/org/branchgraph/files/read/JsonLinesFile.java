package org.branchgraph.files.read;

import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.values.BadValue.quote;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.client.Link.Origin;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.JsonValues;
import org.branchgraph.files.values.Names;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object to a row. Its props stand beside the id or, as export writes them, in an
 * object {@code props}.
 */
public final class JsonLinesFile implements Table {
  private static final int HEADERS_MAX = 1000;
  private static final List<String> LINK_FIELDS = List.of("source", "type", "target", "key");

  private final InputFile file;

  /** Each row has its own keys, but most files have few sets of them. */
  private final Map<List<String>, Header> headers = new HashMap<>();

  private final FieldNumbers numbers = new FieldNumbers();
  private final Set<String> allFields = new HashSet<>();
  private final Set<Set<String>> namesOfEnds = new HashSet<>();

  // Most writers leave out what is null, such as an outlet's target. But some row has to have it.
  private @Nullable String lackingEnd;
  private boolean sawEnds;

  JsonLinesFile(InputFile file) {
    this.file = file;
  }

  @Override
  public void read(Consumer<Row> rows, Consumer<String> notes) throws IOException {
    readObjects(file, (line, object) -> rows.accept(row(line, object)));
    if (lackingEnd != null && !sawEnds && !file.isPart()) {
      throw file.error(
          1,
          "no row has %s; check --source-column and --target-column".formatted(quote(lackingEnd)));
    }
  }

  @Override
  public Map<String, String> numberedFields() {
    return numbers.titles;
  }

  /** It takes a reading of its own, so ask only about a number, or a field in another case. */
  private boolean hasField(String name) {
    if (allFields.isEmpty()) {
      try {
        readObjects(file, (_, object) -> allFields.addAll(new Trees.Fields(object, file).names));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return allFields.contains(name);
  }

  private static void readObjects(InputFile file, BiConsumer<Long, Map<?, ?>> objects)
      throws IOException {
    long line = 1;
    try (JsonParser json = JsonValues.JSON.createParser(file.text().openStream())) {
      for (JsonToken token; (token = json.nextToken()) != null; line = 0) {
        line = json.currentTokenLocation().getLineNr();
        // The rows may also stand in one array.
        boolean outer =
            token == JsonToken.START_ARRAY && json.getParsingContext().getNestingDepth() == 1;
        if (token == JsonToken.START_OBJECT) {
          objects.accept(line, JsonValues.readObject(json, "props"));
        } else if (!outer && token != JsonToken.END_ARRAY) {
          throw new BadValue("%s is no object; write one {...} to a line", quote(json.getText()));
        }
      }
    } catch (BadValue e) {
      throw file.error(line, e.cause());
    } catch (JsonProcessingException e) {
      throw file.error(
          line > 0 || e.getLocation() == null ? line : e.getLocation().getLineNr(),
          "this is not valid JSON: " + e.getOriginalMessage());
    }
  }

  private Row row(long line, Map<?, ?> object) {
    boolean entities = file.kind().hasEntities();
    Map<?, ?> props = take(object, "props", Map.class, true);
    // In a row whose props stand beside the id, "kept" is one of them.
    Boolean kept = take(object, "kept", Boolean.class, entities && props != null);
    ByteString content = take(object, "content", ByteString.class, entities);
    boolean exportedLink = !entities && props != null && object.keySet().containsAll(LINK_FIELDS);
    List<?> origins = take(object, "origins", List.class, exportedLink);
    var fields = new Trees.Fields(object, file);
    if (headers.size() == HEADERS_MAX) {
      headers.clear();
    }
    Header header = headers.computeIfAbsent(fields.names, this::header);
    numbers.add(header.numbered, file, line);
    Row row = header.row(line, fields.values);
    row.objects.addAll(fields.objects);
    if (exportedLink) {
      row.origins =
          origins == null ? List.of() : origins.stream().map(JsonLinesFile::origin).toList();
    }
    row.isExported =
        exportedLink
            || (file.kind() == Kind.ENTITIES && props != null && object.containsKey("type"));
    row.kept = Boolean.TRUE.equals(kept);
    row.content = requireNonNullElse(content, ByteString.EMPTY);
    var exported = new Trees.Fields(requireNonNullElse(props, Map.of()), file);
    row.objects.addAll(exported.objects);
    for (int i = 0; i < exported.names.size(); i++) {
      row.addTyped(Header.exported(exported.names.get(i), file), exported.values.get(i));
    }
    return row;
  }

  static Origin origin(@Nullable Object tree) {
    if (tree instanceof Map<?, ?> origin
        && origin.get("table") instanceof String table
        && requireNonNullElse(origin.get("row"), "") instanceof String row) {
      return new Origin(Names.checked(table), Names.checked(row));
    }
    throw new BadValue(
        "an origin is not of the form {\"table\": NAME}; correct it, or remove 'origins'");
  }

  private static <T> @Nullable T take(
      Map<?, ?> object, String name, Class<T> type, boolean wanted) {
    return wanted && type.isInstance(object.get(name)) ? type.cast(object.remove(name)) : null;
  }

  /** Adds the name of a link's end, if the row has only the other. */
  private Header header(List<String> names) {
    boolean mayLack =
        file.kind() == Kind.BOTH
            || (file.kind() == Kind.LINKS && file.options().targetColumn != null);
    String lacking = mayLack ? Header.lackingEnd(names, file, this::hasField) : null;
    sawEnds |= lacking == null;
    lackingEnd = lacking == null ? lackingEnd : lacking;
    Header header =
        Header.parseJson(
                Stream.concat(names.stream(), Stream.ofNullable(lacking)).toList(),
                file,
                this::hasField)
            .distinct();
    if (lacking == null) {
      checkEnds(header);
    }
    return header;
  }

  /** A row that lacks its target may have a prop "to". Only from and to together are its ends. */
  private void checkEnds(Header header) {
    Set<String> ends =
        header.columns().stream()
            .filter(Column::isEnd)
            .map(column -> column.title.toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
    for (Set<String> others : namesOfEnds) {
      Set<String> differing = Sets.symmetricDifference(ends, others);
      if (differing.equals(Set.of("source", "from")) || differing.equals(Set.of("target", "to"))) {
        throw new BadValue(
            "rows differ in which of the fields %s names a link's end; pass --source-column and --target-column",
            quote(String.join(", ", differing)));
      }
    }
    namesOfEnds.add(ends);
  }
}
