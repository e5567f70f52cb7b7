package org.branchgraph.files;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A branch with the reaches a to d, and ways to import tables over it. */
abstract class RiverTables {
  final MemoryGraph graph = new MemoryGraph();
  final ImportOptions options = new ImportOptions();
  @TempDir private Path dir;

  @BeforeEach
  void addReaches() {
    Stream.of("a", "b", "c", "d").forEach(id -> graph.put(id, "", Map.of()));
  }

  void forgetProps(String id) {
    graph.entities.remove(id);
    graph.put(id, "", Map.of());
  }

  long river(String... parts) throws IOException {
    options.entities = options.links = files(parts);
    options.sourceColumn = requireNonNullElse(options.sourceColumn, "id");
    options.targetColumn = requireNonNullElse(options.targetColumn, "to");
    return graph.load(options, Long.MAX_VALUE);
  }

  void assertNeedsAnOption(String table) {
    for (Existing existing : List.of(Existing.UPDATE, Existing.ASK)) {
      options.existing = existing;
      assertThatThrownBy(() -> river(table))
          .hasMessageContainingAll("line 2", "does not show whether", "--replace", "--add");
    }
  }

  void link(String source, String type, String target, String key) {
    graph.link(new Link(source, type, target, key, Map.of()));
  }

  List<String> links() {
    return graph.links.keySet().stream().map(name -> String.join(" ", name)).sorted().toList();
  }

  List<Path> files(String... texts) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String text : texts) {
      files.add(Files.writeString(Files.createTempFile(dir, "rows", ""), text));
    }
    return files;
  }
}
