package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.rows.LinkTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A correction that comes under another name than its table had leaves no stale link unasked. */
class TableNamesTest extends RiverTables {
  private static final String EXPORTED =
      """
      {"source":"%s","type":"link","target":"%s","key":"0","props":{},"origins":[{"table":"to:target"}]}
      """;
  private static final String EDITED_EXPORT =
      EXPORTED.formatted("a", "c") + EXPORTED.formatted("b", "c");
  private static final String CORRECTED_LINKS = "source,target\na,c\nb,c\n";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportOrTableOfLinksDoesNotForkARiverUnasked(boolean export) throws IOException {
    river("id,to\na,b\nb,c\n");

    assertThatThrownBy(() -> canals(export ? EDITED_EXPORT : CORRECTED_LINKS))
        .hasMessageContainingAll("line", "from 'a' to 'b'", "--add");
  }

  @Test
  void anEditedExportReplacesLinksByAListAndIsNotToldToTakeAName() throws IOException {
    river("id,to\na,b\nb,c\n");
    ImportOptions edited = replacing(EDITED_EXPORT);
    Throwable refusal = catchThrowable(() -> load(edited));
    assertThat(refusal).hasMessageNotContaining("--table");
    edited.removeLinks = MemoryGraph.listInDoubt(refusal);
    load(edited);
    river("id,to\na,d\n");

    assertThat(links()).containsExactly("a link d 0", "b link c 0");
  }

  @Test
  void aTableOfLinksIsAskedAboutARiversLinkAlsoOnceItHasLinksOfItsOwn() throws IOException {
    river("id,to\na,b\nb,c\n");
    canals("source,target\nb,c\n");
    ImportOptions corrected = replacing(CORRECTED_LINKS);
    assertThatThrownBy(() -> load(corrected)).hasMessageContainingAll("from 'a' to 'b'", "--table");
    corrected.table = LinkTable.PLAIN;
    load(corrected);

    assertThat(links()).containsExactly("a link b 0", "a link c 0", "b link c 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b", "d,a"})
  void aRiverWithARenamedColumnThatComesInPartsLeavesNoLinkAtAnOutlet(String firstPart)
      throws IOException {
    river("id,to\na,b\nb,c\n");
    options.targetColumn = "next";
    river("id,next\n" + firstPart + "\n");
    String whole = "id,next\n" + firstPart + "\nb,\n";
    assertInDoubt(whole, "b link c 0");
    options.existing = Existing.REPLACE_ALL;
    riverRemovingDoubts(whole + "c,\n" + (firstPart.equals("a,b") ? "d,\n" : "a,b\n"));

    assertThat(links()).contains("a link b 0").doesNotContain("b link c 0");
  }

  @Test
  void anOutletIsAskedAboutALinkFromATableOfLinks() throws IOException {
    canals("source,target\na,b\nb,c\n");

    assertInDoubt("id,to\na,b\nb,\n", "b link c 0");
  }

  @ParameterizedTest
  @CsvSource({",rivers", "rivers,"})
  void aRiverThatGainsOrLosesItsNameIsAskedAboutWhatTheOtherNameHolds(String first, String later)
      throws IOException {
    options.table = first;
    river("id,to\na,b\n");
    options.table = later;
    river("id,to\na,b\n");
    assertInDoubt("id,to\na,c\n", "a link b 0");
    riverRemovingDoubts("id,to\na,c\n");

    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void aTableOfLinksThatGainsANameIsAskedAboutWhatItsDefaultNameHolds() throws IOException {
    String table = "source,target\na,b\nb,c\n";
    canals(table);
    ImportOptions named = replacing(table);
    named.table = "canals";
    load(named);
    named.links = files(CORRECTED_LINKS);

    assertThat(Files.readAllLines(MemoryGraph.listInDoubt(catchThrowable(() -> load(named)))))
        .singleElement()
        .asString()
        .contains("\"source\":\"a\"", "\"target\":\"b\"");
  }

  @Test
  void aLinkThatStaysForAnotherTableIsMentioned() throws IOException {
    canals("source,target\na,b\n");
    river("id,to\na,b\n");
    river("id,to\na,c\n");

    assertThat(graph.notes).anySatisfy(note -> assertThat(note).contains("'a' to 'b'", "'links'"));
  }

  @Test
  void aRiverThatIsCorrectedUnderANewNameIsAskedAboutItsOldLinks() throws IOException {
    options.table = "rivers-2030";
    river("id,to\na,b\nb,c\nc,d\n");
    options.table = "rivers-2031";
    String corrected = "id,to\na,c\nb,c\nc,\n";
    assertInDoubt(corrected, "a link b 0", "c link d 0");
    assertThatThrownBy(() -> river(corrected)).hasMessageContainingAll("'rivers-2030'", "--table");
    riverRemovingDoubts(corrected);

    assertThat(links()).containsExactly("a link c 0", "b link c 0");
  }

  @Test
  void soIsOneBetweenJunctions() throws IOException {
    options.sourceColumn = "from";
    options.table = "pipes-2030";
    river("id,from,to\np,a,b\nq,b,c\n");
    options.table = "pipes-2031";

    assertInDoubt("id,from,to\np,a,c\nq,b,c\n", "a link b p");
  }

  @ParameterizedTest
  @CsvSource({"ASK, 'b,c'", "REPLACE, 'b,c'", "REPLACE, ''"})
  void soIsATableOfLinks(Existing existing, String unchanged) throws IOException {
    ImportOptions table = replacing("source,target\na,b\nb,c\n");
    table.table = "canals-2030";
    load(table);
    table.links = files("source,target\na,c\n" + unchanged);
    table.table = "canals-2031";
    table.existing = existing;
    table.removeLinks = MemoryGraph.listInDoubt(catchThrowable(() -> load(table)));
    load(table);

    assertThat(links()).containsExactly("a link c 0", "b link c 0");
  }

  @Test
  void aSecondTableIsNotAskedUnlessItIsNewAndLooksLikeACorrection() throws IOException {
    options.table = "rivers";
    river("id,to\na,b\nb,c\nc,d\n");
    options.table = "canals";
    river("id,to\na,c\n");
    options.existing = Existing.REPLACE;
    river("id,to\na,d\nb,c\nc,a\n");

    assertThat(links())
        .containsExactly("a link b 0", "a link d 0", "b link c 0", "c link a 0", "c link d 0");
  }

  private ImportOptions replacing(String table) throws IOException {
    var replacing = new ImportOptions();
    replacing.links = files(table);
    replacing.existing = Existing.REPLACE;
    return replacing;
  }

  private void load(ImportOptions chosen) throws IOException {
    graph.load(chosen, Long.MAX_VALUE);
  }
}
