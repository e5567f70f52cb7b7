package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where the branch does not show that a link is a row's alone, the user decides. */
class DoubtfulLinksTest extends RiverTables {
  @ParameterizedTest
  @ValueSource(strings = {"id,to\na,\n", "id,to\na,b\n"})
  void aReachWhosePropIsGoneKeepsNoLinkThatItsRowsGaveUp(String table) throws IOException {
    river("id,to\na,b\na,c\n");
    forgetProps("a");
    assertNeedsAnOption(table);
    options.existing = Existing.REPLACE;
    river(table);

    assertThat(links()).isSubsetOf("a link b 0").hasSize(table.contains("b") ? 1 : 0);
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

  @Test
  void aKeyedRowKnowsItsLinkThoughNoRowHasItsTypeAnyMore() throws IOException {
    options.linkTypeColumn = "kind";
    options.linkColumns = List.of("key");
    river("id,to,kind,key\na,b,flows,k\n");
    link("a", "monitors", "b", "by hand");
    options.existing = Existing.UPDATE;
    river("id,to,kind,key\na,b,pumps,k\n");
    assertThat(links()).containsExactly("a monitors b by hand", "a pumps b k");

    graph.links.remove(List.of("a", "pumps", "b", "k"));
    assertThatThrownBy(() -> river("id,to,kind,key\na,c,pumps,k\n"))
        .hasMessageContainingAll("line 2", "'monitors'", "which keep it");
    options.existing = Existing.REPLACE;
    river("id,to,kind,key\na,c,pumps,k\n");
    assertThat(links()).containsExactly("a monitors b by hand", "a pumps c k");
  }

  @Test
  @ExpectedToFail("It may as well be a user's link")
  void aKeyedOutletLosesItsLinkThoughNoRowHasItsTypeAnyMore() throws IOException {
    options.linkTypeColumn = "kind";
    options.linkColumns = List.of("key");
    river("id,to,kind,key\na,b,pumps,k\n");
    options.existing = Existing.REPLACE;
    river("id,to,kind,key\na,,,\n");

    assertThat(links()).isEmpty();
  }

  @Test
  @ExpectedToFail("Without its reach, the key may as well be a user's")
  void replacingAllReachesRemovesTheLinkOfADeletedOne() throws IOException {
    options.sourceColumn = "from";
    options.type = "Reach";
    river("id,from,to\nr,a,b\ns,b,c\n");
    graph.entities.remove("s");
    graph.links.values().removeIf(link -> link.target().equals("s"));
    options.existing = Existing.REPLACE_ALL;
    river("id,from,to\nr,a,b\n");

    assertThat(links()).containsExactly("a link b r");
  }

  @Test
  void aReachWithoutItsLinkTakesNoneOfAnotherType() throws IOException {
    options.sourceColumn = "from";
    options.linkTypeColumn = "kind";
    graph.put("r", "", Map.of("from", "a", "to", "b"));
    link("a", "monitors", "b", "by hand");
    options.existing = Existing.REPLACE;
    river("id,from,to,kind,key\nr,a,b,flows,k\n");

    assertThat(links()).containsExactly("a flows b k", "a monitors b by hand");
  }

  @Test
  void replacingAllReachesLeavesALinkThatBearsNoReachsId() throws IOException {
    options.sourceColumn = "from";
    options.type = "Reach";
    river("id,from,to\nr,a,b\ns,b,c\n");
    link("a", "link", "d", "by hand");
    options.existing = Existing.REPLACE_ALL;
    river("id,from,to\nr,a,b\n");

    assertThat(links()).containsExactly("a link b r", "a link d by hand");
  }

  @Test
  void aKeyedReachThatBecomesAnOutletIsKnownByItsKey() throws IOException {
    river("id,to,key\na,b,k\n");
    graph.put("a", "", Map.of("to", "c"));

    assertNeedsAnOption("id,to,key\na,,k\n");
  }

  @Test
  void anOutletWithAnotherTablesLinkNeedsTheSameOptionEachTime() throws IOException {
    river("id,to\na,b\n");
    link("a", "link", "c", "0");
    for (int run = 0; run < 2; run++) {
      assertNeedsAnOption("id,to\na,\n");
      options.existing = Existing.ADD;
      river("id,to\na,\n");
      assertThat(links()).containsExactly("a link c 0");
    }
  }

  @Test
  @ExpectedToFail("This is also an unchanged outlet with a canal, which needs no option")
  void aReachWhosePropIsGoneLosesTheLinkThatAUserGaveAProp() throws IOException {
    river("id,to\na,b\n");
    graph.link(new Link("a", "link", "b", "0", Map.of("loss", 0.5)));
    forgetProps("a");

    assertNeedsAnOption("id,to\na,\n");
  }

  @Test
  void anOutletWithAUsersLinkNeedsNoOption() throws IOException {
    river("id,to\na,b\n");
    link("a", "link", "c", "by hand");
    link("a", "gauge", "c", "0");
    river("id,to\na,\n");

    assertThat(links()).containsExactly("a gauge c 0", "a link c by hand");
  }

  @ParameterizedTest
  @CsvSource({"true,to", "false,to", "true,'to,km'"})
  void aRowThatMovesLeavesTheLinkThatATableOfLinksGaveProps(boolean riverFirst, String columns)
      throws IOException {
    String table = "id," + columns + "\na,%s" + (columns.contains("km") ? ",5\n" : "\n");
    if (riverFirst) {
      river(table.formatted("b"));
    }
    canals("source,target,km\na,b,2\n");
    river(table.formatted("b"));
    assertNeedsAnOption(table.formatted("c"));
    options.existing = Existing.ADD;
    river(table.formatted("c"));

    assertThat(graph.shownLinks()).containsExactly("a>b:0{km=2}", "a>c:0{}");
  }

  @Test
  @ExpectedToFail("Without props a table of links leaves no trace on the link that a row has too")
  void aRowThatMovesLeavesTheLinkThatATableOfLinksHasToo() throws IOException {
    river("id,to\na,b\n");
    canals("source,target\na,b\n");
    river("id,to\na,c\n");

    assertThat(links()).containsExactly("a link b 0", "a link c 0");
  }

  @Test
  void anEarlierReleasesCopiesDoNotHoldALinkBack() throws IOException {
    graph.put("a", "", Map.of("to", "b", "km", 2L, "name", "Aare"));
    graph.link(new Link("a", "link", "b", "0", Map.of("km", 2.0, "name", "Aare")));
    river("id,to\na,c\n");

    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void aFileThatIsImportedForTwoColumnsKeepsTheLinkThatOneStillNames() throws IOException {
    for (String column : List.of("down", "diversion")) {
      options.targetColumn = column;
      river("id,down,diversion\na,b,b\n");
    }
    options.targetColumn = "down";
    assertNeedsAnOption("id,down,diversion\na,c,b\n");
    options.existing = Existing.ADD;
    river("id,down,diversion\na,c,b\n");

    assertThat(links()).containsExactly("a link b 0", "a link c 0");
  }

  @Test
  void aColumnOfUpstreamEndsHoldsALinkUntilItIsCorrectedToo() throws IOException {
    river("id,to,up\na,b,\nb,,a\nc,,\n");
    assertNeedsAnOption("id,to,up\na,c,\n");
    river("id,to,up\na,c,\nb,,d\nc,,a\n");

    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void aColumnThatNamesTheNextReachByChanceHoldsNoLink() throws IOException {
    river("id,to,outlet,km\n1,2,3,2\n2,3,3,7\n3,,3,9\n");
    river("id,to,outlet,km\n1,3,3,2\n2,1,3,7\n");

    assertThat(links()).containsExactly("1 link 3 0", "2 link 1 0");
  }

  @ParameterizedTest
  @CsvSource({"7,'c,d'", "0,'c,d'", "7,'c,'"})
  void aReachWhosePropsAreGoneDoesNotLeaveItsLinkBetweenOtherJunctions(String key, String ends)
      throws IOException {
    options.sourceColumn = "from";
    graph.put("7", "", Map.of());
    graph.link(new Link("a", "link", "b", key, key.equals("0") ? Map.of("id", 7L) : Map.of()));
    String table = "id,from,to\n7," + ends + "\n";
    for (Existing existing : List.of(Existing.ASK, Existing.UPDATE, Existing.REPLACE)) {
      options.existing = existing;
      assertThatThrownBy(() -> river(table))
          .hasMessageContainingAll("line 2", "from 'a' to 'b'", "link --remove", "--add");
    }
    graph.links.clear();
    link("a", "link", "b", "8");
    river(table);

    assertThat(links())
        .isEqualTo(
            ends.endsWith("d") ? List.of("a link b 8", "c link d 7") : List.of("a link b 8"));
  }

  @Test
  void aReachBetweenJunctionsThatLosesAnEndAndItsPropLosesItsLink() throws IOException {
    options.sourceColumn = "from";
    river("id,from,to\n7,a,b\n");
    forgetProps("7");
    assertNeedsAnOption("id,from,to\n7,a,\n");
    options.existing = Existing.REPLACE;
    river("id,from,to\n7,a,\n");

    assertThat(links()).isEmpty();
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
    assertThatThrownBy(() -> river(table.formatted("c,d")))
        .hasMessageContainingAll("line 2", "from 'a' to 'b'", "link --remove", "--add");
    graph.links.remove(List.of("a", "link", "b", key));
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
    assertNeedsAnOption(table.formatted("k9"));
    options.existing = Existing.REPLACE;
    river(table.formatted("k9"));

    assertThat(links()).containsExactly("a link b k2", "a link b k9");
  }

  private void canals(String table) throws IOException {
    var canals = new ImportOptions();
    canals.links = files(table);
    graph.load(canals, Long.MAX_VALUE);
  }
}
