package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A link that stores no table, or one that this may have been, goes only if the user names it. */
class DoubtfulLinksTest extends RiverTables {
  @Test
  void anEarlierReleasesRiverIsRepeatedFreelyAndCorrectedByAList() throws IOException {
    river("id,to\na,b\nb,c\nc,d\n");
    forgetOrigins();
    assertThat(river("id,to\na,b\nb,c\nc,d\n")).isZero();

    String corrected = "id,to\na,c\nb,\nc,d\n";
    assertInDoubt(corrected, "a link b 0", "b link c 0");
    riverRemovingDoubts(corrected);
    river("id,to\na,d\n");
    assertThat(links()).containsExactly("a link d 0", "c link d 0");
  }

  @Test
  void onlyTheLinksInDoubtThatTheListNamesGo() throws IOException {
    river("id,to\na,b\nb,c\nc,d\n");
    forgetOrigins();
    String corrected = "id,to\na,c\nb,\nc,d\n";
    Path list = MemoryGraph.listInDoubt(catchThrowable(() -> river(corrected)));
    String ofA =
        Files.readAllLines(list).stream()
            .filter(line -> line.contains("\"a\""))
            .findFirst()
            .orElseThrow();
    String listed = "{\"source\":\"c\",\"type\":\"link\",\"target\":\"d\",\"key\":\"0\"}";
    options.removeLinks = Files.write(list, List.of(ofA, "", listed));
    river(corrected);

    assertThat(links()).containsExactly("a link c 0", "b link c 0", "c link d 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,link,b,0", "{\"source\":\"a\",\"target\":\"b\"}"})
  void aListThatNamesNoLinksIsRefused(String line) throws IOException {
    options.removeLinks = files("\n" + line).getFirst();

    assertThatThrownBy(() -> river("id,to\na,b\n")).hasMessageContaining("line 2");
  }

  @Test
  void aTableThatAdoptsItsOldLinksIsCorrectedWithoutAList() throws IOException {
    river("id,to\na,b\n");
    forgetOrigins();
    options.adopt = true;
    river("id,to\na,b\n");
    options.adopt = false;
    river("id,to\na,c\n");

    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void aUsersLinkWithTheKeyZeroIsNotReplaced() throws IOException {
    link("a", "link", "c", "0");
    options.existing = Existing.REPLACE;
    options.links = files("source,target\na,b\n");
    assertThatThrownBy(() -> graph.load(options, Long.MAX_VALUE))
        .hasMessageContainingAll("from 'a' to 'c'", "--remove-links");
    options.keepLinksInDoubt = true;
    graph.load(options, Long.MAX_VALUE);
    options.links = files("source,target\na,d\n");
    graph.load(options, Long.MAX_VALUE);

    assertThat(links()).containsExactly("a link c 0", "a link d 0");
  }

  @Test
  void aUsersLinkDoesNotBecomeATablesBecauseARowListsIt() throws IOException {
    link("a", "link", "b", "0");
    river("id,to\na,b\n");

    assertInDoubt("id,to\na,c\n", "a link b 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLinkThatAUserGaveAPropIsLeftToTheUser(boolean propIsGone) throws IOException {
    river("id,to\na,b\n");
    graph.link(new Link("a", "link", "b", "0", Map.of("loss", 0.5)));
    if (propIsGone) {
      forgetProps("a");
    }
    assertInDoubt("id,to\na,\n", "a link b 0");
    riverRemovingDoubts("id,to\na,\n");

    assertThat(links()).isEmpty();
  }

  @Test
  void anOutletWithALinkInDoubtNeedsTheSameOptionEachTime() throws IOException {
    river("id,to\na,b\n");
    link("a", "link", "c", "0");
    for (int run = 0; run < 2; run++) {
      assertInDoubt("id,to\na,\n", "a link c 0");
      options.existing = Existing.ADD;
      river("id,to\na,\n");
      assertThat(links()).containsExactly("a link c 0");
    }
  }

  @Test
  void aLinkWhoseKeyOrTypeTheTableCouldNotGiveIsInNoDoubt() throws IOException {
    river("id,to\na,b\n");
    link("a", "link", "c", "by hand");
    link("a", "link", "d", "kc1185a5c5e9fc54");
    link("a", "gauge", "c", "0");
    river("id,to\na,\n");

    assertThat(links())
        .containsExactly("a gauge c 0", "a link c by hand", "a link d kc1185a5c5e9fc54");
  }

  @Test
  void anOldImportsLinkIsInDoubtThoughItsKeyNoLongerHashesItsProps() throws IOException {
    river("id,to\na,\nb,\nc,\n");
    graph.link(new Link("a", "link", "b", "a022e44a803bc39f", Map.of("share", 7.0)));

    assertInDoubt("id,to\na,c\n", "a link b a022e44a803bc39f");
    riverRemovingDoubts("id,to\na,c\n");
    assertThat(links()).containsExactly("a link c 0");
  }

  @ParameterizedTest
  @EnumSource(names = {"ASK", "REPLACE", "REPLACE_ALL"})
  void aTableOfLinksDoesNotPassOverSuchALinkEither(Existing existing) throws IOException {
    river("id,to\na,\nb,\nc,\n");
    graph.link(new Link("a", "link", "b", "a022e44a803bc39f", Map.of("share", 7.0)));
    link("b", "link", "c", "0");
    var table = new ImportOptions();
    table.existing = existing;
    table.links = files("source,target,share\na,c,1.0\nb,c,\n");

    assertThatThrownBy(() -> graph.load(table, Long.MAX_VALUE))
        .hasMessageContaining("from 'a' to 'b'");
  }

  @Test
  void anyKeyMayBeThatOfATableWithAColumnOfKeys() throws IOException {
    options.linkTypeColumn = "kind";
    options.linkColumns = List.of("key");
    river("id,to,kind,key\na,b,flows,k\n");
    link("a", "monitors", "b", "by hand");
    assertInDoubt("id,to,kind,key\na,b,pumps,k\n", "a monitors b by hand");
    options.existing = Existing.UPDATE;
    options.keepLinksInDoubt = true;
    river("id,to,kind,key\na,b,pumps,k\n");

    assertThat(links()).containsExactly("a monitors b by hand", "a pumps b k");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,to,key\na,,k\n", "id,to\na,c\n"})
  void anEarlierReleasesKeyedLinkIsInDoubtWithOrWithoutTheColumn(String table) throws IOException {
    river("id,to,key\na,b,k\n");
    forgetOrigins();

    assertInDoubt(table, "a link b k");
  }

  @Test
  void aParallelLinkWithJustTheRiversColumnsIsNotTakenForAChannel() throws IOException {
    options.linkColumns = List.of("q");
    river("id,to,q\na,b,1\n");
    graph.link(new Link("a", "link", "b", "0-1", Map.of("q", 7L)));
    assertInDoubt("id,to,q\na,c,1\n", "a link b 0-1");
    options.existing = Existing.ADD;
    river("id,to,q\na,c,1\n");

    assertThat(graph.shownLinks()).containsExactly("a>b:0-1{q=7}", "a>c:0{q=1}");
  }

  @ParameterizedTest
  @CsvSource({"7,'c,d'", "0,'c,d'", "7,'c,'"})
  void anOldLinkBetweenJunctionsIsFoundThoughItsReachsPropsAreGone(String key, String ends)
      throws IOException {
    options.sourceColumn = "from";
    graph.put("7", "", Map.of());
    link("a", "link", "b", key);
    link("a", "link", "b", "8");

    assertInDoubt("id,from,to\n7," + ends + "\n", "a link b " + key);
  }

  @Test
  void anOldLinkBetweenJunctionsMayHaveAnyKeyIfItsTableHasKeys() throws IOException {
    options.sourceColumn = "from";
    options.linkColumns = List.of("key");
    river("id,from,to,key\n7,a,b,1\n8,b,c,1\n");
    forgetOrigins();

    assertInDoubt("id,from,to,key\n7,c,d,2\n8,b,c,1\n", "a link b 1");
  }

  @Test
  void ofTheFirstReleasesParallelReachesEachGetsALinkOfItsOwn() throws IOException {
    options.sourceColumn = "from";
    for (String reach : List.of("r", "s")) {
      graph.put(reach, "", Map.of("from", "a", "to", "b"));
      graph.link(new Link("a", "link", "b", reach.equals("r") ? "0" : "0-1", Map.of("id", reach)));
    }
    riverRemovingDoubts("id,from,to\nr,a,b\ns,a,c\n");

    assertThat(links()).containsExactly("a link b r", "a link c s");
  }

  @Test
  void replacingAllReachesLeavesALinkWithoutAnOriginToTheUser() throws IOException {
    options.sourceColumn = "from";
    options.type = "Reach";
    river("id,from,to\nr,a,b\ns,b,c\n");
    link("a", "link", "d", "by hand");
    options.existing = Existing.REPLACE_ALL;
    assertThatThrownBy(() -> river("id,from,to\nr,a,b\n"))
        .hasMessageContainingAll("'by hand'", "1 in all");
    options.keepLinksInDoubt = true;
    river("id,from,to\nr,a,b\n");

    assertThat(links()).containsExactly("a link b r", "a link d by hand");
  }

  @Test
  void anEntityIsNotDeletedUnderALinkInDoubtThatStays() throws IOException {
    options.type = "Reach";
    river("id,to\nx,y\ny,\n");
    forgetOrigins();
    options.existing = Existing.REPLACE_ALL;
    options.keepLinksInDoubt = true;
    assertThatThrownBy(() -> river("id,to\nx,\n")).hasMessageContaining("still links");
    options.keepLinksInDoubt = false;
    riverRemovingDoubts("id,to\nx,\n");

    assertThat(graph.entities).doesNotContainKey("y");
  }

  @Test
  void aRowWhoseColumnIsRenamedDoesNotDoubleItsLink() throws IOException {
    options.targetColumn = "down";
    river("id,down\na,b\n");
    options.targetColumn = "next";
    assertInDoubt("id,next\na,c\n", "a link b 0");
    assertInDoubt("id,next\na,\n", "a link b 0");
    assertThatThrownBy(() -> river("id,next\na,c\n"))
        .hasMessageContainingAll("'to:down'", "--table");
    options.table = "to:down";
    river("id,next\na,c\n");

    assertThat(links()).containsExactly("a link c 0");
  }

  @ParameterizedTest
  @CsvSource({"a,c", "c,b"})
  void aReachBetweenJunctionsWhoseColumnsAreRenamedDoesNotDoubleItsLink(String up, String down)
      throws IOException {
    options.sourceColumn = "from";
    river("id,from,to\nr,a,b\ns,a,b\n");
    options.sourceColumn = "up";
    options.targetColumn = "down";
    String table = "id,up,down\nr,%s,%s\n".formatted(up, down);
    assertInDoubt(table, "a link b r");
    riverRemovingDoubts(table);

    assertThat(links()).containsExactlyInAnyOrder("a link b s", up + " link " + down + " r");
  }

  @ParameterizedTest
  @CsvSource({"id,0", "from,a"})
  void aSecondRiverWithTheSameLinkMayBeTheFirstWithARenamedColumn(String source, String key)
      throws IOException {
    options.sourceColumn = source;
    river("id,from,to\na,a,b\n");
    options.targetColumn = "spill";
    river("id,from,spill\na,a,b\n");
    assertInDoubt("id,from,spill\na,a,c\n", "a link b " + key);
    options.existing = Existing.ADD;
    river("id,from,spill\na,a,c\n");
    assertThat(links()).containsExactly("a link b " + key, "a link c " + key);

    options.existing = Existing.ASK;
    options.targetColumn = "to";
    river("id,from,to\na,a,\n");
    assertThat(links()).containsExactly("a link c " + key);
  }

  @Test
  void aTableOfLinksReplacesARiversLinkOnlyUnderItsName() throws IOException {
    options.targetColumn = "down";
    river("id,down\na,b\n");
    var fix = new ImportOptions();
    fix.links = files("source,target\na,c\n");
    fix.existing = Existing.REPLACE;
    assertThatThrownBy(() -> graph.load(fix, Long.MAX_VALUE))
        .hasMessageContainingAll("'to:down'", "--table");
    fix.table = "to:down";
    graph.load(fix, Long.MAX_VALUE);

    assertThat(links()).containsExactly("a link c 0");
  }

  @Test
  void twoTypedRiversUnderOneNameLoseNoLinkToEachOther() throws IOException {
    options.linkTypeColumn = "kind";
    river("id,to,kind\na,b,gauge\n");
    options.existing = Existing.ADD;
    river("id,to,kind\na,b,flows\n");
    options.existing = Existing.ASK;
    assertThatThrownBy(() -> river("id,to,kind\na,b,flows\n"))
        .hasMessageContainingAll("'gauge'", "--remove-links");
    options.existing = Existing.REPLACE_ALL;
    options.type = "Canal";
    assertThatThrownBy(() -> river("id,to,kind\nc,d,canal\n")).hasMessageContaining("2 in all");

    assertThat(links()).containsExactly("a flows b 0", "a gauge b 0");
  }
}
