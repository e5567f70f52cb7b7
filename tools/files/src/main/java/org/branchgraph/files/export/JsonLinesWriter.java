package org.branchgraph.files.export;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * Writes entities or links to a file that gets its name only once it is whole. If that name is of a
 * Parquet file, the lines are converted at the end.
 */
public final class JsonLinesWriter implements AutoCloseable {
  private final PartialFile file;
  private final JsonGenerator json;

  /** Present if it is to find the columns of a Parquet file itself. */
  private final @Nullable ExportSchema schema;

  /** Present until a Parquet file has been written. */
  private @Nullable Supplier<ExportedParquet> table;

  private long count;

  public JsonLinesWriter(Path path) throws IOException {
    this(path, false);
  }

  public JsonLinesWriter(Path path, boolean links) throws IOException {
    this(
        path,
        path.toString().endsWith(Exporter.Format.PARQUET.extension)
            ? new ExportSchema(links)
            : null,
        null);
  }

  /**
   * For one of several files.
   *
   * @param table null for JSON Lines
   */
  JsonLinesWriter(Path path, @Nullable ExportedParquet table) throws IOException {
    this(path, null, table);
  }

  private JsonLinesWriter(Path path, @Nullable ExportSchema schema, @Nullable ExportedParquet given)
      throws IOException {
    this.schema = schema;
    table = schema != null ? schema::table : given != null ? () -> given : null;
    file = new PartialFile(path);
    json =
        JsonValues.JSON.createGenerator(
            table != null ? Channels.newOutputStream(file.scratch()) : file.stream());
  }

  /** What to tell the user about the file. */
  Optional<String> remark() {
    return Optional.ofNullable(schema).flatMap(ExportSchema::remark);
  }

  /** Makes it durable. No line may follow. */
  synchronized void finish() throws IOException {
    json.flush();
    if (table != null) {
      table.get().convert(file.scratch(), file.stream());
      table = null;
    }
    file.makeDurable();
  }

  public void write(Entity entity) {
    if (schema != null) {
      schema.note(entity);
    }
    List<Object> fields =
        Lists.newArrayList("id", entity.id(), "type", entity.type(), "props", entity.props());
    fields.addAll(entity.content().isEmpty() ? List.of() : List.of("content", entity.content()));
    fields.addAll(entity.kept() ? List.of("kept", true) : List.of());
    line(fields);
  }

  public void write(Link link) {
    if (schema != null) {
      schema.note(link);
    }
    List<Object> fields = Lists.newArrayList("source", link.source(), "type", link.type());
    fields.addAll(List.of("target", link.target(), "key", link.key(), "props", link.props()));
    if (!link.origins().isEmpty()) {
      fields.addAll(List.of("origins", Lists.transform(link.origins(), JsonLinesWriter::fields)));
    }
    line(fields);
  }

  private static Map<String, String> fields(Link.Origin origin) {
    return origin.row().isEmpty()
        ? Map.of("table", origin.table())
        : Map.of("table", origin.table(), "row", origin.row());
  }

  /** Puts the file in place, and returns its number of lines. */
  public synchronized long publish() throws IOException {
    finish();
    file.publish();
    return count;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  synchronized void line(List<Object> namesAndValues) {
    try {
      json.writeStartObject();
      for (int i = 0; i < namesAndValues.size(); i += 2) {
        json.writeFieldName((String) namesAndValues.get(i));
        JsonValues.write(json, namesAndValues.get(i + 1));
      }
      json.writeEndObject();
      json.writeRaw('\n');
      count++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
