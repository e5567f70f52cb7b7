package org.branchgraph.files;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.values.JsonValues;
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

  /** Imports a table of links, with options of its own. */
  void canals(String table) throws IOException {
    var canals = new ImportOptions();
    canals.links = files(table);
    graph.load(canals, Long.MAX_VALUE);
  }

  /** As a release before 0.4.0 left the links. */
  void forgetOrigins() {
    graph.links.replaceAll((_, link) -> Edits.withOrigins(link, List.of()));
  }

  /** Whatever the table is said to be, the import writes nothing and lists just these links. */
  void assertInDoubt(String table, String... links) throws IOException {
    Existing chosen = options.existing;
    var before = Map.copyOf(graph.links);
    for (Existing existing : List.of(Existing.ASK, Existing.UPDATE, Existing.REPLACE)) {
      options.existing = existing;
      Path list = MemoryGraph.listInDoubt(catchThrowable(() -> river(table)));
      List<String> listed = new ArrayList<>();
      for (String line : Files.readAllLines(list)) {
        var row = (Map<?, ?>) JsonValues.parse(line);
        listed.add(
            "%s %s %s %s"
                .formatted(row.get("source"), row.get("type"), row.get("target"), row.get("key")));
      }
      assertThat(listed).containsExactlyInAnyOrder(links);
      assertThat(graph.links).isEqualTo(before);
    }
    options.existing = chosen;
  }

  /** Is refused, and then passes the whole list back. */
  void riverRemovingDoubts(String table) throws IOException {
    options.removeLinks = MemoryGraph.listInDoubt(catchThrowable(() -> river(table)));
    river(table);
    options.removeLinks = null;
  }

  /** A link of the table of links. */
  void canal(String source, String type, String target, String key) {
    graph.link(
        new Link(source, type, target, key, Map.of(), List.of(new Link.Origin("links", ""))));
  }

  /** A link that a program made, or a release before 0.4.0. */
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
