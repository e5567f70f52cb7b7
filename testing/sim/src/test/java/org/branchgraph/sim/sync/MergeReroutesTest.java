package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.model.Graph.Arc;
import org.junit.jupiter.api.Test;

/** Two branches correct where a reach flows, as an import of their tables would. */
class MergeReroutesTest {
  private static final List<String> ENDS = List.of("b", "c", "d", "e");

  @Test
  void theLinksOfARiverFollowThePropThatNamesThem() {
    Site.play(
        60,
        site -> {
          List<List<String>> routes =
              Stream.generate(
                      () -> ENDS.stream().filter(_ -> site.world.random().nextInt(3) == 0).toList())
                  .distinct()
                  .limit(3)
                  .toList();
          boolean upstream = site.world.random().nextBoolean();
          check(site, routes, true, upstream);
        });
  }

  @Test
  void aLinkThatBothSidesLedElsewhereIsAConflict() {
    Site.play(
        8,
        site -> {
          List<String> ends = new ArrayList<>(ENDS);
          Collections.shuffle(ends, site.world.random());
          check(
              site,
              List.of(ends.subList(0, 1), ends.subList(1, 2), ends.subList(2, 4)),
              false,
              false);
        });
  }

  @Test
  void soIsOneWithAKeyOfItsOwnOrOfAnEarlierRelease() {
    for (List<String> keys :
        List.of(List.of("pipe 7", "pipe 7"), List.of("9c1185a5c5e9fc54", "0"))) {
      Site.play(
          4,
          site -> {
            var merges = new Merges(site);
            merges.draw("main", "root>a", "root>b", "root>c", "root>d");
            site.branch("main").write(tx -> tx.link("a", "flows", "b", keys.getFirst(), Map.of()));
            site.branch("main").fork("study");
            for (String branch : List.of("study", "main")) {
              site.branch(branch)
                  .write(
                      tx -> {
                        tx.unlink("a", "flows", "b", keys.getFirst());
                        tx.link(
                            "a",
                            "flows",
                            branch.equals("main") ? "c" : "d",
                            keys.getLast(),
                            Map.of());
                      });
            }
            assertPreferredSideWins(site);
          });
    }
  }

  @Test
  void aLinkOfAnotherTableOrOfAUserIsNoOtherRoute() {
    Site.play(
        2,
        site -> {
          var merges = new Merges(site);
          merges.draw("main", "root>a", "root>b", "root>c", "root>d");
          site.branch("main").write(tx -> tx.importLink("a", "flows", "b", "0", Map.of(), "river"));
          site.branch("main")
              .fork("study")
              .write(
                  tx -> {
                    tx.unlink("a", "flows", "b", "0");
                    tx.importLink("a", "flows", "c", "0", Map.of(), "river");
                  });
          site.branch("main")
              .write(
                  tx -> {
                    tx.unlink("a", "flows", "b", "0");
                    if (site.world.seed() % 2 == 0) {
                      tx.importLink("a", "flows", "d", "0", Map.of(), "canals");
                    } else {
                      tx.link("a", "flows", "d", "by hand", Map.of());
                    }
                  });

          assertThat(merges.merge("study", "main").getConflictCount()).isZero();
          assertThat(site.graph("main").arcsAt("a", false, "flows"))
              .map(Arc::target)
              .containsExactly("c", "d");
        });
  }

  @Test
  void orderOfTheBasesDecidesNoRoute() {
    for (List<String> order : List.of(List.of("x", "y"), List.of("y", "x"))) {
      Site.play(
          1,
          site -> {
            var merges = new Merges(site);
            merges.draw("main", "root>a", "root>b", "root>c", "root>d");
            Stream.of("study", "x", "y").forEach(site.branch("main")::fork);
            for (String base : order) {
              merges.draw(base, base.equals("x") ? "a>b" : "root>gauge");
              merges.merge(base, "main");
              merges.merge(base, "study");
            }
            for (String side : List.of("main", "study")) {
              merges.cut(side, "a", "b");
              merges.draw(side, side.equals("main") ? "a>c" : "a>d");
            }
            assertThat(merges.merge("study", "main").getConflictsList())
                .extracting(MergeConflict::getKind)
                .containsExactly("route");
          });
    }
  }

  @Test
  void aPropInConflictThatEqualsAnIdByChanceDecidesNoLink() {
    Site.play(
        2,
        site -> {
          var merges = new Merges(site);
          merges.draw("main", "root>1", "root>2", "root>3", "root>4");
          site.branch("main")
              .write(
                  tx -> {
                    tx.set("1", Map.of("to", 2, "order", 1));
                    tx.link("1", "flows", "2", "0", Map.of());
                  });
          site.branch("main")
              .fork("study")
              .write(
                  tx -> {
                    tx.set("1", Map.of("order", site.world.seed() % 2 == 0 ? 2 : 5));
                    tx.link("4", "flows", "1", "0", Map.of());
                  });
          site.branch("main")
              .write(
                  tx -> {
                    tx.set("1", Map.of("to", 3, "order", 3));
                    tx.unlink("1", "flows", "2", "0");
                    tx.link("1", "flows", "3", "0", Map.of());
                  });
          merges.merge("study", "main", Side.SOURCE);
          assertThat(site.graph("main").arcsAt("1", false, "flows"))
              .map(Arc::target)
              .containsExactly("3");
        });
  }

  /** The routes are those of the base, the source and the target. */
  private static void check(Site site, List<List<String>> routes, boolean named, boolean upstream) {
    var merges = new Merges(site);
    merges.draw("main", "root>a", "root>b", "root>c", "root>d", "root>e");
    route(site, "main", routes.get(0), named, upstream);
    site.branch("main").fork("study");
    route(site, "study", routes.get(1), named, upstream);
    route(site, "main", routes.get(2), named, upstream);
    assertPreferredSideWins(site);
  }

  private static void assertPreferredSideWins(Site site) {
    var merges = new Merges(site);
    assertThat(merges.merge("study", "main").getConflictCount()).isPositive();

    Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));
    var expected = site.graph(prefer == Side.SOURCE ? "study" : "main");
    MergeResult result = merges.merge("study", "main", prefer);
    assertThat(result.getConflictCount()).isOne();
    assertThat(site.graph("main")).isEqualTo(expected);
    site.assertSound();
  }

  private static void route(
      Site site, String branch, List<String> ends, boolean named, boolean upstream) {
    site.branch(branch)
        .write(
            tx -> {
              if (named) {
                tx.set("a", Map.of("far", ends));
              }
              for (String end : ENDS) {
                String source = upstream ? end : "a";
                String target = upstream ? "a" : end;
                if (ends.contains(end)) {
                  // An import leaves origins since release 0.4.0, whatever keys its table has.
                  if (site.world.seed() % 3 == 0) {
                    tx.link(source, "flows", target, "0", Map.of());
                  } else {
                    tx.importLink(source, "flows", target, keyTo(site, end), Map.of(), "to:far");
                  }
                } else {
                  tx.unlink(source, "flows", target, keyTo(site, end));
                }
              }
            });
  }

  private static String keyTo(Site site, String end) {
    return site.world.seed() % 3 == 1 ? "channel " + end : "0";
  }
}
