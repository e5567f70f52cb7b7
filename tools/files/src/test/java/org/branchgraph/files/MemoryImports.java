package org.branchgraph.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** A branch in memory, and files in which single quotes stand for double ones. */
abstract class MemoryImports {
  final MemoryGraph graph = new MemoryGraph();
  final ImportOptions options = new ImportOptions();

  @TempDir Path dir;

  void load(Path... entities) throws IOException {
    options.entities = List.of(entities);
    graph.load(options, Long.MAX_VALUE);
  }

  Path file(String name, String text) throws IOException {
    Files.createDirectories(dir.resolve(name).resolveSibling(""));
    return Files.writeString(dir.resolve(name), text.replace('\'', '"'));
  }
}
