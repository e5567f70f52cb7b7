package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.branchgraph.client.Entity;
import org.branchgraph.files.export.JsonLinesWriter;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.read.SmallerGroups;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixtures come from write-fixtures.py, which lies beside them. */
class ParquetTest {
  private final ImportOptions options = new ImportOptions();
  @TempDir private Path dir;

  @Test
  void aRangeIndexIsAColumn() throws IOException {
    assertThat(read("range-index").shown()).isEqualTo("101{km=1.5} 103{km=2.5}");
  }

  @Test
  void emptyRowGroupsArePassedOver() throws IOException {
    assertThat(read("empty-group").shown()).isEqualTo("a{levels=[1]} b{levels=[2, 3]}");
    assertThat(read("no-rows").entities()).isEmpty();
  }

  @Test
  void bytesThatAreNoTextAreRefused() {
    assertThatThrownBy(() -> read("bad-id")).hasMessageContainingAll("line 2", "'id'", "UTF-8");
    assertThatThrownBy(() -> read("bad-list"))
        .hasMessageContainingAll("line 1", "'names'", "UTF-8");
  }

  @Test
  void aColumnOfDecimalsHasOneType() throws IOException {
    options.nulls = List.of("-9999.9");
    assertThatThrownBy(() -> read("decimals"))
        .hasMessageContainingAll("line 2", "'share'", "--text-column");
    options.numberColumns = List.of("share");
    assertThat(read("decimals").shown())
        .isEqualTo("1152921504606846976{share=1.0} 7{share=0.3333333333333333, slope=0.5}");
    options.textColumns = List.of("share");
    assertThat(read("decimals").props("7")).containsEntry("share", "0.333333333333333333");
  }

  @Test
  void structuresAreFlattenedAndDeeperValuesBecomeJson() throws IOException {
    Staged staged = read("nested");
    assertThat(staged.props("a"))
        .isEqualTo(
            Map.of(
                "box.x",
                1.5,
                "box.top.y",
                2L,
                "line",
                "[[1,2],[3]]",
                "gates",
                "[{\"name\":null,\"no\":1},{\"name\":\"x\",\"no\":2}]",
                "tags",
                "{\"k\":\"v\"}"));
    assertThat(staged.props("b")).isEqualTo(Map.of("line", "[]"));
    options.ignoredColumns = List.of("box", "line", "gates");
    assertThat(read("nested").props("a")).containsOnlyKeys("tags");
  }

  @Test
  void theFoldersOfAPartitionedDataSetAreColumns() throws IOException {
    Path first = copy("range-index", "set/type=Reach/huc=01/river=Big%20Run/0.parquet");
    Path second =
        copy("decimals", "set/type=Lake/huc=12/river=__HIVE_DEFAULT_PARTITION__/0.parquet");
    Files.writeString(dir.resolve("set/_SUCCESS"), "done");
    Files.writeString(first.resolveSibling(".0.parquet.crc"), "crc");
    options.numberColumns = List.of("share");
    for (List<Path> named : List.of(List.of(dir.resolve("set")), List.of(first, second))) {
      options.entities = named;
      Staged staged = Staged.of(options);
      assertThat(staged.props("101")).isEqualTo(Map.of("km", 1.5, "huc", "01", "river", "Big Run"));
      assertThat(staged.props("7")).containsEntry("huc", "12").doesNotContainKey("river");
      assertThat(staged.entities().values())
          .extracting(entity -> entity.type())
          .containsOnly("Reach", "Lake");
    }
  }

  @Test
  void durationsKeepTheirUnits() throws IOException {
    assertThatThrownBy(() -> read("durations")).hasMessageContainingAll("'month'", "period");
    options.ignoredColumns = List.of("month");
    assertThat(read("durations").shown())
        .isEqualTo(
            "a{box.n=1, box.wait='PT1H30M', lags=[PT0.001S], exact='PT0.000000001S', count=7}");
  }

  @Test
  void aListOfTargetsIsALinkToEach() throws IOException {
    options.links = List.of(copy("targets", "targets"));
    options.entities = options.links;
    options.sourceColumn = "id";
    options.targetColumn = "toid";
    assertThat(Staged.of(options).links())
        .extracting(link -> link.source() + link.target())
        .containsExactly("ab", "ac", "bc");
  }

  @Test
  void aNullIsNoStructure() throws IOException {
    var graph = new MemoryGraph();
    graph.put("b", "", Map.of("tags", "{}", "tags.count", 0L, "box.x", 1.5));
    options.entities = List.of(copy("nested", "nested"));
    options.existing = ImportOptions.Existing.REPLACE;
    graph.load(options, Long.MAX_VALUE);

    assertThat(graph.props("b")).containsOnlyKeys("line", "tags.count");
  }

  @Test
  void aColumnOfTheNullTypeMayBeAStructure() throws IOException {
    var graph = new MemoryGraph();
    graph.put("a", "", Map.of("box.x", 1.5, "km", 2L));
    options.entities = List.of(copy("null-typed", "null-typed"));
    options.existing = ImportOptions.Existing.REPLACE;
    graph.load(options, Long.MAX_VALUE);

    assertThat(graph.props("a")).containsOnlyKeys("km");
  }

  @Test
  void neo4jsIdsComeBeforeAPropCalledId() throws IOException {
    assertThat(read("neo4j").props("a")).containsOnlyKeys("uid", "id", "km");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          spark       | odd      | variant         | a{count=7, wait='PT1H30M', age='P1Y2M', box.n=1, box.lags=[PT-0.001S]}
          spark-2     | flood    | Julian          | a{built='1850-01-01'}
          fastparquet | odd      | period          | a{wait='PT30H', early='PT-1S', noon='12:00'}
          avro        | odd      | local-timestamp | a{count=7}
          arrow       | odd seen | lab.fixed_point | a{count=7, dry=true, note='x'}
          by-fastparquet | millis seconds class since | timedelta64[ms] | a{wait='PT30H', day='2020-01-02T00:00'}
          by-polars   | wide     | Int128          | a{wait='PT1H30M'}
          """)
  void aTypeThatOnlyItsWriterRecordsIsReadOrRefusedByName(
      String fixture, String unknown, String type, String rest) throws IOException {
    List<String> refused = List.of(unknown.split(" "));
    assertThatThrownBy(() -> read(fixture)).hasMessageContainingAll(type, "--ignore-column");
    for (int i = 0; i < refused.size(); i++) {
      options.ignoredColumns = refused.subList(0, i);
      assertThatThrownBy(() -> read(fixture)).hasMessageContaining("'" + refused.get(i));
    }
    options.ignoredColumns = refused;
    assertThat(read(fixture).shown()).isEqualTo(rest);
  }

  @Test
  void duckDbsInfiniteDatesAreNoDaysOfTheCalendar() throws IOException {
    assertThat(read("by-duckdb").shown())
        .isEqualTo("a{until='infinity', from='-infinity', day='9999-12-31'}");
  }

  @Test
  void aDurationThatOnlyAFoldersNameHoldsIsRefused() throws IOException {
    options.entities = List.of(copy("by-lead", "lead=5400000000/part-0.parquet"));
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("'lead'", "unit");
    options.ignoredColumns = List.of("lead");
    assertThat(Staged.of(options).shown()).isEqualTo("a{}");
  }

  @Test
  void aFolderWhoseSummaryCountsOtherRowsIsRefused() throws IOException {
    options.entities = List.of(dir);
    copy("summary", "_metadata");
    copy("summed-0", "b=1/part.0.parquet");
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("2 rows", "hold 1");
    copy("summed-1", "b=2/part.0.parquet");
    assertThat(Staged.of(options).entities()).containsOnlyKeys("a", "b");
    options.entities = List.of(dir.resolve("b=2"));
    assertThat(Staged.of(options).entities()).containsOnlyKeys("b");

    copy("summed-0", "b=2/part.1.parquet");
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("2 rows", "hold 3");
  }

  @Test
  void aSummaryOfNoFilesSaysNothing() throws IOException {
    options.entities = List.of(dir);
    copy("summed-0", "part.0.parquet");
    copy("summary-of-none", "_metadata");
    assertThat(Staged.of(options).shown()).isEqualTo("a{}");
    Files.writeString(dir.resolve("_metadata"), "surveyed in 2030");
    assertThat(Staged.of(options).shown()).isEqualTo("a{}");
  }

  @Test
  void aDecimalThatIsStoredAsTextIsRefused() throws IOException {
    for (String fixture : List.of("decimal-cockroach", "decimal-spelled")) {
      assertThatThrownBy(() -> read(fixture)).hasMessageContainingAll("'km'", "decimal as text");
    }
    assertThat(read("decimal-binary").shown()).as("digits by chance").isEqualTo("a{km=125.94}");
  }

  @Test
  void anIgnoredColumnLeavesTheOthersInTheirPlaces() throws IOException {
    options.ignoredColumns = List.of("skip");
    assertThat(read("dotted").shown()).isEqualTo("a{flow.max=2}");
    options.ignoredColumns = List.of("skip", "flow.max");
    assertThat(read("dotted").shown()).isEqualTo("a{}");
  }

  @Test
  void aFileOrAnIgnoredColumnMayBeLargerThanTheHeap() throws IOException {
    assertThat(readInSmallHeap("geometries-in-groups", "")).contains("30000 rows");
    assertThat(readInSmallHeap("geometries", "geometry")).contains("30000 rows");
  }

  @Test
  void aFileWithManyColumnsTakesLittleHeap() throws IOException {
    Path file = dir.resolve("days.parquet");
    Map<String, Object> days = new HashMap<>();
    IntStream.range(0, 1000).forEach(day -> days.put("day" + day, day / 2.0));
    try (var export = new JsonLinesWriter(file)) {
      for (int i = 0; i < 600; i++) {
        export.write(new Entity("g" + i, "Gauge", days, ByteString.EMPTY, true));
      }
      export.publish();
    }
    assertThat(readInSmallHeap(file, "")).contains("600 rows");
  }

  @Test
  void soMayARowGroup() throws IOException {
    assertThat(readInSmallHeap("geometries", "")).as("the one row group").contains("30000 rows");
  }

  @Test
  void soMayOneWhoseDictionaryHidesItsSize() throws IOException {
    assertThat(readInSmallHeap("repeated-geometry", "")).contains("30000 rows");
  }

  @Test
  void alsoIfItsFirstValuesAreSmall() throws IOException {
    assertThat(readInSmallHeap("late-geometry", "")).contains("30000 rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nested",
        "snappy",
        "zstd",
        "by-duckdb",
        "geometry-type",
        "gzip-second-version",
        "by-fastparquet",
        "by-polars",
        "decimals",
        "spark"
      })
  void aGroupThatIsCutUpKeepsItsValues(String fixture) throws IOException {
    Path path = copy(fixture, fixture);
    try (var file = FileChannel.open(path)) {
      var pieces = new SmallerGroups(file, 0, Set.of());
      assertThat(rowsOf(dev.hardwood.InputFile.of(pieces.next())))
          .isNotEmpty()
          .isEqualTo(rowsOf(dev.hardwood.InputFile.of(path)));
    }
  }

  private static List<String> rowsOf(dev.hardwood.InputFile file) throws IOException {
    List<String> cells = new ArrayList<>();
    try (var parquet = ParquetFileReader.open(file);
        var rows = parquet.rowReader()) {
      while (rows.hasNext()) {
        rows.next();
        for (SchemaNode field : parquet.getFileSchema().getRootNode().children()) {
          Object value =
              field instanceof SchemaNode.GroupNode
                  ? rows.getValue(field.name())
                  : rows.getRawValue(field.name());
          cells.add(Arrays.deepToString(new Object[] {value}));
        }
      }
    }
    return cells;
  }

  private List<String> readInSmallHeap(String fixture, String ignored) throws IOException {
    return readInSmallHeap(copy(fixture, fixture), ignored);
  }

  private static List<String> readInSmallHeap(Path file, String ignored) throws IOException {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                RowCounter.class.getName(),
                file.toString(),
                ignored)
            .redirectErrorStream(true)
            .start();
    return reader.inputReader().lines().toList();
  }

  static final class RowCounter {
    private RowCounter() {}

    static void main(String[] arguments) throws IOException {
      var options = new ImportOptions();
      options.entities = List.of(Path.of(arguments[0]));
      options.ignoredColumns = arguments[1].isEmpty() ? List.of() : List.of(arguments[1]);
      var rows = new AtomicLong();
      InputFile file = InputFile.all(options, new HashSet<>()).getFirst();
      file.open().read(_ -> rows.incrementAndGet(), _ -> {});
      System.out.println(rows + " rows");
    }
  }

  private Staged read(String fixture) throws IOException {
    options.entities = List.of(copy(fixture, fixture));
    return Staged.of(options);
  }

  private Path copy(String fixture, String name) throws IOException {
    Path path = dir.resolve(name);
    Files.createDirectories(path.getParent());
    try (var in = ParquetTest.class.getResourceAsStream(fixture + ".parquet")) {
      return Files.write(path, in.readAllBytes());
    }
  }
}
