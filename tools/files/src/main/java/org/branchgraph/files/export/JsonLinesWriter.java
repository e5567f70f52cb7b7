package org.branchgraph.files.export;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.values.JsonValues;

/**
 * Writes entities or links to a file that gets its name only once it is whole. If that name is of a
 * Parquet file, the lines are converted at the end.
 */
public final class JsonLinesWriter implements AutoCloseable {
  private final PartialFile file;
  private final boolean links;
  private final JsonGenerator json;
  private boolean converts;
  private long count;

  public JsonLinesWriter(Path path) throws IOException {
    this(path, false);
  }

  public JsonLinesWriter(Path path, boolean links) throws IOException {
    this.links = links;
    file = new PartialFile(path);
    converts = path.toString().endsWith(Exporter.Format.PARQUET.extension);
    json =
        JsonValues.JSON.createGenerator(
            converts ? Channels.newOutputStream(file.scratch()) : file.stream());
  }

  /** Makes it durable. No line may follow. */
  synchronized void finish() throws IOException {
    json.flush();
    if (converts) {
      ExportedParquet.convert(file.scratch(), links, file.stream());
      converts = false;
    }
    file.makeDurable();
  }

  public void write(Entity entity) {
    List<Object> fields =
        Lists.newArrayList("id", entity.id(), "type", entity.type(), "props", entity.props());
    fields.addAll(entity.content().isEmpty() ? List.of() : List.of("content", entity.content()));
    fields.addAll(entity.kept() ? List.of("kept", true) : List.of());
    line(fields);
  }

  public void write(Link link) {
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
