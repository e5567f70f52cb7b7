package org.branchgraph.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.branchgraph.client.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingTest {
  private static final String CLEAN = "id,type,km,gauge\n01,Reach,2.5,007\n2,Lake,3,12\n";

  private final ImportOptions options = new ImportOptions();
  @TempDir private Path dir;

  @Test
  void typesAreInferredPerColumnAndCodesStayText() throws IOException {
    Staged staged =
        entities(
            """
            id,n,x,on,code,big,gappy
            01,1,1,true,7,1,NA
            2,-2,2.5e3,FALSE,08,92233720368547758070,4
            """);
    assertThat(staged.props("01"))
        .isEqualTo(Map.of("n", 1L, "x", 1.0, "on", true, "code", "7", "big", "1"));
    assertThat(staged.props("2")).containsEntry("x", 2500.0).containsEntry("gappy", 4L);
    assertThat(staged.notes()).anyMatch(note -> note.contains("'NA' is taken as missing"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id;type;km;gauge\n01;Reach;2,5;007\n2;Lake;3;12",
        "ID,TYPE,KM,GAUGE\n01,Reach,2.5,007\n2,Lake,3,12\n",
        "Id,Type,Km,Gauge\n01,Reach,2.5,007\n2,Lake,3,12\n",
        "~ID,~LABEL,KM:DOUBLE,GAUGE\n01,Reach,2.5,007\n2,Lake,3,12\n",
        ":ID,:LABEL,KM:DOUBLE,GAUGE\n01,Reach,2.5,007\n2,Lake,3,12\n",
        "id|type|km|gauge\r\n01|Reach|2.5|007\r\n2|Lake|3|12\r\n",
        "\uFEFFID\tType\tkm\tgauge\n01\tReach\t2.5\t007\n2\tLake\t3\t12\n",
        "Reaches, 2030,,\n\nid,type,km,gauge\n,,,\n01,Reach,2.5,007\n\n2,Lake,3,12\n\n",
        "sep=;\nid;type;km;gauge;\n01;Reach;2.5;007;\n2;Lake;3;12;\n",
        "\"id\", \"type\", km , gauge\n\"01\", \"Reach\", \"2.5\", 007\n2, Lake, 3, 12\n",
        ",id,type,km,gauge\n0,01,Reach,2.5,007\n1,2,Lake,3,12\n",
        "id,type,km,gauge\n01,Reach,2.5,007\nid,type,km,gauge\n2,Lake,3,12\n2,Lake,3,12\n",
        "{\"id\":\"01\",\"type\":\"Reach\",\"km\":2.5,\"gauge\":\"007\"}\n\n"
            + "{\"id\":2,\"type\":\"Lake\",\"props\":{\"km\":3.0,\"gauge\":\"12\",\"x\":null}}"
      })
  void filesAsPeopleSaveThemGiveTheSameGraph(String text) throws IOException {
    assertThat(entities(text).entities()).isEqualTo(entities(CLEAN).entities()).hasSize(2);
  }

  @Test
  void namesThatAreMeantInCapitalsKeepThem() throws IOException {
    assertThat(entities("ID,lengthKm,Q\n1,2,3\n").props("1")).containsOnlyKeys("lengthKm", "Q");
    assertThat(entities("{\"id\":1,\"props\":{\"Q\":3}}").props("1")).containsOnlyKeys("Q");
    String flowlines = "COMID,LENGTHKM\n1,2\n";
    options.idColumn = "COMID";
    assertThat(entities(flowlines).props("1")).containsOnlyKeys("LENGTHKM");
    options.idColumn = "comid";
    assertThat(entities(flowlines).props("1")).containsOnlyKeys("lengthkm");
    options.propCase = ImportOptions.PropCase.KEEP;
    assertThat(entities(flowlines).props("1")).containsOnlyKeys("LENGTHKM");
  }

  static Stream<Arguments> badFiles() {
    return Stream.of(
        Arguments.of("name,km\na,1\n", "line 1: no column 'id'"),
        Arguments.of("id,km\na,1\nb,2,3\n", "line 3: 3 cells"),
        Arguments.of("id,km,n\na,1,1\nb,2\n", "line 3: 2 cells"),
        Arguments.of("id,km\na,1\n,2\n", "line 3: the id is empty"),
        Arguments.of("id,km\na,1\na,2\n", "line 3: the id 'a' has other values at line 2"),
        Arguments.of("id,km\na,1\nTotal,1\n", "line 3: this looks like a row of totals"),
        Arguments.of(":ID(DAM),BUILT:INT\n1,1936\n", "line 1: the header is in capitals"),
        Arguments.of("id,length\n-,km\na,1\n", "line 2: this looks like a row of units"),
        Arguments.of("id,km,km\na,1,2\n", "line 1: the column 'km' comes twice"),
        Arguments.of("id,name\na,\"open\nb,c\n", "line 2: a quote is never closed"),
        Arguments.of("id,km:int\na,1\nb,x\n", "line 3: in column 'km', 'x' is not a 64-bit"),
        Arguments.of("id;km\na;1\nb;1,234\n", "line 3: '1,234' in column 'km' can be read in more"),
        Arguments.of("id\n" + "é".repeat(257), "512 bytes"),
        Arguments.of(
            "{\"id\":\"a\"}\n{\"id\":\"b\"\n{\"id\":\"c\"}", "line 2: this is not valid JSON"),
        Arguments.of(
            "{\"id\":\"a\",\"x\":[1,null]}", "line 1: in 'x', a list of values cannot hold null"),
        Arguments.of("~id,n:Int(single)\na,1\na,2\n", "line 3: 'a' has a second value"),
        Arguments.of("id     q     r\n a     1     2\n b           3\n", "line 3: 2 cells"),
        Arguments.of("{\"id\":\"a\",\"x\":9223372036854775808}", "beyond 64 bits"),
        Arguments.of("{\"id\":\"\\ud800\"}", "is not valid text"));
  }

  @ParameterizedTest
  @MethodSource("badFiles")
  void anErrorNamesFileLineAndCause(String text, String message) {
    assertThatThrownBy(() -> entities(text))
        .isInstanceOf(BadFileException.class)
        .hasMessageStartingWith(dir.toString())
        .hasMessageContaining(message);
  }

  @Test
  void anotherEncodingIsRefusedUntilItIsNamed() throws IOException {
    options.entities = List.of(file("id,name\na,b\nc,Sauté\n".getBytes(ISO_8859_1)));
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContainingAll("line 3", "--encoding");
    options.encoding = ISO_8859_1;
    assertThat(Staged.of(options).props("c")).containsEntry("name", "Sauté");
  }

  @Test
  void gzipIsReadAndATruncatedOneRefused() throws IOException {
    Path zipped = dir.resolve("reaches.csv.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(zipped))) {
      out.write(CLEAN.getBytes(UTF_8));
    }
    options.entities = List.of(zipped);
    assertThat(Staged.of(options).entities()).containsOnlyKeys("01", "2");
    byte[] bytes = Files.readAllBytes(zipped);
    Files.write(zipped, Arrays.copyOf(bytes, bytes.length - 12));
    assertThatThrownBy(() -> Staged.of(options)).hasMessageContaining("cut short");
  }

  @Test
  void aRiverTableWithoutAHeaderGivesReachesAndLinks() throws IOException {
    options.header = false;
    options.idColumn = "1";
    options.sourceColumn = "1";
    options.targetColumn = "2";
    options.nulls = List.of("0");
    options.links = List.of(file("Reaches,,\r\n7,8,0\r\n8,0,1\r\n".getBytes(UTF_8)));
    options.entities = options.links;
    Staged staged = Staged.of(options);
    assertThat(staged.props("7")).isEqualTo(Map.of("2", 8L, "3", 0L));
    assertThat(staged.links())
        .extracting(Link::source, Link::target)
        .containsExactly(tuple("7", "8"));
  }

  @Test
  void idsThatADataFrameWroteAsDoublesAreWholeAgain() throws IOException {
    options.links = List.of(file("source,target\n1.0,2.0\n3.0,\n".getBytes(UTF_8)));
    assertThat(Staged.of(options).links())
        .extracting(Link::source, Link::target)
        .containsExactly(tuple("1", "2"));
    options.links = List.of(file("source,target\n1.0,2.0\n1.5,\n".getBytes(UTF_8)));
    assertThat(Staged.of(options).links())
        .extracting(Link::source, Link::target)
        .containsExactly(tuple("1.0", "2.0"));
  }

  @Test
  void neo4jHeadersKeepIdSpacesApart() throws IOException {
    options.links =
        List.of(file(":START_ID(Dam),:END_ID(Lake),:TYPE,at:int\n1,1,HOLDS,5\n".getBytes(UTF_8)));
    Staged staged =
        entities("no:ID(Dam),:LABEL,built,gates:int[],x:IGNORE,rdf:type\n1,Dam;Old,1936,1;2,x,y\n");
    assertThat(staged.entities().get("Dam/1").type()).isEqualTo("Dam;Old");
    assertThat(staged.props("Dam/1"))
        .isEqualTo(Map.of("no", "1", "built", "1936", "gates", List.of(1L, 2L), "rdf:type", "y"));
    assertThat(staged.links())
        .extracting(Link::source, Link::type, Link::target, Link::props)
        .containsExactly(tuple("Dam/1", "HOLDS", "Lake/1", Map.of("at", 5L)));
  }

  @Test
  void neptuneHeadersKeepAPropCalledType() throws IOException {
    options.links = List.of(file("~id,~from,~to,~label\ne1,1,1,loop\n".getBytes(UTF_8)));
    Staged staged =
        entities("~id,~label,type:String,tags:String(set)[],on:Bool\n1,port,sea,a;b\\;c,true\n");
    assertThat(staged.entities().get("1").type()).isEqualTo("port");
    assertThat(staged.props("1"))
        .isEqualTo(Map.of("type", "sea", "tags", List.of("a", "b;c"), "on", true));
    assertThat(staged.links()).containsExactly(new Link("1", "loop", "1", "e1", Map.of()));
  }

  @Test
  void parallelLinksAreCounted() throws IOException {
    options.links = List.of(file("source,target,w\na,b,1\na,b,1\na,b,2\n".getBytes(UTF_8)));
    assertThat(Staged.of(options).links())
        .extracting(Link::key, link -> link.props().get("w"))
        .containsExactlyInAnyOrder(tuple("0", 1L), tuple("0-1", 1L), tuple("0-2", 2L));
  }

  @Test
  void aVertexOfNeptunesMaySpanRows() throws IOException {
    Staged staged =
        entities(
            "~id,~label,name,n:Int,tags:String[]\nv,Dam,a,1,x;y\nw,Dam,c,,\nv,Old,b,1,\nv,Dam,,,z\n");
    assertThat(staged.shown()).isEqualTo("v{name=[a, b], n=1, tags=[x, y, z]} w{name='c'}");
    assertThat(staged.entities().get("v").type()).isEqualTo("Dam;Old");
  }

  /** pyarrow wrote the fixtures: two rows, of which the second is null but for its id. */
  @ParameterizedTest
  @ValueSource(strings = {"snappy.parquet", "zstd.parquet"})
  void parquetKeepsItsTypes(String fixture) throws IOException {
    try (var in = ReadingTest.class.getResourceAsStream(fixture)) {
      options.entities = List.of(file(in.readAllBytes()));
    }
    Staged staged = Staged.of(options);
    assertThat(staged.props("1"))
        .isEqualTo(
            Map.of(
                "gauge",
                "007",
                "km",
                2.5,
                "dry",
                true,
                "count",
                4_000_000_000L,
                "raw",
                ByteString.copyFrom(new byte[] {0, -1}),
                "flows",
                List.of(1L, 2L),
                "names",
                List.of("a", "b"),
                "day",
                "2030-01-02",
                "cost",
                1.25));
    assertThat(staged.props("2")).isEmpty();
  }

  @Test
  void aDamagedParquetFileIsNamed() throws IOException {
    try (var in = ReadingTest.class.getResourceAsStream("snappy.parquet")) {
      byte[] bytes = in.readAllBytes();
      Arrays.fill(bytes, 18, 60, (byte) -1);
      options.entities = List.of(file(bytes));
    }
    assertThatThrownBy(() -> Staged.of(options))
        .hasMessageStartingWith(dir.toString())
        .hasMessageContaining("write it again");
  }

  private Staged entities(String text) throws IOException {
    options.entities = List.of(file(text.getBytes(UTF_8)));
    return Staged.of(options);
  }

  private Path file(byte[] bytes) throws IOException {
    return Files.write(Files.createTempFile(dir, "rows", ""), bytes);
  }
}
