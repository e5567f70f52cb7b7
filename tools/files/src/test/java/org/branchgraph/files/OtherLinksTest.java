package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import corrects its own links, and leaves those of other tables and of users. */
class OtherLinksTest extends RiverTables {
  @Test
  void anUnchangedRiverLeavesOtherTablesLinksBetweenTheSameEnds() throws IOException {
    options.linkTypeColumn = "kind";
    String table = "id,to,kind\na,b,flows\nb,c,canal\n";
    river(table);
    canal("a", "gauged_by", "b", "0");
    canal("a", "flows", "b", "0-1");
    assertThat(river(table)).isZero();

    canal("a", "canal", "b", "0");
    assertThat(river(table)).isZero();
  }

  @Test
  void aRowThatMovesTakesOnlyItsOwnLinkAlong() throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind\na,b,flows\n");
    canal("a", "gauged_by", "b", "0");
    canal("a", "flows", "b", "0-1");
    river("id,to,kind\na,c,flows\n");

    assertThat(links()).containsExactly("a flows b 0-1", "a flows c 0", "a gauged_by b 0");
  }

  @Test
  void aRowOfAnotherTypeChangesItsLinkInOneCommitOrIsRefusedIfThatCouldBeAnother()
      throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind\na,b,flows\n");
    assertThatThrownBy(() -> river("id,to,kind\na,b,canal\n")).hasMessageContaining("--update");
    options.existing = Existing.UPDATE;
    assertThat(river("id,to,kind\na,b,canal\n")).isOne();
    assertThat(links()).containsExactly("a canal b 0");

    canal("a", "gauged_by", "b", "0");
    river("id,to,kind\na,b,pipe\n");
    assertThat(links()).containsExactly("a gauged_by b 0", "a pipe b 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ASK", "REPLACE"})
  void aLinkKeepsAPropThatIsNamedAsAColumnOfItsReach(Existing existing) throws IOException {
    options.existing = existing;
    river("id,to,km\na,b,3\n");
    graph.link(new Link("a", "link", "b", "0", Map.of("km", 3L)));

    assertThat(river("id,to,km\na,b,3\n")).isZero();
  }

  @Test
  void aHeaderInAnotherCaseStillMovesTheLink() throws IOException {
    river("id,to\na,b\n");
    river("id,To\na,c\n");
    river("id,To\na,d\n");

    assertThat(links()).containsExactly("a link d 0");
  }

  @Test
  void theKeysOfOneFileMakeNoLinkOfAnotherTypeImported() throws IOException {
    link("a", "flows", "c", "by hand");
    options.existing = Existing.REPLACE;
    options.links =
        files("source,type,target\na,flows,b\n", "source,type,target,key\nc,feeds,d,k\n");
    graph.load(options, Long.MAX_VALUE);

    assertThat(links()).contains("a flows c by hand");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "id,to\n"})
  void anEmptyPartOfARiverMakesNoLinkImported(String empty) throws IOException {
    river("id,to\na,b\n");
    link("a", "link", "b", "by hand");
    link("a", "link", "c", "by hand");
    options.existing = Existing.REPLACE;

    assertThat(river("id,to\na,b\n", empty)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "source,type,target\n"})
  void anEmptyPartOfTypedLinksSaysNothingOfTheDefaultType(String empty) throws IOException {
    link("a", "link", "c", "0");
    options.existing = Existing.REPLACE;
    options.links = files("source,type,target\na,flows,b\n", empty);
    graph.load(options, Long.MAX_VALUE);

    assertThat(links()).containsExactly("a flows b 0", "a link c 0");
  }

  @Test
  void aFileWithoutEvenAHeaderDoesNotReplaceAllLinks() throws IOException {
    link("a", "link", "c", "0");
    options.existing = Existing.REPLACE_ALL;
    options.links = files("");

    assertThatThrownBy(() -> graph.load(options, Long.MAX_VALUE)).hasMessageContaining("empty");
  }

  @Test
  void rowsWhoseKeyIsMissingStayApart() throws IOException {
    options.links = files("source,target,key\na,b,1\na,b,NA\na,b,NA\n");
    graph.load(options, Long.MAX_VALUE);

    assertThat(links()).containsExactly("a link b 0", "a link b 0-1", "a link b 1");
  }

  @Test
  void anInterruptedCorrectionLeavesNoReachWithoutALink() throws IOException {
    river("id,to\na,b\nb,c\n");
    options.entities = options.links = files("id,to\na,c\nb,d\n");
    while (graph.load(options, 1) > 0) {
      assertThat(graph.links.values()).extracting(Link::source).contains("a", "b");
    }

    assertThat(links()).containsExactly("a link c 0", "b link d 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "up"})
  void anInterruptedCorrectionIsUndoneByTheEarlierTable(String source) throws IOException {
    options.sourceColumn = source;
    options.targetColumn = "to";
    List<Path> earlier = files("id,up,to\na,a,b\nb,b,c\n");
    options.entities = options.links = earlier;
    graph.load(options, Long.MAX_VALUE);
    List<String> before = links();
    for (int commits = 1; commits < 6; commits++) {
      options.entities = options.links = files("id,up,to\na,a,c\nb,b,d\n");
      graph.load(options, commits);
      options.entities = options.links = earlier;
      graph.load(options, Long.MAX_VALUE);
      assertThat(links()).isEqualTo(before);
    }
  }

  @Test
  void aSecondTypedRiverIsAddedBesideTheFirst() throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind\na,b,gauge\n");
    options.existing = Existing.ADD;
    river("id,to,kind\na,b,flows\n");

    assertThat(links()).containsExactly("a flows b 0", "a gauge b 0");
  }

  @Test
  void aTypedCorrectionThatIsRunAgainAfterEachCommitLeavesOtherLinks() throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind\na,b,flows\n");
    canal("a", "gauge", "b", "0");
    options.entities = options.links = files("id,to,kind\na,c,flows\n");
    while (graph.load(options, 1) > 0) {
      assertThat(links()).contains("a gauge b 0");
    }

    assertThat(links()).containsExactly("a flows c 0", "a gauge b 0");
  }

  @Test
  void aKeyedReachBetweenJunctionsChangesItsLinksTypeInOneCommit() throws IOException {
    options.sourceColumn = "from";
    options.linkTypeColumn = "kind";
    options.existing = Existing.UPDATE;
    String table = "id,from,to,key,kind\nr,a,b,k,%s\ns,b,c,l,river\nt,c,d,m,canal\n";
    river(table.formatted("river"));
    options.entities = options.links = files(table.formatted("canal"));
    while (graph.load(options, 1) > 0) {
      assertThat(links()).hasSize(3);
    }

    assertThat(links()).containsExactly("a canal b k", "b river c l", "c canal d m");
  }

  @Test
  void aRowWithAKeyMovesJustTheLinkWithThatKey() throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind,key\na,b,flows,k\n");
    link("a", "flows", "b", "by hand");
    river("id,to,kind,key\na,c,flows,k\n");
    river("id,to,kind,key\na,d,canal,k\n");

    assertThat(links()).containsExactly("a canal d k", "a flows b by hand");
  }

  @Test
  void aKeyedChannelGoesWhileItsSiblingMoves() throws IOException {
    options.linkColumns = List.of("key", "km");
    river("id,to,key,km\na,b,left,1\na,b,right,2\n");
    river("id,to,key,km\na,c,right,2\n");

    assertThat(links()).containsExactly("a link c right");
  }

  @Test
  void aCorrectionWithoutTheColumnOfKeysMovesTheLink() throws IOException {
    river("id,to,key\na,b,k\n");
    river("id,to\na,c\n");

    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void aReachBetweenJunctionsMovesTheLinkWithItsKey() throws IOException {
    for (String end : List.of("b", "c")) {
      options.entities =
          options.links = files("id,source,target,key\nr,a,b,k\ns,a," + end + ",l\n");
      graph.load(options, Long.MAX_VALUE);
    }

    assertThat(links()).containsExactly("a link b k", "a link c l");
  }

  @Test
  void aRiverLosesOneOfTwoChannelsToTheSameReach() throws IOException {
    options.linkColumns = List.of("q");
    river("id,to,q\na,b,1\na,b,2\n");
    river("id,to,q\na,b,2\n");

    assertThat(graph.shownLinks()).containsExactly("a>b:0-1{q=2}");
  }

  @Test
  void aRiverLosesOneOfTwoChannelsThatDifferInType() throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind\na,b,flows\na,b,canal\nb,c,canal\n");
    river("id,to,kind\na,b,flows\nb,c,canal\n");

    assertThat(links()).containsExactly("a flows b 0", "b canal c 0");
  }

  @Test
  void aTypedRowLeavesAnotherTypesLinkWithItsKey() throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind,key\na,b,flows,0\n");
    canal("a", "gauge", "b", "0");
    river("id,to,kind,key\na,c,flows,0\n");

    assertThat(links()).containsExactly("a flows c 0", "a gauge b 0");
  }

  @Test
  void anUnchangedRiverLeavesLinksWithAllOfItsColumns() throws IOException {
    river("id,to,km,name\na,b,1,Aare\n");
    graph.link(new Link("a", "link", "b", "0", Map.of("km", 1L, "name", "Aare")));
    graph.link(new Link("a", "link", "b", "0-1", Map.of("km", 7L, "name", "Canal")));
    options.keepLinksInDoubt = true;

    assertThat(river("id,to,km,name\na,b,1,Aare\n")).isZero();
  }

  @Test
  void aRiverComesBesideLinksThatTheSameCommandLists() throws IOException {
    canal("a", "link", "d", "0");
    options.sourceColumn = "id";
    options.entities = files("id,to\na,b\n");
    options.links = List.of(options.entities.getFirst(), files("id,to\na,d\n").getFirst());
    graph.load(options, Long.MAX_VALUE);

    assertThat(links()).containsExactly("a link b 0", "a link d 0");
  }

  @Test
  void aNewReachBetweenJunctionsLeavesALinkThatHasItsIdForAKey() throws IOException {
    canal("a", "link", "b", "7");
    options.sourceColumn = "from";
    options.existing = Existing.REPLACE;
    river("id,from,to\n7,a,c\n");

    assertThat(links()).containsExactly("a link b 7", "a link c 7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ASK", "ADD", "REPLACE"})
  void aReachBetweenJunctionsLeavesACanalBetweenThem(Existing existing) throws IOException {
    graph.link(new Link("a", "link", "b", "0", Map.of("capacity", 5L)));
    options.sourceColumn = "from";
    options.existing = existing;
    river("id,from,to\nr,a,b\n");
    river("id,from,to,key\ns,a,b,k\n");
    river("id,from,to\nr,a,c\n");

    assertThat(graph.shownLinks()).containsExactly("a>b:0{capacity=5}", "a>b:k{}", "a>c:r{}");
  }

  @Test
  void theReachZeroDoesNotTakeACanalThatHasItsKey() throws IOException {
    canal("a", "link", "b", "0");
    options.sourceColumn = "from";
    river("id,from,to\n0,a,b\n");
    river("id,from,to\n0,a,c\n");

    assertThat(links()).containsExactly("a link b 0", "a link c 0");
  }

  @Test
  void aReachThatMovesBesideAnEarlierReleasesReachLeavesItsLink() throws IOException {
    earlierReach("r", "c", Map.of("id", "r"));
    earlierReach("s", "b", Map.of("id", "s", "km", 2L));
    options.removeLinks =
        files("{\"source\":\"a\",\"type\":\"link\",\"target\":\"c\",\"key\":\"0\"}").getFirst();
    river("id,from,to,km\nr,a,b,1\n");
    river("id,from,to,km\nr,a,c,1\n");

    assertThat(graph.shownLinks()).containsExactly("a>b:0{id=s, km=2}", "a>c:r{}");
  }

  @Test
  void aReachBetweenJunctionsKeepsItsLinkWhenItsKeyChanges() throws IOException {
    options.sourceColumn = "from";
    options.linkColumns = List.of("loss");
    river("id,from,to,loss\nr,a,b,0.5\n");
    options.linkColumns = List.of();
    for (String table : List.of(",key\nr,a,b,k", ",key\nr,a,b,l", "\nr,a,b")) {
      river("id,from,to" + table);
      assertThat(graph.links.values())
          .singleElement()
          .satisfies(link -> assertThat(link.props()).containsKey("loss"));
    }
  }

  @Test
  void aReachWhoseKeyIsNoPropLeavesItsNeighboursLink() throws IOException {
    options.sourceColumn = "from";
    options.linkColumns = List.of("key");
    river("id,from,to,key\nr,a,b,2\ns,a,b,1\nt,b,c,1\n");
    river("id,from,to,key\nt,b,d,1\n");
    river("id,from,to,key\nr,a,c,1\ns,a,b,1\n");

    assertThat(links()).containsExactly("a link b 1", "a link c 1", "b link d 1");
  }

  @Test
  void aReachLeavesALinkWhoseKeyIsItsIdIfItHasAnotherKey() throws IOException {
    options.sourceColumn = "from";
    river("id,from,to,key\n1,a,b,2\n2,a,b,1\n");
    assertThat(river("id,from,to,key\n1,a,b,2\n")).isZero();
    river("id,from,to,key\n1,a,c,1\n");

    assertThat(links()).containsExactly("a link b 1", "a link c 1");
  }

  @Test
  void anEndThatANumberWouldRespellIsText() throws IOException {
    options.sourceColumn = "from";
    options.missing = ImportOptions.Missing.CREATE;
    river("id,from,to\nr,2.10,2.11\n");
    assertThat(graph.props("r")).isEqualTo(Map.of("from", "2.10", "to", 2.11));
    river("id,from,to\nr,2.1,2.11\n");

    assertThat(links()).containsExactly("2.1 link 2.11 r");
  }

  private void earlierReach(String id, String to, Map<String, Object> copies) {
    options.sourceColumn = "from";
    graph.put(id, "", Map.of("from", "a", "to", to));
    graph.link(new Link("a", "link", to, "0", copies));
  }
}
