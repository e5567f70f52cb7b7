package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Graph.Arc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A route in dispute is settled whole, however many links lie around it, and nothing else is. */
class MergeRouteDisputesTest {
  @Test
  void entityWithManyLinksKeepsOneRoute() {
    play(
        site -> {
          site.branch("main")
              .write(
                  tx -> {
                    for (int i = 0; i < 1200; i++) {
                      tx.link("lake", "feeds", "e", "well " + i, Map.of());
                    }
                  });
          reroute(site, "flows", "a:0", "b:0", "c:0");
          assertPreferredSideWins(site);
        });
  }

  @Test
  void linkStaysIfItsReplacementLoses() {
    play(
        site -> {
          boolean sourceWins = preferred(site) == Side.SOURCE;
          String loser = "c:0 d:0";
          String winner = "b:0 e:0";
          reroute(
              site, "flows", "a:0 b:0", sourceWins ? winner : loser, sourceWins ? loser : winner);
          assertThat(assertPreferredSideWins(site).getBase()).isEqualTo("-> a, b");
        });
  }

  @Test
  void channelWithAKeyOfItsOwnMergesByItself() {
    play(
        site -> {
          reroute(site, "flows", "a:left b:right", "c:left d:right", "e:left b:right");
          new Merges(site).merge("study", "main", Side.TARGET);
          assertThat(ends(site)).isEqualTo(List.of("d", "e"));
        });
  }

  @Test
  void additionsThatOnlyShareAKeyBothStay() {
    play(
        site -> {
          reroute(site, "", "a:old", "b:new", "c:new");
          new Merges(site).merge("study", "main", preferred(site));
          assertThat(ends(site)).isEqualTo(List.of("b", "c"));
        });
  }

  @Test
  void soDoThoseWithTheKeyThatAllLinksHave() {
    play(
        site -> {
          reroute(site, "", "a:k e:k", "b:k e:k", "c:k e:k");
          new Merges(site).merge("study", "main", preferred(site));
          assertThat(ends(site)).isEqualTo(List.of("b", "c", "e"));
        });
  }

  @Test
  void propsOfAReachBetweenJunctionsFollowItsLink() {
    play(
        site -> {
          layPipe(site, "main", "a", "b");
          site.branch("main").fork("study");
          layPipe(site, "study", "c", "b");
          layPipe(site, "main", "a", "d");
          assertPreferredSideWins(site);
        });
  }

  @Test
  void reachWithoutATableKeepsOneLinkThoughItsPropsNameOtherEnds() {
    play(
        site -> {
          site.branch("main").write(tx -> tx.link("a", "flows", "b", "pipe", Map.of()));
          site.branch("main").fork("study");
          for (String side : List.of("study", "main")) {
            String from = side.equals("main") ? "c" : "d";
            site.branch(side)
                .write(
                    tx -> {
                      tx.unlink("a", "flows", "b", "pipe");
                      tx.link(from, "flows", "b", "pipe", Map.of());
                      tx.set("pipe", Map.of("from", "junction " + from, "to", "junction b"));
                    });
          }
          new Merges(site).merge("study", "main", preferred(site));
          assertThat(site.graph("main").arcsAt("b", true, "flows")).hasSize(1);
        });
  }

  @Test
  void linksWhoseSharedKeyHappensToBeAnIdAllStay() {
    play(
        site -> {
          site.branch("main")
              .write(
                  tx ->
                      List.of("a", "e")
                          .forEach(from -> tx.link(from, "flows", "b", "pipe", Map.of())));
          site.branch("main").fork("study");
          for (String side : List.of("study", "main")) {
            site.branch(side)
                .write(
                    tx -> {
                      tx.unlink("a", "flows", "b", "pipe");
                      tx.link(side.equals("main") ? "c" : "d", "flows", "b", "pipe", Map.of());
                    });
          }

          new Merges(site).merge("study", "main", preferred(site));

          assertThat(site.graph("main").arcsAt("b", true, "flows")).hasSize(3);
        });
  }

  @Test
  void soDoThoseThatShareNoEndWithTheRemovedOne() {
    play(site -> assertThat(linksLeftOfTwoFarApart(site)).hasSize(2));
  }

  @ParameterizedTest
  @CsvSource({"pipe,e", "0,e", "0,b"})
  void reachWithoutATableOrPropsThatBothMayHaveMovedIsUnsure(String reach, String lowerEnd) {
    play(
        site -> {
          new Merges(site).draw("main", "root>" + reach);
          moveOnBothSides(site, reach, lowerEnd);

          MergeResult stopped = new Merges(site).merge("study", "main");

          assertThat(stopped.getConflictsList())
              .extracting(MergeConflict::getKind, MergeConflict::getId, MergeConflict::getSource)
              .containsExactly(tuple("unsure", reach, "d -> " + lowerEnd));
          assertThat(stopped.getStamp()).isZero();
          new Merges(site).merge("study", "main", preferred(site));
          assertThat(site.graph("main").arcsAt(lowerEnd, true, "flows")).hasSize(2);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "0"})
  void linksUnderASharedKeyMergeWithoutAConflict(String key) {
    play(
        site -> {
          new Merges(site).draw("main", "root>0");
          site.branch("main").write(tx -> tx.link("lake", "flows", "e", key, Map.of()));
          moveOnBothSides(site, key, "e");

          assertThat(new Merges(site).merge("study", "main").getConflictsList()).isEmpty();
          assertThat(site.graph("main").arcsAt("e", true, "flows")).hasSize(3);
        });
  }

  private static void moveOnBothSides(Site site, String key, String lowerEnd) {
    site.branch("main").write(tx -> tx.link("a", "flows", "b", key, Map.of()));
    site.branch("main").fork("study");
    for (String side : List.of("study", "main")) {
      site.branch(side)
          .write(
              tx -> {
                tx.unlink("a", "flows", "b", key);
                tx.link(side.equals("main") ? "c" : "d", "flows", lowerEnd, key, Map.of());
              });
    }
  }

  private static List<Arc> linksLeftOfTwoFarApart(Site site) {
    moveOnBothSides(site, "pipe", "e");
    new Merges(site).merge("study", "main", preferred(site));
    return site.graph("main").arcsAt("e", true, "flows");
  }

  @Test
  void reachWithoutATableThatOneSideReversedKeepsOneLink() {
    play(
        site -> {
          layOldPipe(site, "main", "a", "b");
          site.branch("main").fork("study");
          layOldPipe(site, "study", "b", "a");
          layOldPipe(site, "main", "a", "c");
          Graph expected = site.graph(preferred(site) == Side.SOURCE ? "study" : "main");
          new Merges(site).merge("study", "main", preferred(site));
          assertThat(site.graph("main")).isEqualTo(expected);
        });
  }

  private static void layOldPipe(Site site, String branch, String from, String to) {
    site.branch(branch)
        .write(
            tx -> {
              tx.unlink("a", "flows", "b", "pipe");
              tx.link(from, "flows", to, "pipe", Map.of());
              tx.set("pipe", Map.of("from", from, "to", to));
            });
  }

  private static void layPipe(Site site, String branch, String from, String to) {
    Link.Builder link =
        Link.newBuilder().setSource(from).setType("flows").setTarget(to).setKey("pipe");
    link.addOriginsBuilder().setTable("pipes").setRow("pipe");
    site.branch(branch)
        .write(
            tx -> {
              tx.unlink("a", "flows", "b", "pipe");
              tx.edit(Edit.newBuilder().setLink(link).build());
              tx.set("pipe", Map.of("from", from, "to", to));
            });
  }

  /** Gives the lake these links, each as {@code END:KEY}, in the base and on the two sides. */
  private static void reroute(Site site, String table, String base, String source, String target) {
    route(site, "main", table, base);
    site.branch("main").fork("study");
    route(site, "study", table, source);
    route(site, "main", table, target);
  }

  private static void route(Site site, String branch, String table, String links) {
    List<Arc> old = site.graph(branch).arcsAt("lake", false, "flows");
    String[] tables = table.isEmpty() ? new String[0] : new String[] {table};
    site.branch(branch)
        .write(
            tx -> {
              old.forEach(arc -> tx.unlink("lake", "flows", arc.target(), arc.key()));
              for (String link : links.split(" ", -1)) {
                tx.importLink(
                    "lake", "flows", link.substring(0, 1), link.substring(2), Map.of(), tables);
              }
            });
  }

  private static List<String> ends(Site site) {
    return site.graph("main").arcsAt("lake", false, "flows").stream().map(Arc::target).toList();
  }

  private static MergeConflict assertPreferredSideWins(Site site) {
    Graph expected = site.graph(preferred(site) == Side.SOURCE ? "study" : "main");
    MergeResult result = new Merges(site).merge("study", "main", preferred(site));
    assertThat(result.getConflictsList())
        .extracting(MergeConflict::getKind)
        .isEqualTo(List.of("route"));
    assertThat(site.graph("main")).isEqualTo(expected);
    return result.getConflicts(0);
  }

  private static Side preferred(Site site) {
    return site.world.seed() % 4 < 2 ? Side.SOURCE : Side.TARGET;
  }

  private static void play(Consumer<Site> script) {
    Site.play(
        4,
        site -> {
          new Merges(site)
              .draw(
                  "main",
                  "root>lake",
                  "root>pipe",
                  "root>a",
                  "root>b",
                  "root>c",
                  "root>d",
                  "root>e");
          script.accept(site);
          site.assertSound();
        });
  }
}
