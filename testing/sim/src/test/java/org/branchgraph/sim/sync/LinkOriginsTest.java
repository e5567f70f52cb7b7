package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.PageRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables that list a link go wherever the link goes, but are no part of the visible graph. */
class LinkOriginsTest {
  @Test
  void theyAreReadAtBothEndsAndSurviveAForkASyncAndARestore() {
    Pair.play(
        2,
        pair -> {
          new Merges(pair.source).draw("main", "root>a", "root>b");
          write(pair.source, "main", Double.NaN, "river", "canals");
          pair.source.branch("main").fork("wet");
          pair.sync(0, "main", "wet");

          assertThat(tables(pair.source, "wet")).containsExactly("canals", "river");
          assertThat(tables(pair.target, "origin/wet")).containsExactly("canals", "river");
          assertThat(tables(pair.source.restoredAs("heir"), "wet"))
              .containsExactly("canals", "river");
          pair.target.assertSound();
        });
  }

  @Test
  void aDigestAndADiffLeaveThemOut() {
    Site.play(
        1,
        site -> {
          new Merges(site).draw("main", "root>a", "root>b");
          write(site, "main", 1);
          site.branch("main").fork("wet");
          write(site, "wet", 1, "river");
          var both = site.inspector.snapshots(List.of("main", "wet"), 0);
          var request =
              PageRequest.newBuilder()
                  .setFrom(both.getFirst().getSnapshot())
                  .setTo(both.getLast().getSnapshot());

          assertThat(site.digest("wet")).isEqualTo(site.digest("main"));
          assertThat(site.client.call(CompareGrpc.getDiffMethod(), request.build()).getLinksList())
              .isEmpty();
        });
  }

  @Test
  void aMergeJoinsThemApartFromTheProps() {
    Site.play(
        6,
        site -> {
          fork(site, "river", "canals");
          write(site, "study", 1, "river", "pipes");
          write(site, "main", 2, "river", "canals", "gauges");

          assertThat(new Merges(site).merge("study", "main").getConflictCount()).isZero();
          assertThat(tables(site, "main")).containsExactly("gauges", "pipes", "river");
          assertThat(link(site, "main").getProps(0).getValue().getReal()).isEqualTo(2);
          site.assertSound();
        });
  }

  @Test
  void aLinkThatAUserRewroteOnOneSideIsNoTables() {
    Site.play(
        2,
        site -> {
          fork(site, "river");
          boolean inSource = site.world.seed() % 2 == 0;
          write(site, inSource ? "study" : "main", 2);
          write(site, inSource ? "main" : "study", 1, "river", "canals");

          assertThat(new Merges(site).merge("study", "main").getConflictCount()).isZero();
          assertThat(tables(site, "main")).isEmpty();
          assertThat(link(site, "main").getProps(0).getValue().getReal()).isEqualTo(2);
        });
  }

  @Test
  void aMergeDoesNotRemoveALinkThatAnotherTableHasListedSince() {
    Site.play(
        1,
        site -> {
          fork(site, "river");
          site.branch("study").write(tx -> tx.unlink("a", "flows", "b", "0"));
          write(site, "main", 1, "river", "canals");

          assertThat(new Merges(site).merge("study", "main").getConflictsList()).isEmpty();
          assertThat(tables(site, "main")).containsExactly("canals");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"study", "main"})
  void suchALinkIsInConflictWithTheDeletionOfItsEnd(String deleting) {
    Site.play(
        4,
        site -> {
          fork(site, "river");
          write(site, deleting.equals("main") ? "study" : "main", 1, "river", "canals");
          new Merges(site).cut(deleting, "root", "b");
          site.branch(deleting).write(tx -> tx.unlink("a", "flows", "b", "0"));
          site.branch(deleting).write(tx -> tx.delete("b"));
          Side prefer = site.world.seed() % 4 < 2 ? Side.SOURCE : Side.TARGET;
          var expected = site.graph(prefer == Side.SOURCE ? "study" : "main");

          assertThat(new Merges(site).merge("study", "main", prefer).getConflictsList())
              .extracting(MergeConflict::getKind)
              .contains("entity");
          assertThat(site.graph("main")).isEqualTo(expected);
          site.assertSound();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "river canals"})
  void aLinkThatWasOnlyAdoptedOrGivenUpByOneTableGoesIfTheOtherSideRemovedIt(String before) {
    Site.play(
        6,
        site -> {
          fork(site, before.isEmpty() ? new String[0] : before.split(" "));
          boolean inSource = site.world.seed() % 2 == 0;
          write(site, inSource ? "study" : "main", 1, "river");
          site.branch(inSource ? "main" : "study").write(tx -> tx.unlink("a", "flows", "b", "0"));

          assertThat(new Merges(site).mergeAnyWay("study", "main").getConflictCount()).isZero();
          assertThat(targets(site, "a")).isEmpty();
          site.assertSound();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aLinkThatWasOnlyAdoptedGoesWithAnEndThatTheOtherSideDeleted(String end) {
    Site.play(
        6,
        site -> {
          fork(site);
          boolean inSource = site.world.seed() % 2 == 0;
          write(site, inSource ? "study" : "main", 1, "river");
          String deleting = inSource ? "main" : "study";
          new Merges(site).cut(deleting, "root", end);
          site.branch(deleting).write(tx -> tx.unlink("a", "flows", "b", "0"));
          site.branch(deleting).write(tx -> tx.delete(end));
          var expected = site.graph(deleting);

          assertThat(new Merges(site).mergeAnyWay("study", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(expected);
          site.assertSound();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void anAdoptedLinkStaysWithAnEndThatThePreferredSideHasChanged(String end) {
    Site.play(
        4,
        site -> {
          fork(site);
          boolean inSource = site.world.seed() % 4 < 2;
          String adopting = inSource ? "study" : "main";
          String deleting = inSource ? "main" : "study";
          write(site, adopting, 1, "river");
          site.branch(adopting).write(tx -> tx.set(end, Map.of("name", "Aare")));
          new Merges(site).cut(deleting, "root", end);
          site.branch(deleting).write(tx -> tx.unlink("a", "flows", "b", "0"));
          site.branch(deleting).write(tx -> tx.delete(end));
          new Merges(site).merge("study", "main", inSource ? Side.SOURCE : Side.TARGET);

          assertThat(tables(site, "main")).containsExactly("river");
          site.assertSound();
        });
  }

  @Test
  void aLinkThatWasAdoptedWithOtherPropsIsInConflictWithItsRemoval() {
    Site.play(
        2,
        site -> {
          fork(site);
          boolean inSource = site.world.seed() % 2 == 0;
          write(site, inSource ? "study" : "main", 2, "river");
          site.branch(inSource ? "main" : "study").write(tx -> tx.unlink("a", "flows", "b", "0"));

          assertThat(new Merges(site).merge("study", "main").getConflictCount()).isOne();
        });
  }

  @Test
  void aSharedLinkGoesIfEachSideGaveItUpForOneOfItsTables() {
    Site.play(
        1,
        site -> {
          fork(site, "river", "canals");
          write(site, "study", 1, "river");
          write(site, "main", 1, "canals");

          assertThat(new Merges(site).merge("study", "main").getConflictCount()).isZero();
          assertThat(targets(site, "a")).as("links that no table lists").isEmpty();
        });
  }

  @Test
  void theSourceDecidesWhereBothSidesLedARiverAwayFromASharedLink() {
    Site.play(
        1,
        site -> {
          new Merges(site).draw("main", "root>c", "root>d");
          site.branch("main").write(tx -> tx.create("a", "Reach", Map.of("down", "b")));
          fork(site, "river", "canals");
          for (String branch : List.of("study", "main")) {
            String end = branch.equals("study") ? "c" : "d";
            write(site, branch, 1, "canals");
            site.branch(branch)
                .write(
                    tx -> {
                      tx.set("a", Map.of("down", end));
                      tx.importLink("a", "flows", end, "0", Map.of(), "river");
                    });
          }
          new Merges(site).merge("study", "main", Side.SOURCE);

          assertThat(targets(site, "a"))
              .as("the routes after the merge")
              .containsExactlyInAnyOrder("b", "c");
        });
  }

  @Test
  void theSourceDecidesWhereBothSidesGaveAReachAnotherUpperJunction() {
    Site.play(
        1,
        site -> {
          new Merges(site).draw("main", "root>a", "root>b", "root>c", "root>d", "root>pipe");
          leadPipe(site, "main", "a>b", true);
          site.branch("main").fork("study");
          leadPipe(site, "study", "c>b", true);
          leadPipe(site, "main", "d>b", true);
          new Merges(site).merge("study", "main", Side.SOURCE);

          assertThat(targets(site, "c")).containsExactly("b");
          assertThat(targets(site, "d")).as("the link of the losing side").isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({
    "c>b, d>b, false, SOURCE, c>b",
    "c>b, d>b, false, TARGET, d>b",
    "c>b, d>b, true, SOURCE, c>b",
    "c>b, d>b, true, TARGET, d>b",
    "c>b, a>d, false, SOURCE, c>b",
    "a>c, a>d, false, TARGET, a>d",
    "c>b, a>d, false, NEITHER, a>d"
  })
  void aReachWhoseLinksStoreNoTableKeepsOneOfThem(
      String inStudy, String inMain, boolean studyStoresIt, Side preferred, String left) {
    Site.play(
        1,
        site -> {
          new Merges(site).draw("main", "root>a", "root>b", "root>c", "root>d", "root>pipe");
          leadPipe(site, "main", "a>b", false);
          site.branch("main").fork("study");
          leadPipe(site, "study", inStudy, studyStoresIt);
          leadPipe(site, "main", inMain, false);
          // It has the same key, but the pipe's props do not name its ends.
          site.branch("study").write(tx -> tx.importLink("b", "flows", "a", "pipe", Map.of()));
          var result = new Merges(site).merge("study", "main", preferred);

          assertThat(result.getConflictsList())
              .extracting(MergeConflict::getKind)
              .containsOnlyOnce("route");
          assertThat(
                  Stream.of("a", "c", "d")
                      .flatMap(from -> targets(site, from).stream().map(to -> from + ">" + to)))
              .containsExactly(left);
          assertThat(targets(site, "b")).hasSize(preferred == Side.NEITHER ? 0 : 1);
        });
  }

  @Test
  void whatOnlyASharedLinkReachesIsNotCutOffUnasked() {
    Site.play(
        2,
        site -> {
          new Merges(site).draw("main", "root>a", "root>b");
          write(site, "main", 1, "river", "canals");
          new Merges(site).cut("main", "root", "b");
          site.branch("main").fork("study");
          write(site, "study", 1, "river");
          write(site, "main", 1, "canals");

          assertThat(new Merges(site).merge("study", "main", Side.SOURCE).getConflictsList())
              .extracting(MergeConflict::getKind)
              .containsExactly("unreachable");
          assertThat(targets(site, "a")).containsExactly("b");
        });
  }

  @Test
  void aSharedLinkThatBothGaveUpIsInConflictIfOneChangedItsProps() {
    Site.play(
        2,
        site -> {
          fork(site, "river", "canals");
          write(site, "study", 2, "river");
          write(site, "main", 1, "canals");

          assertThat(new Merges(site).merge("study", "main", Side.SOURCE).getConflictCount())
              .isOne();
          assertThat(tables(site, "main")).containsExactly("river");
        });
  }

  /** As the import of a table of reaches between junctions does. */
  private static void leadPipe(Site site, String branch, String route, boolean storesTable) {
    String from = route.substring(0, 1);
    String to = route.substring(2);
    var link = Link.newBuilder().setSource(from).setType("flows").setTarget(to).setKey("pipe");
    if (storesTable) {
      link.addOriginsBuilder().setTable("from:up,to:down").setRow("pipe");
    }
    site.branch(branch)
        .write(
            tx -> {
              tx.unlink("a", "flows", "b", "pipe");
              tx.edit(Edit.newBuilder().setLink(link).build());
              tx.set("pipe", Map.of("up", from, "down", to));
            });
  }

  private static List<String> targets(Site site, String source) {
    List<Link> links = site.branch("main").read(tx -> tx.linksFrom(source));
    return links.stream().map(Link::getTarget).toList();
  }

  private static void fork(Site site, String... tables) {
    new Merges(site).draw("main", "root>a", "root>b");
    write(site, "main", 1, tables);
    site.branch("main").fork("study");
  }

  private static void write(Site site, String branch, double km, String... tables) {
    site.branch(branch)
        .write(tx -> tx.importLink("a", "flows", "b", "0", Map.of("km", km), tables));
  }

  private static Link link(Site site, String branch) {
    Link link = site.branch(branch).read(tx -> tx.linksFrom("a")).getFirst();
    List<Link> incoming = site.branch(branch).read(tx -> tx.linksTo("b"));
    assertThat(incoming).contains(link);
    assertThat(link.getPropsCount()).isOne();
    return link;
  }

  private static List<String> tables(Site site, String branch) {
    return link(site, branch).getOriginsList().stream().map(LinkOrigin::getTable).toList();
  }
}
