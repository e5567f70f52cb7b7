package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.files.export.ResultFiles;
import org.junit.jupiter.api.Test;

/** The CSV that a query writes is imported with the texts that it had, or refused. */
class QueryCsvTest extends MemoryImports {
  private static final List<String> PIECES =
      List.of("'", "'", "=", "-", "+3", "@", " ", ";", "\t", "\n", "\"", "m");

  @Test
  void randomTextsComeBack() throws IOException {
    var random = new Random(Long.getLong("sim.seed", 1));
    List<List<String>> rows =
        IntStream.range(0, 2000).mapToObj(i -> List.of("-" + i, text(random))).toList();
    Path csv = dir.resolve("result.csv");
    ResultFiles.writeCsv(List.of("id", "note"), rows.iterator(), csv);
    options.delimiter = ',';
    options.textColumns = List.of("note");

    assertThatThrownBy(() -> load(csv)).hasMessageContainingAll("line 2", "--apostrophes remove");
    options.apostrophes = ImportOptions.Apostrophes.REMOVE;
    load(csv);
    for (List<String> row : rows) {
      assertThat(graph.entities.get(row.getFirst()).props())
          .isEqualTo(Map.of("note", row.getLast()));
    }
    options.apostrophes = ImportOptions.Apostrophes.KEEP;
    load(csv);
    assertThat(graph.entities).containsKey("'-12");
  }

  @Test
  void anApostropheInTextIsKeptWithANoteUnlessItIsToGo() throws IOException {
    Path csv = Files.writeString(dir.resolve("t.csv"), "id,'@note\na,'@home' x\n'--,b\n");
    load(csv);
    assertThat(graph.entities.get("a").props()).isEqualTo(Map.of("'@note", "'@home' x"));
    assertThat(graph.entities).containsKey("'--");
    assertThat(graph.notes).anyMatch(note -> note.contains("--apostrophes remove"));

    options.apostrophes = ImportOptions.Apostrophes.REMOVE;
    load(csv);
    assertThat(graph.entities.get("--").props()).isEqualTo(Map.of("@note", "b"));
  }

  private static String text(Random random) {
    return random
        .ints(1 + random.nextInt(6), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }
}
