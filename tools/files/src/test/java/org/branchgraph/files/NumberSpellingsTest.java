package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.branchgraph.files.read.Header;
import org.branchgraph.files.read.InputFile;
import org.junit.jupiter.api.Test;

/** Options that say how a number is spelled or typed hold wherever it is read. */
class NumberSpellingsTest extends MemoryImports {
  @Test
  void aNullGoesByTheChosenDecimalMark() throws IOException {
    options.nulls = List.of("-9999", "-1");
    options.decimalMark = ImportOptions.DecimalMark.COMMA;
    load(file("rows", "id;flow\na;-9.999\nb;-1.000\nc;-1,000\n"));
    assertThat(List.of(graph.props("a"), graph.props("b"), graph.props("c")))
        .containsExactly(Map.of(), Map.of("flow", -1000L), Map.of());
  }

  @Test
  void orByTheOneThatItsColumnShows() throws IOException {
    options.nulls = List.of("-9999", "-1");
    load(file("rows", "id,flow\na,-9999\nb,'-1,000'\nc,'1,234.5'\n"));
    assertThat(List.of(graph.props("a"), graph.props("b")))
        .containsExactly(Map.of(), Map.of("flow", -1000.0));
  }

  @Test
  void anIdWithAThousandsPointIsNotTheNumberOne() throws IOException {
    graph.put("1", "", Map.of());
    options.decimalMark = ImportOptions.DecimalMark.COMMA;
    assertThatThrownBy(() -> load(file("rows", "id\tkm\n1.000\t9,5\n")))
        .hasMessageContaining("thousands marks");
  }

  @Test
  void aDeclaredDoubleBesideDecimalCommasAsksForTheMark() throws IOException {
    assertThatThrownBy(() -> load(file("rows", "id;volume:double;km\na;1.200;3,5\n")))
        .hasMessageContaining("--decimal-comma");

    load(file("rows", "id;volume:double;km\na;1.200;3\n"));
    assertThat(graph.props("a")).containsEntry("volume", 1.2);
  }

  @Test
  void aDeclaredTypeHoldsInJsonToo() throws IOException {
    options.renames = Map.of("n", "n:int", "km", "km:double", "dry", "dry:bool", "x", "x:double");
    load(file("rows", "{'id':'a','n':4.0,'km':'3.5','dry':1,'props':{'x':[2]}}"));
    assertThat(graph.props("a"))
        .isEqualTo(Map.of("n", 4L, "km", 3.5, "dry", true, "x", List.of(2.0)));

    options.renames = Map.of("n", "n:int");
    assertThatThrownBy(() -> load(file("rows", "{'id':'a','n':2.5}")))
        .hasMessageContaining("integer");
  }

  @Test
  void aNewNameKeepsItsCase() throws IOException {
    options.renames = Map.of("KM", "Km:double");
    load(file("rows", "ID,KM,FLOW\na,1,2\n"));
    assertThat(graph.props("a")).isEqualTo(Map.of("Km", 1.0, "FLOW", 2L));
  }

  @Test
  void theChosenMarkFindsNoNullsInTextOrAmongDecimalPoints() throws IOException {
    options.nulls = List.of("-9999", "-999");
    options.decimalMark = ImportOptions.DecimalMark.COMMA;
    options.textColumns = List.of("code");
    load(file("rows", "id;lon;code\na;-999.000;-9.999\nb;-9.999;\nc;0.125;\n"));
    assertThat(List.of(graph.props("a"), graph.props("b")))
        .containsExactly(Map.of("code", "-9.999"), Map.of("lon", -9.999));
  }

  @Test
  void bytesStayBytesAndOnlyDigitsAreACode() throws IOException {
    graph.put("a", "", Map.of("km", "1.5"));
    options.renames = Map.of("blob", "blob:byte[]");
    load(file("rows", "{'id':'a','km':2.0,'blob':{'$bytes':'YQ=='}}"));
    assertThat(graph.props("a")).isEqualTo(Map.of("km", 2.0, "blob", ByteString.copyFromUtf8("a")));
  }

  @Test
  void rowNumbersThatAreLeftOutChangeNoName() throws IOException {
    options.entities = List.of(file("rows", ""));
    InputFile file = InputFile.all(options, new HashSet<>()).getFirst();
    Header header = Header.parseParquet(List.of("ID", "FLOW", "__index_level_0__"), file);
    header.leaveOutRowNumbers(2);
    assertThat(header.withPropNames().columns().get(1).name).isEqualTo("flow");
  }

  @Test
  void severalEndsInACellAreSpelledAsOneIs() throws IOException {
    options.sourceColumn = "id";
    options.targetColumn = "down";
    options.endSeparator = ",";
    options.missing = ImportOptions.Missing.SKIP;
    options.links = List.of(file("river", "id,down\n1,'[2.0, 3.0]'\n2,[3.0]\n3,[]\n"));
    load(options.links.getFirst());
    assertThat(graph.shownLinks()).containsExactly("1>2:0{}", "1>3:0{}", "2>3:0{}");
  }
}
