package org.branchgraph.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;

/** Writes entities or links to a file that gets its name only once it is whole. */
final class JsonLinesWriter implements AutoCloseable {

  private final Path file;
  private final Path partial;
  private final FileChannel out;
  private final JsonGenerator json;
  private long count;
  private boolean published;

  JsonLinesWriter(Path file) throws IOException {
    this.file = file;
    this.partial = partialOf(file);
    this.out = FileChannel.open(partial, CREATE, WRITE);
    if (!isLocked()) {
      out.close();
      throw new BadFileException(
          file, "another export is writing it; wait, or choose another folder");
    }
    this.json = JsonValues.JSON.createGenerator(Channels.newOutputStream(out.truncate(0)));
  }

  /** Whether the file is there with that size, and no killed writer has left another beside it. */
  static boolean hasPublished(Path file, long bytes) throws IOException {
    return Files.exists(file) && Files.size(file) == bytes && !Files.exists(partialOf(file));
  }

  private static Path partialOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".partial");
  }

  /** If the name is gone, the other export has just published the file that was opened here. */
  private boolean isLocked() throws IOException {
    try {
      return out.tryLock() != null && Files.exists(partial);
    } catch (OverlappingFileLockException inThisProcess) {
      return false;
    }
  }

  /** Makes it durable. */
  synchronized void finish() throws IOException {
    json.flush();
    out.force(true);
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
  synchronized long publish() throws IOException {
    finish();
    Files.move(partial, file, ATOMIC_MOVE);
    published = true;
    return count;
  }

  @Override
  public void close() throws IOException {
    if (!published) {
      Files.deleteIfExists(partial);
    }
    json.close();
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
