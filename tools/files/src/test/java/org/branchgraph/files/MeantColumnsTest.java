package org.branchgraph.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An option or a name means the column that its writer meant, and a cell the value. */
class MeantColumnsTest extends RiverTables {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,type,gnis:id,flow\nx,Dam,777,3.5\n",
        "{\"id\":\"x\",\"type\":\"Dam\",\"gnis:id\":777,\"flow\":3.5}\n"
      })
  void aTagThatEndsInIdIsAPropBesideAColumnOfIds(String table) throws IOException {
    entities(table);

    assertThat(graph.entities.get("x").type()).isEqualTo("Dam");
    assertThat(graph.props("x")).isEqualTo(Map.of("gnis:id", 777L, "flow", 3.5));
  }

  @Test
  void aJsonFieldKeepsItsWholeName() throws IOException {
    entities("{\"id\":\"x\",\"survey:date\":\"2020\",\"osm:ID\":7}\n");

    assertThat(graph.props("x")).isEqualTo(Map.of("survey:date", "2020", "osm:ID", 7L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"dam:id,km\nx,2\n", "dam:ID,id\nx,2\n"})
  void neo4jsColumnOfIdsStillGivesTheIds(String table) throws IOException {
    entities(table);

    assertThat(graph.props("x")).containsEntry("dam", "x");
  }

  @Test
  void aTagThatEndsInIdIsNoKeyOfALink() throws IOException {
    options.links = files("source,target,osm:id\na,b,7\n");
    graph.load(options, Long.MAX_VALUE);

    assertThat(graph.shownLinks()).containsExactly("a>b:0{osm:id=7}");
  }

  @Test
  void twoColumnsSwapTheirNames() throws IOException {
    options.renames = Map.of("east", "north", "north", "east");
    entities("id,east,north\nx,1,2\n");

    assertThat(graph.props("x")).isEqualTo(Map.of("north", 1L, "east", 2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,corrected,flow\nx,1,99\n", "id,flow,corrected\nx,99,1\n"})
  void aColumnTakesTheNameOfOneThatIsLeftOut(String table) throws IOException {
    options.renames = Map.of("corrected", "flow");
    options.ignoredColumns = List.of("flow");
    options.textColumns = List.of("flow");
    entities(table);

    assertThat(graph.props("x")).isEqualTo(Map.of("flow", "1"));
  }

  @Test
  void aFieldThatARowLeavesOutIsNotTakenForOneInAnotherCase() throws IOException {
    options.ignoredColumns = List.of("q", "name");
    entities("{\"id\":\"x\",\"Q\":1,\"Name\":\"Aare\"}\n{\"id\":\"y\",\"Q\":2,\"q\":3}\n");

    assertThat(graph.props("x")).isEqualTo(Map.of("Q", 1L));
    assertThat(graph.props("y")).isEqualTo(Map.of("Q", 2L));
  }

  @Test
  void twoRowsForOneIdAreRefusedOnOneLineToo() {
    assertThatThrownBy(() -> entities("[{\"id\":\"x\",\"km\":1},{\"id\":\"x\",\"km\":2}]"))
        .hasMessageContaining("has other values");
  }

  @Test
  void aTableOfLinksThatWasSavedByColumnsIsRefused() throws IOException {
    options.links = files("{\"source\":[\"a\",\"b\"],\"target\":[\"b\",\"c\"]}");

    assertThatThrownBy(() -> graph.load(options, Long.MAX_VALUE))
        .hasMessageContaining("both ends are lists");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,area\nx,12.5\n", "id;area;km\nx;12.5;3\n"})
  void anotherFileDoesNotSettleADoubtfulDecimalMark(String other) {
    String doubtful = "id;area;km\ny;1.240;3,5\n";
    assertThatThrownBy(() -> entities(other, doubtful)).hasMessageContaining("1.240");
    options.decimalMark = DecimalMark.COMMA;
    assertThatThrownBy(() -> entities(other, doubtful)).hasMessageContaining("1.240");
  }

  @Test
  void aPartSettlesTheDecimalMarkOfAnother() throws IOException {
    entities("id;area\nx;12.5\n", "id;area\ny;1.240\n");

    assertThat(graph.props("y")).isEqualTo(Map.of("area", 1.24));
  }

  @Test
  void codesThatADataFrameMadeDoublesGetTheirDigits() throws IOException {
    options.textColumns = List.of("a", "b", "c");
    entities("{\"id\":\"x\",\"a\":12345678.0,\"b\":8158000.0,\"c\":0.0005}\n");

    assertThat(graph.props("x")).isEqualTo(Map.of("a", "12345678", "b", "8158000", "c", "0.0005"));
  }

  @Test
  void aGapInAListOfNumbersIsRefused() throws IOException {
    entities("id,monthly:double[]\nx,\"1.5; 3.5; \"\n");
    assertThat(graph.props("x")).isEqualTo(Map.of("monthly", List.of(1.5, 3.5)));
    assertThatThrownBy(() -> entities("id,monthly:double[]\nx,1.5;;3.5\n"))
        .hasMessageContainingAll("line 2", "monthly", "gap");
  }

  @Test
  void theUnquotedGapOfRIsNoTypeAndNoEnd() throws IOException {
    options.type = "Reach";
    river("\"id\",\"type\",\"to\"\n\"x\",\"Dam\",\"NA\"\n\"NA\",NA,NA\n");

    assertThat(links()).containsExactly("x link NA 0");
    assertThat(graph.entities.get("NA").type()).isEqualTo("Reach");
  }

  @Test
  void anEncodingForOneFileLeavesMarkedUtf8AndJsonAlone() throws IOException {
    options.encoding = ISO_8859_1;
    List<Path> files = files("", "\uFEFFid,km\nMühle,1\n", "{\"id\":\"Brücke\"}\n");
    Files.writeString(files.getFirst(), "id\nSchütz\n", ISO_8859_1);
    options.entities = files;
    graph.load(options, Long.MAX_VALUE);

    assertThat(graph.entities).containsKeys("Mühle", "Brücke", "Schütz");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,huc\na,Elbe,0101\nb,Oder,0102\nid,owner,zip\nc,Ann,02134\n",
        "id,name,huc\na,Elbe,0101\nb,Oder,0102\nname,id,zip\nAnn,c,02134\n",
        "id,2020,2021\na,1,2\nb,3,4\nid,2022,2023\nc,5,6\n"
      })
  void aSecondHeaderOfTheSameWidthIsRefused(String table) {
    assertThatThrownBy(() -> entities(table)).hasMessageContainingAll("line 4", "other columns");
  }

  @Test
  void aSecondHeaderThatNamesItsIdsOtherwiseIsRefused() {
    assertThatThrownBy(() -> entities("id,name\na,Elbe\nID,Owner\nc,Ann\n"))
        .hasMessageContaining("line 3");
  }

  @Test
  void aSecondHeaderOfLinksIsRefused() throws IOException {
    linkTable("source,target,by\na,b,Ann\nsource,a,Bob\n");
    assertThatThrownBy(() -> linkTable("source,target,by\na,b,Ann\nsource,target,via\nb,c,pipe\n"))
        .hasMessageContainingAll("line 3", "other columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,language\nx,de\ny,id\n",
        "id   name          state\nx  Elbe  SN\ny Oder BB\n",
        "id        name\nx Elbe\ny Oder\n",
        "id   name          state\nx    \"Rio Grande\"\ny    Mittellandkanal NI\n"
      })
  void rowsThatOnlyResembleThoseFaultsLoad(String table) throws IOException {
    options.entities = files(table);

    assertThat(Staged.of(options).entities()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id   name          state\nr1   Elbe          SN\nr2   Rio Grande\n",
        "id   name        state  km\nr1   Elbe        SN     1\nr2   Rio Grande         2\n",
        "id        name  state\nr1        Elbe     SN\nr2  Rio Grande\n",
        "id          state\nElbe        SN\nRio Grande\n"
      })
  void aNameWithASpaceDoesNotFillTheNextAlignedColumn(String table) {
    assertThatThrownBy(() -> entities(table)).hasMessageContainingAll("line 3", "'Rio Grande'");
  }

  @Test
  void aJsonRowWithoutATargetDoesNotTakeItsPropForOne() throws IOException {
    String rows = "{\"source\":\"a\",\"target\":\"b\",\"to\":2020}\n{\"source\":\"b\",\"to\":2021}";
    assertThatThrownBy(() -> linkTable(rows)).hasMessageContainingAll("line 2", "--target-column");
    linkTable("{\"source\":\"b\",\"target\":\"c\"}\n{\"from\":\"c\",\"to\":\"d\"}");
    options.targetColumn = "target";
    linkTable(rows);

    assertThat(graph.shownLinks()).containsExactly("a>b:0{to=2020}", "b>c:0{}", "c>d:0{}");
  }

  @Test
  void textInJsonIsReadAsNumbersOnRequest() throws IOException {
    options.numberColumns = List.of("km");
    entities("{\"id\":\"x\",\"km\":\"1.5\"}\n{\"id\":\"y\",\"props\":{\"km\":\"2\"}}\n");

    assertThat(graph.props("x")).isEqualTo(Map.of("km", 1.5));
    assertThat(graph.props("y")).isEqualTo(Map.of("km", 2.0));
    assertThatThrownBy(() -> entities("{\"id\":\"x\",\"km\":\"far\"}"))
        .hasMessageContaining("is no number");
    assertThatThrownBy(() -> entities("{\"id\":\"x\",\"km\":[\"1\"]}"))
        .hasMessageContaining("--number-column");
  }

  @Test
  void blanksInQuotesAreTextUnlessTheyStandAmongNumbers() throws IOException {
    entities("id,mark,km\nx,\"\n\",\" \"\ny,\"  \",2\n");

    assertThat(graph.props("x")).isEqualTo(Map.of("mark", "\n"));
    assertThat(graph.props("y")).isEqualTo(Map.of("mark", "  ", "km", 2L));
  }

  @Test
  void aKeyIsSpelledAsOnTheBranch() throws IOException {
    linkTable("key,source,target,q\n1.0,a,b,5\n1.5,a,b,6\n");
    linkTable("key,source,target,q\n1.0,c,d,5\n");
    options.existing = Existing.UPDATE;
    linkTable("key,source,target,q\n1.0,a,b,7\n");
    linkTable("key,source,target,q\n1.0,c,d,8\n2.5,c,d,9\n");

    assertThat(graph.shownLinks())
        .containsExactly("a>b:1.0{q=7}", "a>b:1.5{q=6}", "c>d:1{q=8}", "c>d:2.5{q=9}");
  }

  @Test
  void aNullAmongValuesIsNoObject() throws IOException {
    entities("id,flow,flow.max\nx,1.5,9.5\ny,2.5,8.5\n");
    options.existing = Existing.REPLACE;
    entities("{\"id\":\"x\",\"flow\":1.6}\n{\"id\":\"y\",\"flow\":null}\n");
    entities("{\"id\":\"x\",\"flow\":1.6}\n", "{\"id\":\"y\",\"flow\":null}\n");

    assertThat(graph.props("x")).isEqualTo(Map.of("flow", 1.6, "flow.max", 9.5));
    assertThat(graph.props("y")).isEqualTo(Map.of("flow.max", 8.5));
  }

  @Test
  void aNullThatMayBeAValueOrAnObjectIsRefused() throws IOException {
    entities("id,flow,flow.max\nx,1.5,9.5\n");
    linkTable("source,target,flow,flow.max\na,b,1.5,9.5\n");
    options.existing = Existing.REPLACE;

    assertThatThrownBy(() -> linkTable("{\"source\":\"a\",\"target\":\"b\",\"flow\":null}"))
        .hasMessageContainingAll("line 1", "'flow.max'");
    options.links = List.of();
    assertThatThrownBy(() -> entities("{\"id\":\"x\",\"flow\":null}"))
        .hasMessageContainingAll("line 1", "'flow.max'");
  }

  @Test
  void aJsonRowMaySpellItsEndAndTypeInAnotherCase() throws IOException {
    river(
        "{\"id\":\"x\",\"to\":\"y\",\"type\":\"Dam\"}\n{\"id\":\"y\",\"To\":\"a\",\"Type\":\"Weir\"}");

    assertThat(links()).containsExactly("x link y 0", "y link a 0");
    assertThat(graph.entities.get("y").type()).isEqualTo("Weir");
  }

  @ParameterizedTest
  @ValueSource(strings = {":ID", "~id"})
  void aVendorsIdsComeBeforeAJsonPropCalledId(String title) throws IOException {
    entities("{\"" + title + "\":\"x\",\"id\":7,\"km:double\":1.5}");

    assertThat(graph.props("x")).isEqualTo(Map.of("id", 7L, "km", 1.5));
  }

  @Test
  void aRenamedFieldStaysInARowThatLacksTheIgnoredOne() throws IOException {
    options.renames = Map.of("flow2", "flow");
    options.ignoredColumns = List.of("flow");
    entities("{\"id\":\"x\",\"flow\":1,\"flow2\":10}\n{\"id\":\"y\",\"flow2\":20}");

    assertThat(graph.props("y")).isEqualTo(Map.of("flow", 20L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.5;;", ";;"})
  void aGapAtTheEndOfAListIsRefused(String cell) {
    assertThatThrownBy(() -> entities("id,monthly:double[]\nx," + cell + "\n"))
        .hasMessageContainingAll("line 2", "gap");
  }

  @Test
  void jsonThatIsNoUtf8HasTheEncodingOfTheOption() throws IOException {
    options.encoding = ISO_8859_1;
    options.entities = files("id\nx\n", "");
    Files.writeString(options.entities.getLast(), "{\"id\":\"Müritz\"}\n", ISO_8859_1);
    graph.load(options, Long.MAX_VALUE);

    assertThat(graph.entities).containsKey("Müritz");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source target \nAa Ems \nDanube Inn \n",
        "no  source target\n1   Aa Ems\n100 Danube Inn\n"
      })
  void singleSpacesAlignNothing(String table) throws IOException {
    linkTable(table);

    assertThat(links()).containsExactly("Aa link Ems 0", "Danube link Inn 0");
  }

  @ParameterizedTest
  @CsvSource({"'ID,NAME',ID,Idaho", "'id,name',ID,Idaho", "'id,code',id,x280"})
  void aRowWithTheTitleOfTheIdsForItsIdLoadsOnceAnOptionSaysSo(
      String header, String id, String cell) throws IOException {
    String table = "%s\nIA,Iowa\n%s,%s\n".formatted(header, id, cell);
    assertThatThrownBy(() -> entities(table)).hasMessageContainingAll("line 3", "--one-header");
    options.oneHeader = true;
    entities(table);

    assertThat(graph.props(id)).containsValue(cell);
  }

  @Test
  void aSecondHeaderThatSharesOnlyItsIdsWithATableOfTextIsRefused() {
    assertThatThrownBy(() -> entities("id,name\na,Elbe\nid,owner\nc,Ann\n"))
        .hasMessageContaining("line 3");
  }

  @Test
  void aHubWithFractionalKeysHasItsLinksReadOnlyAFewTimes() throws IOException {
    int count = 12_000;
    var table = new StringBuilder("source,target,key\n");
    for (int i = 0; i < count; i++) {
      table.append("a,b,").append(i).append(".5\n");
      link("a", "link", "b", i + ".5");
    }
    linkTable(table.toString());

    assertThat(graph.linksRead).isLessThan(6L * count);
  }

  private void linkTable(String table) throws IOException {
    options.entities = List.of();
    options.links = files(table);
    options.missing = ImportOptions.Missing.CREATE;
    graph.load(options, Long.MAX_VALUE);
  }

  private void entities(String... tables) throws IOException {
    options.entities = files(tables);
    graph.load(options, Long.MAX_VALUE);
  }
}
