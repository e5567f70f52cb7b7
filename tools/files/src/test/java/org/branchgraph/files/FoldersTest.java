package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files of a folder count, and which of them are one table. */
class FoldersTest {
  private final ImportOptions options = new ImportOptions();
  @TempDir private Path dir;

  @BeforeEach
  void importTheFolder() {
    options.entities = List.of(dir);
  }

  @ParameterizedTest
  @CsvSource({
    "year=2020/a.csv, year=2021/b.csv",
    "part-0.csv, part-1.csv",
    "0123456789abcdef0123456789abcdef-0.csv, f123456789abcdef0123456789abcdef-0.csv"
  })
  void twoRowsForOneIdAreRefusedInTwoParts(String first, String second) throws IOException {
    write(first, "id,peak\ng,310\n");
    write(second, "id,peak\ng,95\n");

    assertThatThrownBy(() -> Staged.of(options))
        .hasMessageContainingAll("has other values", first, second);
  }

  @Test
  void partsOfJsonNeedNotHaveTheSameFields() throws IOException {
    write("part-0.json", "{\"id\":\"g\",\"peak\":310,\"ice\":true}");
    write("part-1.json", "{\"id\":\"g\",\"peak\":95}");

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContaining("has other values");
  }

  @ParameterizedTest
  @CsvSource({"base.csv, fixes.csv", "a/part-0.csv, b/part-0.csv"})
  void aLaterTableOverridesAnEarlierOneThatIsNamedBeforeIt(String first, String second)
      throws IOException {
    write(first, "id,peak\ng,310\n");
    write(second, "id,peak\ng,95\n");
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContaining("one by one");
    options.entities = List.of(dir.resolve(first), dir.resolve(second));

    assertThat(Staged.of(options).shown()).isEqualTo("g{peak=95}");
  }

  @ParameterizedTest
  @CsvSource({"huc=1/a.csv, huc=1/b.csv", "part-1.csv, part-2.csv"})
  void filesWithOtherColumnsAddThem(String first, String second) throws IOException {
    write(first, "id,peak\ng,310\n");
    write(second, "id,km\ng,2\n");

    assertThat(Staged.of(options).props("g")).containsKeys("peak", "km");
  }

  @Test
  void aVertexOfNeptuneSpansParts() throws IOException {
    write("part-0.csv", "~id,~label,use\ng,Dam,power\n");
    write("part-1.csv", "~id,~label,use\ng,Gauge,flood\n");
    Staged staged = Staged.of(options);

    assertThat(staged.shown()).isEqualTo("g{use=[power, flood]}");
    assertThat(staged.entities().get("g").type()).isEqualTo("Dam;Gauge");
  }

  @ParameterizedTest
  @CsvSource({"part-0.csv, part-1.csv", "base.csv, fixes.csv"})
  void aReachLiesBetweenOnePairOfJunctions(String first, String second) throws IOException {
    write(first, "id,from,to\nr,j1,j2\n");
    write(second, "id,from,to\nr,j1,j2\n");
    options.links = options.entities;
    assertThat(Staged.of(options).links()).hasSize(1);
    write(second, "id,from,to\nr,j1,j3\n");

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("'r'", first, second);
  }

  @ParameterizedTest
  @ValueSource(strings = {"g.csv~", "g.csv.bak", "g.csv.orig", "g.csv.~1~", "#g.csv#"})
  void anEditorsCopyIsNoPartOfTheData(String copy) throws IOException {
    write(copy, "id,peak\ng,310\ngone,1\n");
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll(copy, "backup");
    write("g.csv", "id,peak\ng,95\n");

    assertThat(Staged.of(options).shown()).isEqualTo("g{peak=95}");
  }

  @Test
  void aDeltaTableIsRefusedOnceItHasReplacedAFile() throws IOException {
    write("part-0.csv", "id\ngone\n");
    write("_delta_log/00000000000000000000.json", "{\"add\":{\"path\":\"part-0.csv\"}}\n");
    assertThat(Staged.of(options).shown()).isEqualTo("gone{}");
    write("part-1.csv", "id\ng\n");
    write(
        "_delta_log/00000000000000000001.json",
        "{\"add\":{\"path\":\"part-1.csv\"}}\n{\"remove\":{\"path\":\"part-0.csv\"}}\n");

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContaining("Delta Lake");
  }

  @Test
  void aFileThatAFailedDeltaWriteLeftIsRefused() throws IOException {
    write("year=2020/part-0.csv", "id\ng\n");
    write("year=2020/part-1.csv", "id\nnever committed\n");
    write(
        "_delta_log/00000000000000000000.json", "{\"add\":{\"path\":\"year=2020/part-0.csv\"}}\n");

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("part-1", "Delta Lake");
  }

  @ParameterizedTest
  @CsvSource({
    "data_0.csv, data_1.csv, ''",
    "data_2023.csv, data_2024.csv, ''",
    "north.csv, south.csv, ',note'"
  })
  void twoFilesOfAFolderDoNotOverrideEachOther(String first, String last, String more)
      throws IOException {
    write(first, "id,peak\ng,310\n");
    write(last, "id,peak" + more + "\ng,95" + more + "\n");

    assertThatThrownBy(() -> Staged.of(options))
        .hasMessageContainingAll(first, last, "'g'", "one by one");
  }

  @Test
  void filesOfAFolderMayEachAddColumns() throws IOException {
    write("peaks.csv", "id,name,peak\ng,Elbe,310\n");
    write("widths.csv", "id,name,width\ng,Elbe,95\n");

    assertThat(Staged.of(options).shown()).isEqualTo("g{name='Elbe', peak=310, width=95}");
  }

  @ParameterizedTest
  @CsvSource({"data_2023.csv, data_2024.csv", "part-0.csv, part-1.csv"})
  void filesThatAreNamedOneByOneCountInTheirOrder(String first, String last) throws IOException {
    write(first, "id,peak\nh,1\n");
    write("fix.csv", "id,peak\ng,5\n");
    write(last, "id,peak\ng,9\n");
    options.entities = List.of(dir.resolve(first), dir.resolve("fix.csv"), dir.resolve(last));

    assertThat(Staged.of(options).props("g")).containsEntry("peak", 9L);
  }

  @Test
  void aFolderHoldsNoGapOfR() throws IOException {
    write("type=NA/part-0.csv", "\"id\"\n\"g\"\n");

    assertThat(Staged.of(options).entities().get("g").type()).isEqualTo("NA");
  }

  @Test
  void onePartitionOfADeltaTableIsCheckedAgainstItsLog() throws IOException {
    write("b=1/part-0.csv", "id\ngone\n");
    write("_delta_log/00000000000000000000.json", "{\"add\":{\"path\":\"b=1/part-0.csv\"}}\n");
    options.entities = List.of(dir.resolve("b=1"));
    assertThat(Staged.of(options).entities()).hasSize(1);
    write("_delta_log/00000000000000000001.json", "{\"remove\":{\"path\":\"b=1/part-0.csv\"}}\n");

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContaining("Delta Lake");
  }

  @ParameterizedTest
  @CsvSource({
    "Hudi, .hoodie/hoodie.properties, part-0.csv, ''",
    "Hudi, .hoodie/hoodie.properties, b=1/part-0.csv, b=1",
    "Hudi, 2030/01/.hoodie_partition_metadata, 2030/01/part-0.csv, 2030",
    "Iceberg, metadata/00001-5f.metadata.json, data/part-0.csv, ''",
    "Iceberg, metadata/v2.metadata.json, data/b=1/part-0.csv, data",
    "Iceberg, metadata/v2.metadata.json.gz, data/b=1/part-0.csv, data/b=1",
    "Paimon, snapshot/snapshot-2, b=1/bucket-0/data-0.csv, b=1/bucket-0",
    "Hive, delta_0000001_0000001_0000/000000_0, base_0000001/000000_0, ''",
    "DuckLake, ducklake-0197-delete.parquet, ducklake-0196.parquet, ''",
    "_temporary, _temporary/0/task/part-1.csv, part-0.csv, ''",
    "_commits, _commits/7.log, part-0.csv, ''"
  })
  void aTableWhoseFilesMayNotBeItsRowsIsRefusedByName(
      String name, String marker, String rows, String given) throws IOException {
    write("table/" + marker, "id\nmarker\n");
    write("table/" + rows, "id\ng\n");
    Path folder = dir.resolve("table").resolve(given);
    for (Path way : List.of(folder, Files.createSymbolicLink(dir.resolve("link"), folder))) {
      options.entities = List.of(way);
      assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll(name, "one by one");
    }
    options.entities = List.of(dir.resolve("table").resolve(rows));

    assertThat(Staged.of(options).entities()).containsOnlyKeys("g");
  }

  @ParameterizedTest
  @CsvSource({
    "part-0.csv, .git/HEAD",
    "part-0.csv, .ipynb_checkpoints/look.ipynb",
    "part-0.csv, _old/part-0.csv",
    "gauges.csv, _notes/README.md",
    "base_20300101/gauges.csv, .cache/index"
  })
  void aHiddenFolderThatCannotBeATablesLogIsLeftOut(String rows, String other) throws IOException {
    write(rows, "id\ng\n");
    write(other, "id\nhidden\n");

    assertThat(Staged.of(options).shown()).isEqualTo("g{}");
  }

  @Test
  void aFileThatAStreamOfSparksDidNotCommitIsRefused() throws IOException {
    write("part-0.csv", "id\ng\n");
    write("_spark_metadata/0", "v1\n{\"path\":\"file:///t/part-0.csv\",\"action\":\"add\"}\n");
    assertThat(Staged.of(options).shown()).isEqualTo("g{}");
    write("part-1.csv", "id\nnever committed\n");

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("part-1", "Spark");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          _started_8   |                                                                  | tid-8
          _committed_8 | {"added":["part-0-tid-8-b.csv"],"removed":["part-0-tid-7-a.csv"]} | tid-7
          """)
  void aFileThatDatabricksReplacedOrDidNotCommitIsRefused(String mark, String text, String stale)
      throws IOException {
    write("part-0-tid-7-a.csv", "id\ng\n");
    write("_started_7", "");
    write("_committed_7", "{\"added\":[\"part-0-tid-7-a.csv\"],\"removed\":[]}");
    assertThat(Staged.of(options).shown()).isEqualTo("g{}");
    write("part-0-tid-8-b.csv", "id\nh\n");
    write(mark, String.valueOf(text));

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll(stale, "Databricks");
  }

  @Test
  void aDeltaTableThatRenamesItsColumnsIsRefused() throws IOException {
    write("part-0.csv", "id,col-5f\ng,1\n");
    write(
        "_delta_log/00000000000000000000.json",
        """
        {"metaData":{"configuration":{"delta.columnMapping.mode":"name"}}}
        {"add":{"path":"part-0.csv"}}
        """);

    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("Delta Lake", "columns");
  }

  @ParameterizedTest
  @CsvSource({"metadata/rivers.metadata.json", "snapshot/snapshot-1/entities.jsonl"})
  void aUsersOwnFolderBesideTheDataIsNoTablesLog(String other) throws IOException {
    write("data/rivers.csv", "id\ng\n");
    write(other, "{}");
    options.entities = List.of(dir.resolve("data"));

    assertThat(Staged.of(options).shown()).isEqualTo("g{}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          _delta_log/00000000000000000000.json | {"add":{"path":"%s","partitionValues":{"path":"x"}}}
          _spark_metadata/0                    | {"path":"file:///t/%s","action":"add"}
          """)
  void aTableThatLacksAFileOfItsLogIsRefused(String log, String entry) throws IOException {
    write("b=1/part-0.csv", "id\ng\n");
    write(log, entry.formatted("b=1/part-0.csv") + "\n" + entry.formatted("b=2/part-1.csv"));
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("part-1", "missing");
    options.entities = List.of(dir.resolve("b=1"));
    assertThat(Staged.of(options).entities()).containsOnlyKeys("g");
    write("b=2/part-1.csv", "id\nh\n");
    options.entities = List.of(dir);

    assertThat(Staged.of(options).entities()).containsOnlyKeys("g", "h");
  }

  private void write(String name, String text) throws IOException {
    Path path = dir.resolve(name);
    Files.createDirectories(path.getParent());
    Files.writeString(path, text);
  }
}
