package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.cut;
import static org.branchgraph.sim.collector.Scene.draw;
import static org.branchgraph.sim.collector.Scene.entities;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.GarbageEntity;
import org.branchgraph.api.Pass;
import org.branchgraph.api.Removal;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Column;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** What a pass takes, and what it leaves. */
class PassTest {
  private static final String LONG_NAME = "n".repeat(100);

  @Test
  void takesOldGarbageWithItsCyclesAndLeavesTheRest() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>live>hub", "a>b>c>a", "c>hub", "self>self", "lone");
          assertThat(scene.collect().getCollected()).isZero();
          scene.age();
          draw(scene.main, "young>lone");
          Pass pass = scene.collect();
          assertThat(pass.getCollected()).isEqualTo(4);
          assertThat(pass.getLinks()).isEqualTo(8);
          assertThat(entities(scene.main)).containsExactly("hub", "live", "lone", "young");
        });
  }

  @Test
  void runsByItself() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>live", "a>b");
          scene.world.await("a pass", 60_000, () -> scene.lastPass().getCollected() == 2);
          assertThat(entities(scene.main)).containsExactly("live");
        });
  }

  @Test
  void dryRunListsAndWritesNothing() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>live", "a>b");
          scene.age();
          long stored = scene.stored(Column.GRAPH, key -> true);
          assertThat(scene.pass(true).getGarbageList())
              .extracting(GarbageEntity::getId)
              .containsExactlyInAnyOrder("a", "b");
          assertThat(scene.stored(Column.GRAPH, key -> true)).isEqualTo(stored);
        });
  }

  @Test
  void dryRunAlsoListsWhatIsNotYetDue() {
    Scene.play(
        8,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "root>a>b>c", "old", "root>shared>below", "kept>held");
          scene.main.write(tx -> tx.keep("kept"));
          SimBranch fork = scene.main.fork("fork");
          scene.age();
          cut(scene.main, "root", "a");
          cut(fork, "root", "a");
          draw(fork, "new");
          cut(scene.main, "root", "shared");
          Pass pass = scene.pass(true);
          assertThat(pass.getGarbageList()).extracting(GarbageEntity::getId).containsExactly("old");
          assertThat(pass.getUnreachableList())
              .extracting(each -> each.getBranch() + " " + each.getId())
              .containsExactlyInAnyOrder(
                  "main a",
                  "main b",
                  "main c",
                  "main shared",
                  "main below",
                  "fork a",
                  "fork b",
                  "fork c",
                  "fork new");
          assertThat(pass.getNotYetDue()).isEqualTo(9);
        });
  }

  @Test
  void dryRunCountsAComponentLargerThanASweepCouldHold() {
    Scene.play(
        1,
        Scene.SPEC.withRules(rules -> rules.setCollectorBytes(60_000)),
        scene -> {
          draw(scene.main, chain("n", 600));
          assertThat(scene.pass(true).getNotYetDue()).isEqualTo(600);
          scene.age();
          assertThat(scene.pass(true).getCollected()).isEqualTo(600);
        });
  }

  @Test
  void recordOfRemovalsOutlivesIdlePassesAndTheCoordinator() {
    Scene.play(
        scene -> {
          draw(scene.main, chain("n", 150));
          draw(scene.main.fork("fork"), "x");
          scene.age();
          scene.collect();
          List<Removal> removals = scene.status().getRecent(0).getRemovalsList();
          assertThat(removals).extracting(Removal::getBranch).containsExactly("main", "fork");
          assertThat(removals.getFirst().getEntities()).isEqualTo(150);
          assertThat(removals.getFirst().getIdsList())
              .hasSize(100)
              .allMatch(id -> id.startsWith("n"));
          assertThat(Scene.entitiesAt(scene.main, removals.getFirst().getStampBefore()))
              .hasSize(150);
          assertThat(removals.getLast().getIdsList()).containsExactly("x");

          scene.collect();
          scene.cluster.nodes().forEach(SimNode::crash);
          scene.cluster.nodes().forEach(SimNode::start);
          scene.cluster.awaitHealthy();
          assertThat(scene.status().getRecentList())
              .extracting(Pass::getRemovalsList)
              .containsExactly(removals);
        });
  }

  @Test
  void recordOfRemovalsForgetsTheOldestPasses() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          for (int i = 0; i < 50; i++) {
            draw(scene.main, "n" + i);
            scene.age();
            scene.collect();
          }
          List<Pass> recent = scene.status().getRecentList();
          assertThat(recent).hasSize(48);
          assertThat(recent.getFirst().getRemovals(0).getIdsList()).containsExactly("n49");
        });
  }

  @Test
  void whatWasReachableWithinRetentionStays() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a>b>c");
          scene.age();
          cut(scene.main, "root", "a");
          assertThat(scene.collect().getCollected()).isZero();
          scene.age();
          assertThat(scene.collect().getCollected()).isEqualTo(3);
        });
  }

  @Test
  void forkLosesItsOwnGarbageThoughAnotherBranchUsesTheSameIds() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>hub");
          SimBranch keeps = scene.main.fork("keeps");
          SimBranch loses = scene.main.fork("loses");
          draw(keeps, "root>x>y");
          draw(loses, "x>y>hub");
          scene.age();
          assertThat(scene.collect().getCollected()).isEqualTo(2);
          assertThat(entities(keeps)).containsExactly("hub", "x", "y");
          assertThat(entities(loses)).containsExactly("hub");
        });
  }

  @Test
  void inheritedEntitiesGoOnceNoBranchReachesThem() {
    Scene.play(
        scene -> {
          draw(scene.main, "root>a>b>c>b");
          SimBranch fork = scene.main.fork("fork");
          SimBranch nested = fork.fork("nested");
          cut(scene.main, "root", "a");
          cut(fork, "root", "a");
          scene.age();
          assertThat(scene.collect().getCollected()).isZero();
          cut(nested, "root", "a");
          scene.age();
          assertThat(scene.collect().getCollected()).isEqualTo(9);
          assertThat(entities(nested)).isEmpty();
        });
  }

  @Test
  void deletedParentKeepsOnlyWhatItsForkReaches() {
    Scene.play(
        scene -> {
          SimBranch parent = scene.main.fork("parent");
          draw(parent, "root>a>b", "root>kept");
          SimBranch child = parent.fork("child");
          scene.client.deleteBranch("parent");
          cut(child, "root", "a");
          scene.age();
          assertThat(scene.collect().getCollected()).isEqualTo(2);
          assertThat(entities(child)).containsExactly("kept");
        });
  }

  @Test
  void linksThatTheCollectorRemovedMakeNothingYoung() {
    Scene.play(
        scene -> {
          draw(scene.main, "a>b>c");
          scene.age();
          assertThat(scene.sweep(scene.main, List.of("a")).getCollected()).isOne();
          assertThat(scene.collect().getCollected()).isEqualTo(2);
        });
  }

  @Test
  void forkOfManyPagesAmongSmallOnesIsScannedOnce() {
    Scene.play(
        1,
        Scene.SPEC,
        scene -> {
          List<String> names = IntStream.range(0, 60).mapToObj(i -> "s" + i).toList();
          List<SimBranch> forks = scene.main.forkMany(names, 0);
          forks.forEach(fork -> draw(fork, "root>kept", "lost"));
          for (int i = 0; i < 15; i++) {
            draw(forks.getFirst(), "root>" + chain("river" + i + "-", 1000));
          }
          scene.age();
          Pass pass = scene.pass(true);
          assertThat(pass.getLinks()).isEqualTo(15_000 + 60);
          assertThat(pass.getGarbageList()).extracting(GarbageEntity::getId).isSubsetOf("lost");
          scene.collect();
          forks.forEach(fork -> assertThat(entities(fork)).contains("kept").doesNotContain("lost"));
        });
  }

  @Test
  void severalWorkersShareAGraphThatOneCannotHold() {
    SimSpec small = SimSpec.of(5).withRetention(Scene.RETENTION_MILLIS);
    Scene.play(
        2,
        small.withRules(rules -> rules.setCollectorBytes(30_000)),
        scene -> {
          draw(scene.main, "root>" + chain("river", 900), "a>b>a");
          draw(scene.main.fork("fork"), "river899>side>branch", "x>river5");
          scene.age();
          Pass pass = scene.collect();
          assertThat(pass.getWorkers()).isGreaterThan(2);
          assertThat(pass.getCollected()).isEqualTo(3);
          assertThat(pass.getRescued()).isZero();
          assertThat(scene.pass(true).getBranches()).as("branches with suspects").isZero();
        });
  }

  @Test
  void onePassTakesManyRoundsOfGarbageThatSharesItsTargets() {
    Scene.play(
        2,
        Scene.SPEC.withRules(rules -> rules.setCollectorBytes(400_000)),
        scene -> {
          Stream<String> chains =
              IntStream.range(0, 400).mapToObj(i -> chain("n" + i + "-", 3) + ">live" + i % 2);
          draw(
              scene.main,
              Stream.concat(Stream.of("root>live0>live1"), chains).toArray(String[]::new));
          scene.age();
          assertThat(scene.collect().getCollected()).isEqualTo(1200);
          assertThat(entities(scene.main)).containsExactly("live0", "live1");
          assertThat(scene.pass(true).getBranches()).as("branches with flags").isZero();
        });
  }

  @Test
  void componentLargerThanMemoryGoesInSlicesThatCutNoCycle() {
    Scene.play(
        2,
        Scene.SPEC.withRules(rules -> rules.setCollectorBytes(60_000)),
        scene -> {
          draw(
              scene.main,
              Stream.of(chain("n", 600), "n19>n10", "n70>n60")
                  .map(path -> path.replace("n", LONG_NAME))
                  .toArray(String[]::new));
          scene.age();
          Promise<Done> passes =
              scene.world.start(() -> IntStream.range(0, 3).forEach(i -> scene.collect()));
          while (!passes.isDone()) {
            List<String> left = entities(scene.main);
            assertThat(left.contains(LONG_NAME + 10)).isEqualTo(left.contains(LONG_NAME + 19));
            assertThat(left.contains(LONG_NAME + 60)).isEqualTo(left.contains(LONG_NAME + 70));
          }
          passes.await();
          assertThat(entities(scene.main)).isEmpty();
        });
  }

  @Test
  void cycleWhoseRecordsDoNotFitInMemoryGoesAtOnce() {
    Scene.play(
        2,
        Scene.SPEC.withRules(rules -> rules.setCollectorBytes(100_000)),
        scene -> {
          draw(scene.main, chain("n", 700) + ">n0", "root>live", "n5>live");
          scene.age();
          Promise<Done> pass = scene.world.start(scene::collect);
          while (!pass.isDone()) {
            assertThat(entities(scene.main).size()).isIn(1, 701);
          }
          pass.await();
          assertThat(entities(scene.main)).containsExactly("live");
        });
  }

  @Test
  void cycleWhoseIdsDoNotFitInMemoryIsReportedAndStarvesNothing() {
    Scene.play(
        1,
        Scene.SPEC.withRules(rules -> rules.setCollectorBytes(60_000)),
        scene -> {
          draw(scene.main, chain(LONG_NAME, 700) + ">" + LONG_NAME + 0, "a>b");
          scene.age();
          assertThat(scene.pass(false).getProblem()).contains("cycle");
          assertThat(entities(scene.main)).hasSize(700).doesNotContain("a", "b");
        });
  }

  @Test
  @KnownIssue(
      cause = "a sweep holds all ids of a cycle in memory",
      failsWith = "Expecting empty but was: ..nnn")
  void cycleWhoseIdsDoNotFitInMemoryGoes() {
    Scene.play(
        1,
        Scene.SPEC.withRules(rules -> rules.setCollectorBytes(60_000)),
        scene -> {
          draw(scene.main, chain(LONG_NAME, 700) + ">" + LONG_NAME + 0);
          scene.age();
          scene.pass(false);
          assertThat(entities(scene.main)).isEmpty();
        });
  }

  @Test
  void passOutlivesTheNodeThatRanIt() {
    Scene.play(
        4,
        Scene.SPEC,
        scene -> {
          draw(scene.main, "root>live", chain("n", 50) + ">n0");
          scene.age();
          SimNode coordinator = scene.cluster.leaderOf(1);
          Promise<Done> pass = scene.world.start(scene::collect);
          scene.world.sleep(scene.world.random().nextLong(30));
          coordinator.crash();
          pass.await();
          assertThat(entities(scene.main).size()).isIn(1, 51);
          coordinator.start();
          scene.cluster.awaitHealthy();
          scene.collect();
          assertThat(entities(scene.main)).containsExactly("live");
        });
  }

  private static String chain(String prefix, int length) {
    return IntStream.range(0, length).mapToObj(i -> prefix + i).collect(Collectors.joining(">"));
  }
}
