package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.api.Value;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object to a row. Its props stand beside the id or, as export writes them, in an
 * object {@code props}.
 */
final class JsonLinesFile {
  private static final int HEADERS_MAX = 1000;

  private final InputFile file;
  private final JsonParser json;

  /** Each row has its own keys, but most files have few sets of them. */
  private final Map<List<String>, List<Column>> headers = new HashMap<>();

  // Most writers leave out what is null, such as an outlet's target. But some row has to have it.
  private @Nullable BadFileException lacksEnd;
  private boolean sawEnds;

  private JsonLinesFile(InputFile file, JsonParser json) {
    this.file = file;
    this.json = json;
  }

  static void read(InputFile file, Consumer<Row> rows) throws IOException {
    try (JsonParser json = JsonValues.JSON.createParser(file.text().openStream())) {
      var reader = new JsonLinesFile(file, json);
      reader.readAll(rows);
      if (reader.lacksEnd != null && !reader.sawEnds && !file.isPart()) {
        throw reader.lacksEnd;
      }
    }
  }

  private void readAll(Consumer<Row> rows) throws IOException {
    long line = 1;
    try {
      while (json.nextToken() != null) {
        line = json.currentTokenLocation().getLineNr();
        if (json.hasToken(JsonToken.START_OBJECT)) {
          rows.accept(row(line));
        } else if (!isOuterArray()) {
          throw new BadValue("%s is no object; write one {...} to a line", quote(json.getText()));
        }
      }
    } catch (BadValue e) {
      throw file.error(line, e.cause());
    } catch (JsonProcessingException e) {
      boolean inRow = json.getParsingContext().inObject();
      throw file.error(
          inRow ? line : json.currentLocation().getLineNr(),
          "this is not valid JSON: " + e.getOriginalMessage());
    }
  }

  /** The rows may also stand in one array. */
  private boolean isOuterArray() {
    return json.hasToken(JsonToken.END_ARRAY)
        || (json.hasToken(JsonToken.START_ARRAY)
            && json.getParsingContext().getNestingDepth() == 1);
  }

  private Row row(long line) throws IOException {
    var row = new Row(line, file);
    List<String> names = new ArrayList<>();
    List<Value> values = new ArrayList<>();
    boolean exported = false;
    BiConsumer<String, Value> fields =
        (name, value) -> {
          if (name.equals("content") && value.hasData() && file.kind() == Kind.ENTITIES) {
            row.content = value.getData();
          } else {
            names.add(name);
            values.add(value);
          }
        };
    for (String name; (name = json.nextFieldName()) != null; ) {
      if (json.nextToken() == JsonToken.START_OBJECT && name.equals("props")) {
        readProps(row);
        exported = true;
      } else {
        readField(name, fields);
      }
    }
    // In a row whose props stand beside the id, "kept" is one of them.
    int kept = exported && file.kind() == Kind.ENTITIES ? names.indexOf("kept") : -1;
    if (kept >= 0 && values.get(kept).hasFlag()) {
      names.remove(kept);
      row.kept = values.remove(kept).getFlag();
    }
    List<Column> columns = header(names, line);
    for (int i = 0; i < columns.size(); i++) {
      row.set(columns.get(i), i < values.size() ? values.get(i) : Value.getDefaultInstance());
    }
    return row;
  }

  private void readProps(Row row) throws IOException {
    for (String name; (name = json.nextFieldName()) != null; ) {
      json.nextToken();
      readField(name, (prop, value) -> row.set(Header.prop(prop, file), value));
    }
  }

  /** The fields of an object become props with names such as {@code box.xmin}. */
  private void readField(String name, BiConsumer<String, Value> fields) throws IOException {
    if (file.options().ignoredColumns.contains(name)) {
      file.findings().columns().add(name);
      json.skipChildren();
      return;
    }
    String inner = null;
    boolean object = json.hasToken(JsonToken.START_OBJECT);
    if (object && !JsonValues.isTag(inner = json.nextFieldName())) {
      for (; inner != null; inner = json.nextFieldName()) {
        json.nextToken();
        readField(name + "." + inner, fields);
      }
      return;
    }
    try {
      fields.accept(name, object ? JsonValues.readTagged(json, inner) : JsonValues.read(json));
    } catch (BadValue e) {
      throw new BadValue("in %s, %s", quote(name), e.cause());
    }
  }

  private List<Column> header(List<String> names, long line) {
    if (headers.size() == HEADERS_MAX) {
      headers.clear();
    }
    return headers.computeIfAbsent(
        names, key -> Header.parse(withEnds(key, line), file).distinct().columns());
  }

  /** Adds the name of a link's end, if the row has only the other. */
  private List<String> withEnds(List<String> names, long line) {
    ImportOptions options = file.options();
    boolean mayLack =
        file.isEntitiesAndLinks() || (file.kind() == Kind.LINKS && options.targetColumn != null);
    String lacking = mayLack ? Header.lackingEnd(names, file) : null;
    if (lacking == null) {
      sawEnds = true;
      return names;
    }
    if (lacksEnd == null) {
      lacksEnd =
          file.error(
              line,
              "no row has %s; check --source-column and --target-column".formatted(quote(lacking)));
    }
    return Stream.concat(names.stream(), Stream.of(lacking)).toList();
  }
}
