package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.client.Link;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Faults that lie far down in a file, or in a file that is no table. */
class LateFaultsTest extends RiverTables {
  @Test
  void aCellWithTwoEndsIsFoundAmongAnyNumberOfMissingEnds() throws IOException {
    options.missing = ImportOptions.Missing.SKIP;
    // Its place is the last of its range, so the other ends are examined first.
    String cell =
        IntStream.range(0, 9_000)
            .mapToObj(i -> "x1 x" + i)
            .max(Comparator.comparingInt(Fact::place))
            .orElseThrow();
    graph.put("x1", "", Map.of());
    options.links = files("source,target\n" + rows(130_000, "a,Outlet %s\n") + "b," + cell);
    assertThatThrownBy(() -> graph.load(options, 0)).hasMessageContaining("--split-ends");
  }

  @Test
  void aKeyWithANewTargetIsFoundAmongAnyNumberOfLinks() throws IOException {
    canal("a", "link", "b", "moved");
    options.missing = ImportOptions.Missing.CREATE;
    options.links = files("source,target,key\n" + rows(12_000, "a,t%1$s,k%1$s\n") + "a,z,moved\n");
    assertThatThrownBy(() -> graph.load(options, 0))
        .hasMessageContainingAll("line 12002", "may correct the link from 'a' to 'b'");
  }

  @Test
  void aSecondHeaderThatRepeatsOtherTitlesThanThatOfTheIdsIsRefused() throws IOException {
    for (String text :
        List.of(
            "id,name,county\ng1,Mill,Travis\ndam,County,Name\nd1,Burnet,High\n",
            "id,name\ng1,Mill\ndam_id,name\nd1,High\n")) {
      options.entities = files(text);
      options.oneHeader = false;
      assertThatThrownBy(() -> graph.load(options, 0))
          .hasMessageContainingAll("line 3", "--one-header");
      options.oneHeader = true;
      assertThat(graph.load(options, 0)).isEqualTo(3);
    }
  }

  @Test
  void theListOfLinksToRemoveMayBeSavedOnWindows() throws IOException {
    link("a", "link", "b", "0");
    Path list = MemoryGraph.listInDoubt(catchThrowable(() -> river("id,to\na,c\n")));
    String text = "\uFEFF" + Files.readString(list).replace("\n", "\r\n");
    options.removeLinks = Files.writeString(list, text, StandardCharsets.UTF_16LE);
    assertThatThrownBy(() -> river("id,to\na,c\n"))
        .hasMessageContainingAll(list.toString(), "UTF-8");
    Files.writeString(list, text);
    river("id,to\na,c\n");
    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void aRarePropOfLinksDecidesItsColumnsType() throws IOException {
    IntStream.range(0, 2_000).forEach(i -> graph.put("m" + i, "", Map.of()));
    graph.put("z", "", Map.of());
    graph.link(new Link("z", "link", "a", "0", Map.of("km", 1.5)));
    canals("source,target,km\na,b,3\n");
    assertThat(graph.links.get(List.of("a", "link", "b", "0")).props()).containsEntry("km", 3.0);
  }

  @Test
  void anIdThatMerelyEndsInTheLettersOfItsTitleIsARow() throws IOException {
    options.entities = files("id,type,city\nParis,City,Paris\nMadrid,City,Madrid\nMADRID,City,M\n");
    assertThat(graph.load(options, 0)).isEqualTo(3);
    options.entities = files("id,name\ng1,Mill\ndamId,name\n");
    assertThatThrownBy(() -> graph.load(options, 0)).hasMessageContaining("--one-header");
  }

  @Test
  void aSecondHeaderThatRepeatsNoTitleIsRefused() throws IOException {
    options.entities = files("id,name\ng1,Mill\ndam,county\nd1,Burnet\n");
    assertThat(catchThrowable(() -> graph.load(options, 0))).as("the refusal").isNotNull();
  }

  @Test
  void aRowOfWordsIsNoHeaderIfOtherRowsAreLikeItOrNoneFollows() throws IOException {
    for (String rows :
        List.of(
            "r1,mill\nsea,outlet\nr2,weir",
            "s1,Mill\nbay,Outlet\ns2,Weir",
            "t1,Mill\nt2,Weir\ngulf,outlet",
            "u1,Mill\nlake,lake\nu2,Weir",
            "oak,Mill\nelm,outlet\nv2,Weir")) {
      options.entities = files("id,name\n" + rows);
      assertThat(graph.load(options, 0)).isEqualTo(3);
    }
  }

  @Test
  void aTableThatASecondHeaderLeavesValidIsLoadedAsWritten() throws IOException {
    options.entities = files("id,name\nmill,old\ndam,county\nweir,kent\n");
    assertThat(graph.load(options, Long.MAX_VALUE)).isEqualTo(3);
    assertThat(graph.entities.get("dam").props()).containsEntry("name", "county");
  }

  @Test
  @KnownIssue(cause = "such a header has the bytes of a row", failsWith = "the refusal")
  void aSecondHeaderThatLooksLikeTheRowsIsRefused() throws IOException {
    options.entities = files("id,name\nmill,old\ndam,county\nweir,kent\n");
    assertThat(catchThrowable(() -> graph.load(options, 0))).as("the refusal").isNotNull();
  }

  @Test
  void aRarePropOfEntitiesDecidesItsColumnsType() throws IOException {
    IntStream.range(0, 100_000).forEach(i -> graph.put("m" + i, "Gauge", Map.of()));
    graph.put("z", "Gauge", Map.of("code", "007"));
    options.entities = files("id,type,code\nnew,Gauge,13\n");
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.entities.get("new").props()).containsEntry("code", "13");
  }

  @Test
  void soDoesThePropOfATypeThatOnlyALateRowsEntityHas() throws IOException {
    graph.put("late", "Gauge", Map.of());
    graph.put("z", "Gauge", Map.of("km", 1.5));
    options.entities = files("id,km\n" + rows(1_000, "n%s,1\n") + "late,3\n");
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.entities.get("late").props()).containsEntry("km", 3.0);
  }

  @Test
  void newRowsWithoutATypeGoByTheUntypedEntitiesThoughAnotherRowHasOne() throws IOException {
    graph.put("g", "Gauge", Map.of());
    graph.put("x", "", Map.of("late", "007", "early", "007", "gaps", "007"));
    Map<String, String> tables =
        Map.of(
            "late", "id,late\n" + rows(1_500, "late%s,13\n") + "g,14\n",
            "early", "id,early\ng,14\nearly1,13\n",
            "gaps", "id,type,gaps\nh,Gauge,14\ngaps1,,13\n");
    for (String prop : List.of("late", "early", "gaps")) {
      options.entities = files(tables.get(prop));
      graph.load(options, Long.MAX_VALUE);
      assertThat(graph.entities.get(prop + 1).props()).containsEntry(prop, "13");
    }
  }

  @Test
  void aTableOfTypedEntitiesAloneDoesNot() throws IOException {
    graph.put("007", "Gauge", Map.of());
    graph.put("x", "", Map.of("code", "007"));
    options.entities = files("id,code\n007,14\n");
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.entities.get("007").props()).containsEntry("code", 14L);
  }

  private static String rows(int count, String form) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(Collectors.joining());
  }
}
