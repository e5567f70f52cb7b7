package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.sync.History.play;
import static org.branchgraph.sim.sync.History.request;
import static org.branchgraph.sim.sync.History.send;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** Merges among several branches start from the bases that a graph of commits gives. */
class MergeHistoryTest {
  @Test
  void aChangeToAnEntityThatOnlyOneOfTwoBasesHasIsAConflict() {
    Site.play(
        2,
        site -> {
          var merges = new Merges(site);
          site.branch("main").forkMany(List.of("study", "x", "y"), 0);
          for (String base : List.of("x", "y")) {
            site.populate(base, base, 1);
            merges.merge(base, "main");
            merges.merge(base, "study");
          }
          site.branch("study").write(tx -> tx.set("x0", Map.of("flow", 9)));

          assertThat(merges.merge("study", "main").getConflictsList())
              .extracting(MergeConflict::getBase)
              .containsExactly("(bases differ)");
        });
  }

  @Test
  void randomHistoriesAgreeWithTheModelAndLeaveNoPins() {
    play(
        40,
        history -> {
          for (int step = 0; step < 70; step++) {
            history.takeRandomStep();
          }
          history.others("main").forEach(history::delete);
          history.age();
          assertThat(history.catalog().rows(CatalogTable.PINS, "")).isEmpty();
          assertThat(history.storedBranches()).isOne();
        });
  }

  @Test
  void valuePutBackIsMergedAfterItCameThroughAThirdBranch() {
    play(
        2,
        history -> {
          history.fork("main", "a");
          history.fork("main", "b");
          history.set("a", "r0", 1);
          history.merge("a", "b");
          history.merge("b", "main");
          if (history.site.world.seed() % 2 == 0) {
            history.delete("b");
          }
          history.age();
          history.set("a", "r0", 0);
          history.merge("a", "main");
          assertThat(history.stored("main")).containsEntry("r0", 0L);
        });
  }

  @Test
  void forkKeepsTheBaseThatItInherited() {
    play(
        4,
        history -> {
          history.fork("main", "a");
          history.set("a", "r0", 1);
          history.merge("a", "main");
          history.fork("main", "b");
          history.set("a", "r0", 0);
          history.merge("a", "main");
          history.age();
          history.merge("a", "b");
          assertThat(history.stored("b")).containsEntry("r0", 0L);
        });
  }

  @Test
  void deletedBranchStaysTheBaseOfTwoThatTookItUntilTheyMerge() {
    play(
        1,
        history -> {
          history.fork("main", "fix");
          history.fork("main", "dev");
          history.set("fix", "r0", 1);
          history.merge("fix", "main");
          history.merge("fix", "dev");
          history.delete("fix");
          history.age();
          history.set("main", "r0", 0);
          history.merge("main", "dev");
          assertThat(history.stored("dev")).containsEntry("r0", 0L);
          history.age();
          assertThat(history.storedBranches()).isEqualTo(2);
        });
  }

  @Test
  void pinsDoNotGrowWithTheNumberOfMerges() {
    play(
        1,
        history -> {
          history.fork("main", "a");
          history.fork("main", "b");
          List<String> ring = List.of("main", "a", "b");
          List<Integer> pins = new ArrayList<>();
          for (int i = 1; i <= 60; i++) {
            history.set(ring.get(i % 3), "r0", i);
            history.merge(ring.get(i % 3), ring.get((i + 1) % 3));
            if (i % 30 == 0) {
              history.age();
              pins.add(history.catalog().rows(CatalogTable.PINS, "").size());
            }
          }
          assertThat(pins.getLast()).isEqualTo(pins.getFirst()).isLessThan(10);
        });
  }

  @Test
  void mergeFromTwoBasesLeavesAWholeGraphAndLosesNothingUnreported() {
    Site.play(
        40,
        site -> {
          site.scramble("main", 50);
          site.branch("main").forkMany(List.of("a", "b", "c"), 0);
          List.of("a", "b").forEach(name -> site.scramble(name, 15));
          List<Graph> bases = List.of(site.graph("a"), site.graph("b"));
          for (String target : List.of("c", "main")) {
            Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));
            send(site, request("a", target));
            send(site, request("b", target).setPrefer(prefer));
            site.scramble(target, 8);
          }
          List<Graph> sides = List.of(site.graph("c"), site.graph("main"));
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));
          int pieceRecords = site.world.pick(List.of(0, 3));
          MergeResult result =
              send(site, request("c", "main").setPrefer(prefer).setPieceRecords(pieceRecords));

          site.assertSound();
          assertThat(result.getConflictsList()).doesNotHaveDuplicates();
          Graph merged = site.graph("main");
          for (String id : Site.IDS) {
            if (result.getConflictsList().stream().noneMatch(each -> each.getId().equals(id))) {
              for (Graph base : bases) {
                for (int side = 0; side < 2; side++) {
                  if (Objects.equals(base.entities().get(id), sides.get(side).entities().get(id))) {
                    Graph.Thing expected = sides.get(1 - side).entities().get(id);
                    Graph.Thing found = merged.entities().get(id);
                    assertThat(found)
                        .isEqualTo(
                            expected != null
                                    && startsRestoredPath(
                                        id,
                                        merged,
                                        result,
                                        sides.get(prefer == Side.SOURCE ? 0 : 1))
                                ? new Graph.Thing(
                                    expected.type(), expected.props(), expected.content(), true)
                                : expected);
                  }
                }
              }
            }
          }
        });
  }

  @Test
  void mergeWhoseBaseIsLostIsRefusedUnlessToldToStartFromTheForkPoint() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(600_000));
          site.branch("main").fork("a");
          site.populate("a", "first", 1);
          send(site, request("a", "main"));
          world.sleep(700_000);
          long between = site.populate("main", "own", 1);
          Set<String> firstBase =
              Set.copyOf(
                  site.cluster
                      .node(0)
                      .gateway()
                      .catalog()
                      .view()
                      .rows(CatalogTable.PINS, "")
                      .keySet());
          site.populate("a", "second", 1);
          send(site, request("a", "main"));
          world.sleep(200_000);
          site.client.collect(false);
          site.branch("main").forkMany(List.of("late"), between);
          assertThat(send(site, request("a", "late").setDryRun(true)).getEntities()).isOne();

          // As an earlier release would have let it go by now.
          site.changeCatalog(
              update -> firstBase.forEach(it -> update.remove(CatalogTable.PINS, it)));
          assertThatThrownBy(() -> send(site, request("a", "late")))
              .hasMessageContainingAll("'a' at stamp", "no longer stored");
          send(site, request("a", "late").setFromForkPoint(true));
          assertThat(site.graph("late")).isEqualTo(site.graph("main"));
          site.remove("a", "first0");
          assertThat(send(site, request("a", "late")).getEntities()).isOne();
        });
  }

  @Test
  void scenariosThatPullAndPushPinTwoSnapshotsEach() {
    Site.play(
        1,
        site -> {
          List<String> names = IntStream.range(0, 60).mapToObj(i -> "s" + i).toList();
          site.branch("main").forkMany(names, 0);
          for (String name : names) {
            site.populate(name, name + "-", 1);
            send(site, request("main", name));
            assertThat(send(site, request(name, "main")).getEntities()).isOne();
          }
          assertThat(site.cluster.node(0).gateway().catalog().view().rows(CatalogTable.PINS, ""))
              .hasSizeLessThanOrEqualTo(2 * names.size());
        });
  }

  @Test
  void mirrorThatCameThroughAForkIsABase() {
    Pair.play(
        2,
        pair -> {
          Site site = pair.target;
          pair.source.populate("main", "r", 2);
          pair.sync(0, "main");
          site.branch("main").fork("review");
          send(site, request("origin/main", "review").setAllowUnrelated(true));
          send(site, request("review", "main"));
          assertThat(send(site, request("origin/main", "main")).getEntities()).isZero();
          pair.source.remove("main", "r0");
          pair.sync(0, "main");

          send(site, request("origin/main", "main"));
          assertThat(site.graph("main")).isEqualTo(pair.source.graph("main"));
        });
  }

  /** The preferred side's path to an entity that was cut off may start at one that it keeps. */
  private static boolean startsRestoredPath(
      String id, Graph merged, MergeResult result, Graph preferred) {
    Predicate<Graph> keeps =
        graph -> graph.entities().containsKey(id) && graph.entities().get(id).kept();
    Set<String> below = merged.reach(id, false, null, Integer.MAX_VALUE);
    return keeps.test(preferred)
        && keeps.test(merged)
        && result.getConflictsList().stream()
            .anyMatch(each -> each.getKind().equals("unreachable") && below.contains(each.getId()));
  }
}
