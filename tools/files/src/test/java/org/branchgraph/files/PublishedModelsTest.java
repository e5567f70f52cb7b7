package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.ImportOptions.Missing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables in the forms that pipe networks and river databases are published in. */
class PublishedModelsTest extends RiverTables {
  @ParameterizedTest
  @EnumSource(Existing.class)
  void aPipeDoesNotOverwriteTheJunctionOfItsNumber(Existing existing) throws IOException {
    entities("id,type,elev\n10,Junction,210\n11,Junction,205\n");
    options.type = "Pipe";
    options.sourceColumn = "from";
    options.existing = existing;

    assertThatThrownBy(() -> river("id,from,to\n10,10,11\n"))
        .hasMessageContainingAll("line 2", "'Junction'", "'Pipe'", "--retype");
  }

  @Test
  void aTypeChangesOnlyWhereThereWasNoneOrAnOptionAsks() throws IOException {
    entities("id,type\na,Gauge\n");
    entities("id,level\na,3\n");
    assertThatThrownBy(() -> entities("id,type\nx,Dam\n", "id,type\nx,Weir\n"))
        .hasMessageContainingAll("earlier file", "--retype");
    options.retype = true;
    entities("id,type\na,Weir\n");

    assertThat(graph.entities.get("a").type()).isEqualTo("Weir");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "   \t", "    ", " "})
  void commentMarksAreNotTakenForDelimiters(String gap) {
    options.idColumn = "1";
    String table = ";ID~Elev~Demand\n 10~210~0~;\n 11~205~15~;pump\n".replace("~", gap);

    assertThatThrownBy(() -> entities(table)).hasMessageContaining("--delimiter");
  }

  @Test
  void thatTableLoadsWithoutItsMarks() throws IOException {
    options.idColumn = "1";
    entities(";ID  \tElev \tPattern\n 10  \t210  \t   \t\n 11  \t205  \t2  \t\n");

    assertThat(List.of(graph.props("10"), graph.props("11")))
        .containsExactly(Map.of("Elev", 210L), Map.of("Elev", 205L, "Pattern", 2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      value = {"31 21~space", "31;21~;", "\"[31, 21]\"~,", "\"['31', '21']\"~,", "31|21~|"})
  void aCellOfSeveralEndsIsRefusedUntilAnOptionSplitsIt(String cell, String mark)
      throws IOException {
    String table = "id,to\n41," + cell + "\n31,13\n21,13\n13,\n";
    for (Missing missing : Missing.values()) {
      options.missing = missing;
      assertThatThrownBy(() -> river(table))
          .hasMessageContainingAll("line 2", "several", "--split-ends", mark);
    }
    options.endSeparator = mark.replace("space", " ");
    river(table);

    assertThat(links())
        .containsExactly("21 link 13 0", "31 link 13 0", "41 link 21 0", "41 link 31 0");
    assertThat(graph.props("41")).containsEntry("to", List.of(31L, 21L));
    assertThat(river("id,to\n41,31\n41,21\n")).isZero();
  }

  @Test
  void anEndWithASpaceMayBeOneId() throws IOException {
    options.missing = Missing.CREATE;
    river("id,to\nMill,Mill Creek\n");
    options.endSeparator = "";
    river("id,to\nc,a b\n");

    assertThat(links()).containsExactly("Mill link Mill Creek 0", "c link a b 0");
  }

  @ParameterizedTest
  @CsvSource({"a.gpkg, GeoPackage", "a.DBF, dBASE", "a.bin, binary"})
  void aBinaryFileIsToBeConverted(String name, String format) throws IOException {
    Path file = files("").getFirst().resolveSibling(name);
    options.entities = List.of(Files.write(file, new byte[] {3, 124, 10, 1, 3, 0, 0, 0, -63}));

    assertThatThrownBy(() -> graph.load(options, 0))
        .hasMessageContainingAll(format, "CSV or Parquet");
  }

  private void entities(String... tables) throws IOException {
    options.entities = files(tables);
    graph.load(options, Long.MAX_VALUE);
  }
}
