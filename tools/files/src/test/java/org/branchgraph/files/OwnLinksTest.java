package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Link;
import org.branchgraph.client.Link.Origin;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A link stores the tables that list it, so each finds its own whatever became of the props. */
class OwnLinksTest extends RiverTables {
  @ParameterizedTest
  @ValueSource(strings = {"id,to\na,\n", "id,to\na,b\n"})
  void aReachWhosePropIsGoneKeepsNoLinkThatItsRowsGaveUp(String table) throws IOException {
    river("id,to\na,b\na,c\n");
    forgetProps("a");
    river(table);

    assertThat(links()).isSubsetOf("a link b 0").hasSize(table.contains("b") ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"id,to,a link c 0", "to,id,c link a 0"})
  void aRowWhosePropIsGoneDoesNotDoubleItsLink(String source, String target, String moved)
      throws IOException {
    options.sourceColumn = source;
    options.targetColumn = target;
    river("id,to\na,b\n");
    forgetProps("a");
    river("id,to\na,c\n");

    assertThat(links()).containsExactly(moved);
  }

  @Test
  void aRowMovesItsLinkThoughItsPropWasChangedOrIsLeftOut() throws IOException {
    river("id,to\na,b\n");
    graph.put("a", "", Map.of("to", "c"));
    river("id,to\na,c\n");
    assertThat(links()).containsExactly("a link c 0");

    options.ignoredColumns = List.of("to");
    river("id,to\na,d\n");
    assertThat(links()).containsExactly("a link d 0");
  }

  @ParameterizedTest
  @CsvSource({"UPDATE,b", "ADD,d"})
  void aFileOfOnlySomeRowsRemovesNoChannel(Existing existing, String far) throws IOException {
    options.linkColumns = List.of("share");
    river("id,to,share\na,b,1\na,c,2\n");
    options.existing = existing;

    assertThatThrownBy(() -> river("id,to,share\na," + far + ",3\n"))
        .hasMessageContainingAll("line 2", "fewer rows than");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ASK", "REPLACE"})
  void aKeyedOutletLosesItsLinkThoughNoRowHasItsTypeAnyMore(Existing existing) throws IOException {
    options.linkTypeColumn = "kind";
    options.linkColumns = List.of("key");
    river("id,to,kind,key\na,b,pumps,k\n");
    options.existing = existing;
    river("id,to,kind,key\na,,,\n");

    assertThat(links()).isEmpty();
  }

  @Test
  void replacingAllReachesRemovesTheLinkOfADeletedOne() throws IOException {
    options.sourceColumn = "from";
    options.type = "Reach";
    river("id,from,to\nr,a,b\ns,b,c\n");
    graph.entities.remove("s");
    options.existing = Existing.REPLACE_ALL;
    river("id,from,to\nr,a,b\n");

    assertThat(links()).containsExactly("a link b r");
  }

  @ParameterizedTest
  @CsvSource({"true,'c,d'", "false,'c,d'", "false,'a,'"})
  void aReachThatLostItsPropsOrWasDeletedLeavesNoLinkBetweenOtherJunctions(
      boolean deleted, String ends) throws IOException {
    options.sourceColumn = "from";
    river("id,from,to\n7,a,b\n8,a,b\n");
    forgetProps("7");
    graph.entities.keySet().removeIf(id -> deleted && id.equals("7"));
    river("id,from,to\n7," + ends + "\n");

    assertThat(links())
        .isEqualTo(
            ends.endsWith("d") ? List.of("a link b 8", "c link d 7") : List.of("a link b 8"));
  }

  @Test
  void aReachThatMovesBetweenJunctionsReadsOnlyTheirLinks() throws IOException {
    options.sourceColumn = "from";
    river("id,from,to\nr,a,b\n");
    for (int i = 0; i < 100; i++) {
      link("d", "link", "a", "far " + i);
    }
    graph.linksRead = 0;
    river("id,from,to\nr,b,c\n");

    assertThat(graph.linksRead).isLessThan(100);
    assertThat(links()).contains("b link c r").doesNotContain("a link b r");
  }

  @ParameterizedTest
  @CsvSource({"1,true", "0,false"})
  void aKeyedReachWhosePropsAreGoneDoesNotLeaveItsLink(String key, boolean keyIsProp)
      throws IOException {
    options.sourceColumn = "from";
    options.linkColumns = keyIsProp ? List.of() : List.of("key");
    String table = "id,from,to,key\n7,%s," + key + "\n8,b,c," + key + "\n";
    river(table.formatted("a,b"));
    forgetProps("7");
    river(table.formatted("c,d"));

    assertThat(links()).containsExactly("b link c " + key, "c link d " + key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k1", "0"})
  void aReachWhoseKeyIsNoPropDoesNotDoubleItsLinkWhenThatChanges(String key) throws IOException {
    options.sourceColumn = "from";
    options.linkColumns = List.of("key");
    String table = "id,from,to,key\nr,a,b,%s\ns,a,b,k2\n";
    river(table.formatted(key));
    river(table.formatted("k9"));

    assertThat(links()).containsExactly("a link b k2", "a link b k9");
  }

  @Test
  void twoReachesWithOneLinkBothHaveToGiveItUp() throws IOException {
    options.sourceColumn = "from";
    river("id,from,to,key\nr,a,b,k\ns,a,b,k\n");
    river("id,from,to,key\nr,a,c,k\n");
    assertThat(links()).containsExactly("a link b k", "a link c k");

    river("id,from,to,key\ns,a,d,k\n");
    assertThat(links()).containsExactly("a link c k", "a link d k");
  }

  @ParameterizedTest
  @CsvSource({"true,',km',',2'", "false,',km',',2'", "true,'',''", "false,'',''"})
  void aRowThatMovesLeavesTheLinkThatATableOfLinksHasToo(
      boolean riverFirst, String title, String cell) throws IOException {
    if (riverFirst) {
      river("id,to,km\na,b,5\n");
    }
    canals("source,target" + title + "\na,b" + cell + "\n");
    river("id,to,km\na,b,5\n");
    river("id,to,km\na,c,5\n");

    assertThat(graph.shownLinks())
        .containsExactly(cell.isEmpty() ? "a>b:0{}" : "a>b:0{km=2}", "a>c:0{}");
  }

  @Test
  void aSharedLinkGoesWithTheLastTableThatListsIt() throws IOException {
    for (String name : List.of("rivers", "canals")) {
      replace(name, "a,b\n");
    }
    assertThat(graph.links.values())
        .flatMap(Link::origins)
        .map(Origin::table)
        .containsExactly("canals", "rivers");
    replace("rivers", "a,c\n");
    assertThat(links()).containsExactly("a link b 0", "a link c 0");
    replace("canals", "a,d\n");
    assertThat(links()).containsExactly("a link c 0", "a link d 0");
  }

  @Test
  void aNamedRiverKeepsItsLinksThroughANewColumnAndLinkType() throws IOException {
    options.table = "main stem";
    river("id,to\na,b\n");
    options.targetColumn = "next";
    options.linkType = "flows_to";
    river("id,next\na,c\n");

    assertThat(links()).containsExactly("a flows_to c 0");
  }

  @Test
  void aColumnThatNamesTheNextReachByChanceHoldsNoLink() throws IOException {
    river("id,to,outlet,up\n1,2,3,\n2,3,3,1\n3,,3,2\n");
    river("id,to,outlet,up\n1,3,3,\n2,1,3,1\n");

    assertThat(links()).containsExactly("1 link 3 0", "2 link 1 0");
  }

  @Test
  void anExportBringsItsLinksOriginsAndAddsNone() throws IOException {
    String row =
        "{\"source\":\"a\",\"type\":\"link\",\"target\":\"%s\",\"key\":\"0\",\"props\":{}%s}\n";
    canals(row.formatted("b", ",\"origins\":[{\"table\":\"to:target\"}]") + row.formatted("d", ""));
    assertThat(graph.shownLinks()).containsExactly("a>b:0{}", "a>d:0{}");
    assertInDoubt("id,to\na,c\n", "a link d 0");
    options.keepLinksInDoubt = true;
    river("id,to\na,c\n");

    assertThat(links()).containsExactly("a link c 0", "a link d 0");
    assertThatThrownBy(() -> canals(row.formatted("b", ",\"origins\":[7]")))
        .hasMessageContainingAll("line 1", "origin");
  }

  private void replace(String name, String rows) throws IOException {
    options.table = name;
    options.existing = Existing.REPLACE;
    options.links = files("source,target\n" + rows);
    graph.load(options, Long.MAX_VALUE);
  }
}
