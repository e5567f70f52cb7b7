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

  private void write(String name, String text) throws IOException {
    Path path = dir.resolve(name);
    Files.createDirectories(path.getParent());
    Files.writeString(path, text);
  }
}
