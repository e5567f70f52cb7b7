package org.branchgraph.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;

/** Writes entities or links to a file that gets its name only once it is whole. */
final class JsonLinesWriter implements AutoCloseable {

  private final Path file;
  private final Path partial;
  private final FileOutputStream out;
  private final JsonGenerator json;
  private long count;

  JsonLinesWriter(Path file) throws IOException {
    this.file = file;
    this.partial = file.resolveSibling(file.getFileName() + ".partial");
    this.out = new FileOutputStream(partial.toFile());
    this.json = JsonValues.JSON.createGenerator(out);
  }

  void write(Entity entity) {
    List<Object> fields =
        Lists.newArrayList("id", entity.id(), "type", entity.type(), "props", entity.props());
    fields.addAll(entity.content().isEmpty() ? List.of() : List.of("content", entity.content()));
    fields.addAll(entity.kept() ? List.of("kept", true) : List.of());
    line(fields);
  }

  void write(Link link) {
    List<Object> fields = Lists.newArrayList("source", link.source(), "type", link.type());
    fields.addAll(List.of("target", link.target(), "key", link.key(), "props", link.props()));
    line(fields);
  }

  /** Puts the file in place, and returns its number of lines. */
  synchronized long publish() throws IOException {
    json.flush();
    out.getFD().sync();
    Files.move(partial, file, ATOMIC_MOVE);
    return count;
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(partial);
    json.close();
  }

  private synchronized void line(List<Object> namesAndValues) {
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
