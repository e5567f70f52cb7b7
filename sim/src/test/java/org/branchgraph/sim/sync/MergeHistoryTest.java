package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Merges among several branches start from the bases that a graph of commits gives. */
class MergeHistoryTest {
  /** The flows of two reaches, and whether a gauge and a link exist. */
  private static final List<String> FACTS = List.of("r0", "r1", "gauge", "link");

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
          assertThat(history.catalog().rows(Table.PINS, "")).isEmpty();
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
              pins.add(history.catalog().rows(Table.PINS, "").size());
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
                    assertThat(merged.entities().get(id))
                        .isEqualTo(sides.get(1 - side).entities().get(id));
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
          site.populate("a", "second", 1);
          send(site, request("a", "main"));
          world.sleep(200_000);
          site.client.collect(false);
          site.branch("main").forkMany(List.of("late"), between);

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
          assertThat(site.cluster.node(0).gateway().catalog().view().rows(Table.PINS, ""))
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
          send(site, request("origin/main", "review"));
          send(site, request("review", "main"));
          assertThat(send(site, request("origin/main", "main")).getEntities()).isZero();
          pair.source.remove("main", "r0");
          pair.sync(0, "main");

          send(site, request("origin/main", "main"));
          assertThat(site.graph("main")).isEqualTo(pair.source.graph("main"));
        });
  }

  private static MergeRequest.Builder request(String source, String target) {
    return MergeRequest.newBuilder().setSource(source).setTarget(target);
  }

  private static MergeResult send(Site site, MergeRequest.Builder request) {
    return site.client.call(MergesGrpc.getMergeMethod(), request.build());
  }

  private static void play(int seeds, Consumer<History> script) {
    Seeds.run(
        seeds,
        world -> {
          History history = new History(world);
          assertThatCode(() -> script.accept(history))
              .as(history.steps::toString)
              .doesNotThrowAnyException();
        });
  }

  /** Takes each step in the cluster and in the model, and compares them after each merge. */
  private static final class History {
    final Site site;
    private final Map<String, Commit> heads = new TreeMap<>();
    private final List<String> steps = new ArrayList<>();

    History(World world) {
      site = new Site(world, SimSpec.of(3).withRetention(5000));
      site.populate("main", "r", 2);
      heads.put("main", new Commit(stored("main")));
    }

    void takeRandomStep() {
      World world = site.world;
      String branch = world.pick(List.copyOf(heads.keySet()));
      int dice = world.random().nextInt(100);
      if (heads.size() < 2 || (heads.size() < 4 && dice < 30)) {
        fork(branch, "b" + steps.size());
      } else if (dice < 45) {
        merge(world.pick(others(branch)), branch);
      } else if (dice < 58) {
        merge(branch, world.pick(others(branch)));
      } else if (dice < 63) {
        age();
      } else if (dice < 68 && !branch.equals("main")) {
        delete(branch);
      } else {
        // With so few values, many an edit puts one back.
        String fact = world.pick(FACTS);
        int values = fact.startsWith("r") ? 3 : 2;
        long old = requireNonNull(head(branch).facts.get(fact));
        set(branch, fact, (old + world.random().nextInt(1, values)) % values);
      }
    }

    /** Lets retention pass, the janitor release pins, and the collector free what they held. */
    void age() {
      steps.add("age");
      site.age();
      site.world.sleep(61_000);
      site.age();
    }

    void fork(String parent, String name) {
      steps.add("fork " + parent + " as " + name);
      site.branch(parent).fork(name);
      heads.put(name, head(parent));
    }

    void delete(String name) {
      steps.add("delete " + name);
      site.client.call(
          BranchesGrpc.getDeleteBranchMethod(), BranchName.newBuilder().setName(name).build());
      heads.remove(name);
    }

    void set(String branch, String fact, long value) {
      steps.add(branch + ": " + fact + "=" + value);
      site.branch(branch)
          .write(
              tx -> {
                switch (fact.startsWith("r") ? "flow" : fact + value) {
                  case "link0" -> tx.unlink("r0", "feeds", "r1");
                  case "link1" -> tx.link("r0", "feeds", "r1");
                  case "gauge0" -> {
                    tx.unlink("root", "contains", "gauge");
                    tx.delete("gauge");
                  }
                  case "gauge1" -> {
                    tx.create("gauge", "Gauge", Map.of());
                    tx.link("root", "contains", "gauge");
                  }
                  default -> tx.set(fact, Map.of("flow", value));
                }
              });
      Map<String, Long> facts = new HashMap<>(head(branch).facts);
      facts.put(fact, value);
      heads.put(branch, new Commit(facts, head(branch)));
    }

    void merge(String source, String target) {
      Side prefer = site.world.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
      steps.add("merge " + source + " into " + target + " for " + prefer);
      MergeRequest.Builder request =
          request(source, target)
              .setPrefer(prefer)
              .setPieceRecords(site.world.pick(List.of(0, 0, 0, 2)));
      Set<String> reported =
          send(site, request).getConflictsList().stream()
              .map(History::fact)
              .collect(Collectors.toSet());

      Commit from = head(source);
      Commit into = head(target);
      List<Commit> bases = from.basesWith(into);
      Map<String, Long> base = from.virtualBaseWith(into).facts;
      Map<String, Long> merged = new HashMap<>(into.facts);
      Set<String> conflicts = new TreeSet<>();
      for (String fact : FACTS) {
        Long ours = requireNonNull(from.facts.get(fact));
        Long theirs = requireNonNull(into.facts.get(fact));
        // Only where the bases differ may there be a conflict that Git would not have.
        boolean wary = reported.contains(fact) && differ(bases, fact);
        if (!ours.equals(theirs) && (wary || !ours.equals(base.get(fact)))) {
          boolean clean = !wary && theirs.equals(base.get(fact));
          merged.put(fact, clean || prefer == Side.SOURCE ? ours : theirs);
          if (!clean) {
            conflicts.add(fact);
          }
        }
      }
      if (!into.holds(from) && (conflicts.isEmpty() || prefer != Side.NEITHER)) {
        heads.put(target, new Commit(merged, into, from));
      }
      assertThat(stored(target)).isEqualTo(head(target).facts);
      assertThat(reported).isEqualTo(conflicts);
    }

    private static boolean differ(List<Commit> commits, String fact) {
      return commits.stream().map(commit -> commit.facts.get(fact)).distinct().count() > 1;
    }

    private static String fact(MergeConflict conflict) {
      if (!conflict.getKind().equals("link")) {
        return conflict.getId();
      }
      return conflict.getId().equals("root") ? "gauge" : "link";
    }

    Map<String, Long> stored(String branch) {
      Graph graph = site.graph(branch);
      long gauges = graph.entities().containsKey("gauge") ? 1 : 0;
      return Map.of(
          "r0",
          requireNonNull(graph.entities().get("r0")).number("flow"),
          "r1",
          requireNonNull(graph.entities().get("r1")).number("flow"),
          "gauge",
          gauges,
          "link",
          graph.links().size() - 2 - gauges);
    }

    List<String> others(String branch) {
      return heads.keySet().stream().filter(name -> !name.equals(branch)).toList();
    }

    /** An erased branch keeps its row for five minutes. */
    long storedBranches() {
      site.world.sleep(300_000);
      site.client.collect(false);
      return catalog().branches().count();
    }

    CatalogView catalog() {
      site.world.sleep(1000);
      return site.cluster.node(0).gateway().catalog().view();
    }

    private Commit head(String branch) {
      return requireNonNull(heads.get(branch));
    }
  }
}
