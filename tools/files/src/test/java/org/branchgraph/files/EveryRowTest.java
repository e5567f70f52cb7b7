package org.branchgraph.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.branchgraph.client.Entity;
import org.branchgraph.files.export.JsonLinesWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row is loaded as it is, or the file is refused before anything is written. */
class EveryRowTest {
  private final MemoryGraph graph = new MemoryGraph();
  private final ImportOptions options = new ImportOptions();
  @TempDir private Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#columns: name, id\nid,name\na,x\nb,\"y\n#z\"\n",
        "id,name\n# see,\"notes\na,x\n  # or,\"these\nb,\"y\n#z\"\n",
        "\uFEFFid,name\na,x\n\uFEFF# south\nid,name\n\uFEFFb,\"y\n#z\"\n"
      })
  void commentsAndTheMarksOfJoinedFilesMakeNoDifference(String text) throws IOException {
    options.comment = "#";
    load(text);
    assertThat(graph.entities).containsOnlyKeys("a", "b");
    assertThat(graph.props("b")).isEqualTo(Map.of("name", "y\n#z"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name\na,x\nid,name,river\nb,y,r\nc,z,r\nd,z,r\n",
        "id,name\na,x\nname,id\ny,b\n",
        "id,name\na,x\nID,Name\n"
      })
  void joinedFilesWithOtherColumnsAreRefused(String text) {
    assertThatThrownBy(() -> load(text)).hasMessageContaining("separate files");
  }

  @ParameterizedTest
  @ValueSource(chars = {'\t', ' ', ','})
  void aCarriageReturnInALastCellSwallowsNoRow(char delimiter) throws IOException {
    load("id,note\na,\"moved\r\"\nb,\nc,\"old\rweir\"\n".replace(',', delimiter));
    assertThat(Stream.of("a", "b", "c").map(graph::props))
        .containsExactly(Map.of("note", "moved\r"), Map.of(), Map.of("note", "old\rweir"));
  }

  @Test
  void aFirstRowIsNoFormatRowIfOthersLookLikeIt() throws IOException {
    load("id\tnext\n1N\t2N\n2N\tsea\n");
    assertThat(graph.entities).containsOnlyKeys("1N", "2N");
    load("# Sections\nid\tnext\n3N\t2S\n2S\tsea\n4N\t2S\n");
    assertThat(graph.entities).containsKey("3N");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,km,m3/s", "id,length unit,flow unit", "code,km,m3/s"})
  void aRowOfUnitsIsRefusedWithoutBracketsToo(String units) {
    assertThatThrownBy(() -> load("id,length,flow\n" + units + "\na,NA,<0.5\nb,NA,>3\n"))
        .hasMessageContaining("line 2: this looks like a row of units");
  }

  @Test
  void aFormatRowUnderCommentsIsOneWhateverALaterCellLooksLike() throws IOException {
    load("# Wells\nid\tname\n5s\t50s\na\tMill\nb\t2S\n");
    assertThat(graph.entities).containsOnlyKeys("a", "b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Flows from source to target\nsource target\na b\nb c\n",
        "source,target\nsource,mid\nmid,sea\n",
        "from,to\nrhein/1,dam/a\nrhein/2,rhein/3\n"
      })
  void titlesAndRowsMayUseTheWordsOfHeadersAndUnits(String text) throws IOException {
    options.missing = ImportOptions.Missing.CREATE;
    options.links = List.of(file(text));
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.links).hasSize(2);
  }

  @Test
  void aColumnOfUnitsIsData() throws IOException {
    load("id,unit\nlength,km\nflow,degC\n");
    assertThat(graph.entities).containsOnlyKeys("length", "flow");
  }

  @Test
  void whatFollowsAGzipMemberIsAnotherOrIsRefused() throws IOException {
    Path file = dir.resolve("rows.csv.gz");
    for (String member : List.of("id\na\n", "b\n")) {
      try (var out = new GZIPOutputStream(Files.newOutputStream(file, CREATE, APPEND))) {
        out.write(member.getBytes(UTF_8));
      }
    }
    Files.write(file, new byte[512], APPEND);
    load(file);
    assertThat(graph.entities).containsOnlyKeys("a", "b");

    Files.writeString(file, "c\n", APPEND);
    assertThatThrownBy(() -> load(file)).hasMessageContaining("cut short or damaged");
  }

  @Test
  void aFolderIsReadThroughSymbolicLinksAndHidesNoTable() throws IOException {
    Path parts = Files.createDirectory(dir.resolve("parts"));
    Path moved = Files.createDirectory(dir.resolve("moved"));
    Files.writeString(parts.resolve("north.csv"), "id\na\n");
    Files.writeString(parts.resolve("_SUCCESS"), "");
    Files.writeString(moved.resolve("south.csv"), "id\nb\n");
    Files.createSymbolicLink(parts.resolve("basin=2"), moved);
    Files.createSymbolicLink(Files.createDirectory(parts.resolve(".venv")).resolve("up"), dir);
    load(Files.createSymbolicLink(dir.resolve("current"), parts));
    assertThat(graph.entities).containsOnlyKeys("a", "b");

    Path loop = Files.createSymbolicLink(parts.resolve("up"), dir);
    assertThatThrownBy(() -> load(parts)).hasMessageContaining("a folder above it");
    Files.delete(loop);
    Files.writeString(parts.resolve("_west.csv"), "id\nc\n");
    assertThatThrownBy(() -> load(parts)).hasMessageContainingAll("_west.csv", "rename");
  }

  @Test
  void aTableMayHaveAsManyColumnsAsAnEntityMayHavePropsAndNoMore() throws IOException {
    load(columns("p", 50_000));
    assertThat(graph.props("a")).hasSize(50_000);

    assertThatThrownBy(() -> load(columns("q", 1))).hasMessageContainingAll("line 2", "50,000");
    graph.entities.clear();
    assertThatThrownBy(() -> load(columns("p", 50_001)))
        .hasMessageContainingAll("line 2", "50,000");
  }

  @Test
  void aLinkWithTooLargePropsIsRefused() throws IOException {
    String large = "x".repeat(9 << 20);
    options.missing = ImportOptions.Missing.CREATE;
    options.links = List.of(file("source,target,p,q\na,b,%s,%s\n".formatted(large, large)));
    assertThatThrownBy(() -> graph.load(options, Long.MAX_VALUE))
        .hasMessageContainingAll("line 2", "16 MiB");
  }

  @Test
  void anIntegerInJsonStaysOneBesideOtherEntitiesCodes() throws IOException {
    graph.put("a", "", Map.of("v", "12"));
    load("{\"id\":\"b\",\"v\":14}");
    assertThat(graph.props("b")).isEqualTo(Map.of("v", 14L));
  }

  @Test
  void anExportedPropMayBeNamedAsTheMarkOfBytes() throws IOException {
    var entity = new Entity("a", "", Map.of("$bytes", "AAE="), ByteString.EMPTY, true);
    Path file = dir.resolve("entities.jsonl");
    try (var writer = new JsonLinesWriter(file)) {
      writer.write(entity);
      writer.publish();
    }
    load(file);
    assertThat(graph.entities.get("a")).isEqualTo(entity);
  }

  @Test
  void aSecondExportToOneFileIsRefusedAndSpoilsNothing() throws IOException {
    Path file = dir.resolve("entities.jsonl");
    try (var first = new JsonLinesWriter(file)) {
      first.write(new Entity("a", "", Map.of(), ByteString.EMPTY, false));
      assertThatThrownBy(() -> new JsonLinesWriter(file)).hasMessageContaining("another export");
      first.publish();
    }
    load(file);
    assertThat(graph.entities).containsOnlyKeys("a");
  }

  private static String columns(String prefix, int count) {
    String titles =
        IntStream.range(0, count).mapToObj(i -> "," + prefix + i).collect(Collectors.joining());
    return "id" + titles + "\na" + ",1".repeat(count) + "\n";
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ""), text);
  }

  private void load(String text) throws IOException {
    load(file(text));
  }

  private void load(Path path) throws IOException {
    options.entities = List.of(path);
    graph.load(options, Long.MAX_VALUE);
  }
}
