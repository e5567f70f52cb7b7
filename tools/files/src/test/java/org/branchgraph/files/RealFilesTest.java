package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.ImportOptions.Quotes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files as R, pandas, spreadsheets, Spark and Fortran write them: the right value, or a refusal.
 */
class RealFilesTest {
  private static final Consumer<ImportOptions> PLAIN = _ -> {};
  private static final Consumer<ImportOptions> FIRST_COLUMN = options -> options.idColumn = "1";
  private static final Consumer<ImportOptions> NO_HEADER =
      FIRST_COLUMN.andThen(options -> options.header = false);

  private final ImportOptions options = new ImportOptions();
  @TempDir private Path dir;

  static Stream<Arguments> clearFiles() {
    return Stream.of(
        row(
            "id,q\n7,1\n8.0,2\n4e+05,3\n1.0E7,4\n",
            PLAIN,
            "7{q=1} 8{q=2} 400000{q=3} 10000000{q=4}"),
        row("id\n4.120000000000000000e+08\n007\n", PLAIN, "412000000{} 007{}"),
        row("id\n12\u00A0104\n7\n", PLAIN, "12104{} 7{}"),
        row("id,q,r\na,INF,nan\nb,INF,inf\n", PLAIN, "a{q='INF', r=NaN} b{q='INF', r=Infinity}"),
        row("id,q,r\na,\"NA\",NA\nb,\"NA\",2\n", PLAIN, "a{q='NA'} b{q='NA', r=2}"),
        row("id,q,r\na,\" \",\" 1.5\"\nb,\"7\",\"12.5 \"\n", PLAIN, "a{r=1.5} b{q=7, r=12.5}"),
        row(
            "id,q\na,14\nb,5a1b2c3d-0000-4000-8000-00000000000a\n",
            PLAIN,
            "a{q='14'} b{q='5a1b2c3d-0000-4000-8000-00000000000a'}"),
        row("id,up\nA,0\nB,0\nC,A\n", nulls("0"), "A{up='0'} B{up='0'} C{up='A'}"),
        row("# id,q\n1,2\n", FIRST_COLUMN, "1{q=2}"),
        row("# made today\n# id q\n1 2\n", PLAIN, "1{q=2}"),
        row("feature_id,203006010000\n1,0.5\n", FIRST_COLUMN, "1{203006010000=0.5}"),
        row("  id   n   to\n   1   0\n   2   1    1\n", PLAIN, "1{n=0} 2{n=1, to=1}"),
        row(
            "{\"id\":\"a\",\"at\":[[1.10,2],{\"y\":null}]}",
            PLAIN,
            "a{at='[[1.1,2],{\"y\":null}]'}"),
        row("#\tid\n1\ta\n", PLAIN, "a{#=1}"),
        row("id\n1.0\n1.10\n", PLAIN, "1.0{} 1.10{}"),
        row("id\n12e4\nbeef\n12E456\n", PLAIN, "12e4{} beef{} 12E456{}"),
        row(
            "id,q\na,15e3\nb,17\nc,+2\nd,\u22121\n",
            PLAIN,
            "a{q=15000.0} b{q=17.0} c{q=2.0} d{q=-1.0}"),
        row("id,q\na,NA\nb,NA\n", PLAIN, "a{} b{}"),
        row("id,q\na,007\nb,NA\nc,12\n", PLAIN, "a{q='007'} b{} c{q='12'}"),
        row("\"id\",\"q\"\n\"a\",\"x\"\n\"b\",NA\n\"c\",\"NA\"\n", PLAIN, "a{q='x'} b{} c{q='NA'}"),
        row("id,q\na,-9999.0\nb,-9.999e3\nc,0.0\n", nulls("-9999", "0"), "a{} b{} c{q=0.0}"),
        row("id;q\na;-9999,0\nb;0,5\n", nulls("-9999"), "a{} b{q=0.5}"),
        row("{\"id\":\"a\",\"q\":-9999,\"r\":-9999.0}", nulls("-9999.0"), "a{}"),
        row("id,q\na,-3.4028234663852886e+38\n", nulls("-3.4028235e38"), "a{}"),
        row("id,type\na,NA\n", nulls("NA"), "a{}"),
        row("id;q;r\na;0,5;1,240\n", PLAIN, "a{q=0.5, r=1.24}"),
        row("id;q;r\na;0.5;1.240\n", PLAIN, "a{q=0.5, r=1.24}"),
        row("id;q\na;1.234,5\nb;1\u00A0234,5\n", PLAIN, "a{q=1234.5} b{q=1234.5}"),
        row(
            "reach,down,km\nwb-1,wb-2,1.5,\nwb-2,,2.5,\n",
            FIRST_COLUMN,
            "wb-1{down='wb-2', km=1.5} wb-2{km=2.5}"),
        row("101 103 0\n103 0 2\n", NO_HEADER, "101{2=103, 3=0} 103{2=0, 3=2}"),
        row("    99   103\n   103     0\n", NO_HEADER, "99{2=103} 103{2=0}"),
        row("1;4,5\n2;6,25\n", NO_HEADER, "1{2=4.5} 2{2=6.25}"),
        row(
            "id   name      km\n--   ----      --\na    \"Big Run\"  2\n",
            PLAIN,
            "a{name='Big Run', km=2}"),
        row("id q r\na  2\nb 1 \n", PLAIN, "a{r=2} b{q=1}"),
        row(
            "# a 6\" gauge\n#\nid\tname\n15s\t50s\n01\t\"Old\" Mill\n# more\nid\tname\n15s\t50s\n02\tRun\n",
            PLAIN,
            "01{name='\"Old\" Mill'} 02{name='Run'}"),
        row(
            "id,name\na,\"the \\\"Narrows\\\", c:\\\\\"\n",
            PLAIN,
            "a{name='the \"Narrows\", c:\\'}"),
        row(
            "id,name\na,\"c:\\\"\nb,\"one\ntwo, three\"\n",
            PLAIN,
            "a{name='c:\\'} b{name='one\ntwo, three'}"),
        row("{\"id\":\"a\",\"box\":{\"x\":1,\"y\":{\"z\":2}}}", PLAIN, "a{box.x=1, box.y.z=2}"),
        row(
            "a,1,x\n",
            o -> {
              o.header = false;
              o.columns = List.of("id", "q", "skip");
              o.ignoredColumns = List.of("skip");
            },
            "a{q=1}"),
        row("COMID,q,q\na,1,2\n", o -> o.renames = Map.of("COMID", "id", "3", "r"), "a{q=1, r=2}"));
  }

  @ParameterizedTest
  @MethodSource("clearFiles")
  void aFileWithOneReadingGetsIt(String text, Consumer<ImportOptions> given, String expected)
      throws IOException {
    given.accept(options);
    assertThat(entities(text).shown()).isEqualTo(expected);
  }

  static Stream<Arguments> unclearCells() {
    return Stream.of(
        doubt(
            "id,q\na,1.5\nb,<0.1\nc,2\n",
            PLAIN,
            "line 3: '<0.1'",
            "--null",
            nulls("<0.1"),
            "a{q=1.5} b{} c{q=2.0}"),
        doubt(
            "id,q\na,-\nb,-\nc,2\n", PLAIN, "line 2: '-'", "--null", nulls("-"), "a{} b{} c{q=2}"),
        doubt(
            "id,q\na,true\nb,maybe\n",
            PLAIN,
            "line 3: 'maybe'",
            "--text-column",
            text("q"),
            "a{q='true'} b{q='maybe'}"),
        doubt(
            "id,q\na,1.5\nb,02\n",
            PLAIN,
            "line 3: '02'",
            "--number-column",
            number("q"),
            "a{q=1.5} b{q=2.0}"),
        doubt("id,q\na,12E4\n", PLAIN, "line 2: '12E4'", "--text-column", text("q"), "a{q='12E4'}"),
        doubt(
            "id;q;r\na;4,5;1.240\n",
            PLAIN,
            "line 2: '1.240'",
            "--decimal-comma",
            o -> o.decimalMark = DecimalMark.COMMA,
            "a{q=4.5, r=1240}"),
        doubt(
            "id,q\na,\"1,240\"\n",
            PLAIN,
            "line 2: '1,240'",
            "--decimal-point",
            o -> o.decimalMark = DecimalMark.POINT,
            "a{q=1240}"),
        doubt(
            "id\n4.12346E+11\n",
            PLAIN,
            "line 2: the id '4.12346E+11'",
            "--number-column",
            number("id"),
            "412346000000{}"),
        doubt(
            "id\n15e3\n7\n",
            PLAIN,
            "line 2: the id '15e3'",
            "--number-column",
            number("id"),
            "15000{} 7{}"),
        doubt(
            "id\nwb-1\n17.0\n",
            PLAIN,
            "line 3: the id '17.0'",
            "--text-column",
            text("id"),
            "wb-1{} 17.0{}"),
        doubt(
            "id\n\"1,234\"\n",
            PLAIN,
            "line 2: the id '1,234'",
            "--number-column",
            number("id"),
            "1234{}"));
  }

  static Stream<Arguments> unclearLayouts() {
    return Stream.of(
        doubt(
            "id\tname\tq\na\t\"\t1\nb\t\"\t2\n",
            PLAIN,
            "line 2: the quoted cell",
            "--quotes none",
            o -> o.quotes = Quotes.NONE,
            "a{name='\"', q=1} b{name='\"', q=2}"),
        doubt(
            "wb-1,wb-2\nwb-2,wb-3\n",
            FIRST_COLUMN,
            "line 1: 'wb-1,wb-2'",
            "--no-header",
            NO_HEADER,
            "wb-1{2='wb-2'} wb-2{2='wb-3'}"),
        doubt(
            "a,1\nid,q\nb,2\n",
            PLAIN,
            "line 1: 'a,1'",
            "--skip-lines 1",
            o -> o.skipLines = 1,
            "b{q=2}"),
        doubt(
            "Reach 1\nReach 2\n",
            NO_HEADER,
            "line 1: 'Reach 1'",
            "--delimiter",
            o -> o.delimiter = ',',
            "Reach 1{} Reach 2{}"),
        doubt(
            "a,x;y\n",
            NO_HEADER,
            "line 1: 'a,x;y'",
            "--delimiter",
            o -> o.delimiter = ',',
            "a{2='x;y'}"),
        doubt(
            "id,q\na,1\n#b,2\n",
            PLAIN,
            "line 3: '#b'",
            "--comment",
            o -> o.comment = "#",
            "a{q=1}"),
        doubt(
            ",id\nAlder,a\n",
            PLAIN,
            "line 2: a column",
            "--rename",
            o -> o.renames = Map.of("1", "name"),
            "a{name='Alder'}"),
        doubt(
            "{\"id\":\"a\",\"q\":1e999}",
            PLAIN,
            "line 1: in 'q', '1e999'",
            "quotes",
            o -> o.ignoredColumns = List.of("q"),
            "a{}"));
  }

  @ParameterizedTest
  @MethodSource({"unclearCells", "unclearLayouts"})
  void aFileWithTwoReadingsNamesTheOptionThatDecides(
      String text,
      Consumer<ImportOptions> given,
      String place,
      String option,
      Consumer<ImportOptions> answer,
      String expected)
      throws IOException {
    given.accept(options);
    assertThatThrownBy(() -> entities(text))
        .isInstanceOf(BadFileException.class)
        .hasMessageContainingAll(place, option);
    answer.accept(options);
    assertThat(entities(text).shown()).isEqualTo(expected);
  }

  @Test
  void thePartsOfATableGetOneType() throws IOException {
    assertThat(entities("id,gauge,q,r\na,01,1,NA\n", "id,q,gauge,r\nb,2.5,12,3\n").shown())
        .isEqualTo("a{gauge='01', q=1.0} b{q=2.5, gauge='12', r=3}");
    assertThatThrownBy(() -> entities("id,q\na,1\nb,2\n", "id,q\nc,dry\n"))
        .hasMessageContaining("line 2: 'dry'");
    assertThat(entities("id,code\na,1\n", "id,code,km\nb,x,2\n").shown())
        .isEqualTo("a{code=1} b{code='x', km=2}");
  }

  @Test
  void neo4jsIdColumnMayGiveTheLabel() throws IOException {
    Staged staged = entities("no:ID{label:Reach, id-type:long};:LABEL\n1;\n2;Reach\n3;Dry\n");
    assertThat(staged.entities().values())
        .extracting(entity -> entity.type())
        .containsExactly("Reach", "Reach", "Reach;Dry");
    assertThat(staged.props("1")).isEqualTo(Map.of("no", 1L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,toid,type\n1,2,flowpath\n2,,nexus\n",
        "id,toid,type\n1,2.0,flowpath\n2,NA,nexus\n",
        "id,toid,type\n1,2e+00,flowpath\n2,0.0,nexus\n",
        "  id  toid  type\n   1     2  flowpath\n   2     0  nexus\n",
        "{\"id\":1,\"toid\":2,\"type\":\"flowpath\"}\n{\"id\":2,\"type\":\"nexus\"}"
      })
  void aRiverTablesTypeDescribesItsReaches(String text) throws IOException {
    options.nulls = List.of("0");
    Staged staged = river(text);
    assertThat(staged.entities().values())
        .extracting(entity -> entity.type())
        .containsExactly("flowpath", "nexus");
    assertThat(staged.links()).containsExactly(new Link("1", "flows_to", "2", "0", Map.of()));
  }

  @Test
  void aLinkTypeThatNoRowWouldGetIsRefused() throws IOException {
    options.linkType = "flows_to";
    options.links = List.of(file("source,target,type\na,b,canal\nb,c,\n"));
    assertThat(Staged.of(options).links())
        .extracting(Link::type)
        .containsExactly("canal", "flows_to");
    options.links = List.of(file("source,target,type\na,b,canal\n"));
    assertThatThrownBy(() -> Staged.of(options))
        .hasMessageContainingAll("line 2", "--link-type-column");
    options.sourceColumn = "source";
    assertThat(Staged.of(options).links()).extracting(Link::type).containsExactly("flows_to");
  }

  @Test
  void aRiverThatSplitsHasARowForEachChannel() throws IOException {
    String table = "id,toid,km,share\na,b,1.5,0.75\na,c,1.5,0.25\nb,,2.5,\nc,,3.5,\n";
    assertThatThrownBy(() -> river(table)).hasMessageContainingAll("line 3", "--link-column");
    options.linkColumns = List.of("share");
    Staged staged = river(table);
    assertThat(staged.shown()).isEqualTo("a{toid=[b, c], km=1.5} b{km=2.5} c{km=3.5}");
    assertThat(staged.links())
        .extracting(link -> link.props().get("share"))
        .containsExactly(0.75, 0.25);
  }

  @Test
  void tabsThatAlignTheColumnsLoseNoLinksSilently() throws IOException {
    options.header = false;
    options.sourceColumn = "1";
    options.targetColumn = "2";
    options.links = List.of(file("101\t\t103\n102\t\t103\n"));
    assertThatThrownBy(() -> Staged.of(options))
        .hasMessageContaining("line 1: column '2' is empty in every row");
  }

  @Test
  void aMistypedColumnIsRefused() {
    assertThatThrownBy(() -> river("{\"id\":1,\"to_id\":2}"))
        .hasMessageContaining("no row has 'toid'");
    options.ignoredColumns = List.of("geom");
    assertThatThrownBy(() -> river("id,toid,geometry\n1,,x\n")).hasMessageContaining("'geom'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0,x\nc,d,0.5,y", "1e+00,x\nc,d,NA,y", "1,x\nc,d,007,y"})
  void aLinksKeyDoesNotDependOnItsColumnsTypes(String rest) throws IOException {
    options.links = List.of(file("source,target,share,name\na,b,1,x\n"));
    String key = Staged.of(options).links().getFirst().key();
    options.links = List.of(file("source,target,share,name\na,b," + rest));
    assertThat(Staged.of(options).links().getFirst().key()).isEqualTo(key);
  }

  private static Arguments row(String text, Consumer<ImportOptions> given, String expected) {
    return arguments(text, given, expected);
  }

  private static Arguments doubt(
      String text,
      Consumer<ImportOptions> given,
      String place,
      String option,
      Consumer<ImportOptions> answer,
      String expected) {
    return arguments(text, given, place, option, answer, expected);
  }

  private static Consumer<ImportOptions> nulls(String... markers) {
    return options -> options.nulls = List.of(markers);
  }

  private static Consumer<ImportOptions> text(String column) {
    return options -> options.textColumns = List.of(column);
  }

  private static Consumer<ImportOptions> number(String column) {
    return options -> options.numberColumns = List.of(column);
  }

  private Staged river(String text) throws IOException {
    options.sourceColumn = "id";
    options.targetColumn = "toid";
    options.linkType = "flows_to";
    options.links = List.of(file(text));
    options.entities = options.links;
    return Staged.of(options);
  }

  private Staged entities(String... texts) throws IOException {
    options.entities = new ArrayList<>();
    for (String text : texts) {
      options.entities.add(file(text));
    }
    return Staged.of(options);
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ""), text);
  }
}
