package org.branchgraph.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;

/** Writes entities or links to a file that gets its name only once it is whole. */
final class JsonLinesWriter implements AutoCloseable {
  private interface Fields {
    void write() throws IOException;
  }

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
    line(
        () -> {
          json.writeStringField("id", entity.id());
          json.writeStringField("type", entity.type());
          field("props", entity.props());
          if (!entity.content().isEmpty()) {
            field("content", entity.content());
          }
          if (entity.kept()) {
            json.writeBooleanField("kept", true);
          }
        });
  }

  void write(Link link) {
    line(
        () -> {
          json.writeStringField("source", link.source());
          json.writeStringField("type", link.type());
          json.writeStringField("target", link.target());
          json.writeStringField("key", link.key());
          field("props", link.props());
        });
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

  private synchronized void line(Fields fields) {
    try {
      json.writeStartObject();
      fields.write();
      json.writeEndObject();
      json.writeRaw('\n');
      count++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void field(String name, Object value) throws IOException {
    json.writeFieldName(name);
    JsonValues.write(json, value);
  }
}
