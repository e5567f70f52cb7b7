package org.branchgraph.files.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/** What a mark in an {@link ExportFolder} vouches for: the rows and bytes of some files. */
public record ExportMark(long entities, long links, long entityBytes, long linkBytes) {
  static final ExportMark NOTHING = new ExportMark(0, 0, 0, 0);

  /** Null unless the mark is there, and whole. */
  static @Nullable ExportMark in(Path mark) throws IOException {
    String line = Files.exists(mark) ? Files.readString(mark) : "";
    return line.endsWith("\n")
            && JsonValues.parse(line) instanceof Map<?, ?> fields
            && fields.get("entities") instanceof Long entities
            && fields.get("links") instanceof Long links
            && fields.get("entity_bytes") instanceof Long entityBytes
            && fields.get("link_bytes") instanceof Long linkBytes
        ? new ExportMark(entities, links, entityBytes, linkBytes)
        : null;
  }

  ExportMark plus(ExportMark more) {
    return new ExportMark(
        entities + more.entities,
        links + more.links,
        entityBytes + more.entityBytes,
        linkBytes + more.linkBytes);
  }

  public void writeTo(Path mark) throws IOException {
    try (var file = new JsonLinesWriter(mark)) {
      file.line(
          List.of(
              "entities",
              entities,
              "links",
              links,
              "entity_bytes",
              entityBytes,
              "link_bytes",
              linkBytes));
      file.publish();
    }
  }
}
