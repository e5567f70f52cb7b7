package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.Timelines;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source wanders between copies of its folders, and studies of all its histories come home. */
class TimelinesTest {
  private static final SimSpec SPEC = SimSpec.of(1);

  /** Every commit adds an entity, so no merge may remove one, or leave one of the source's out. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aMergeOfAnyStudyIntoAnyHistoryIsRefusedOrLosesNothing(int restores) {
    Pair.play(
        24,
        SPEC,
        pair -> {
          Wandering wandering = new Wandering(pair);
          for (int step = 0; step < 50; step++) {
            wandering.step(step, restores);
          }
        });
  }

  /** A source, the clusters that were restored from it, and one partner of them all. */
  private static final class Wandering {
    private final World world;
    private final Site lab;
    private final List<Site> homes = new ArrayList<>();
    private final ListMultimap<Site, Runnable> copies = ArrayListMultimap.create();
    private final List<String> mirrors = new ArrayList<>();
    private final List<String> studies = new ArrayList<>();

    Wandering(Pair pair) {
      world = pair.world;
      lab = pair.target;
      homes.add(pair.source);
    }

    void step(int step, int restores) {
      Site home = world.pick(homes);
      switch (world.random().nextInt(8)) {
        case 0, 1 -> home.populate("main", step + "-", 1);
        case 2 -> copy(home);
        case 3 -> putBack(home);
        case 4 -> study(home, "s" + step);
        case 5 -> {
          if (homes.size() <= restores) {
            homes.add(home.restoredAs("heir" + step));
          }
        }
        default -> merge(home);
      }
    }

    /** Half of the copies are snapshots of the running machine. */
    private void copy(Site home) {
      SimNode node = home.cluster.node(0);
      boolean cold = world.chance(0.5);
      if (cold) {
        node.crash();
      }
      copies.put(home, node.host().backUp());
      if (cold) {
        start(home);
      }
    }

    private void putBack(Site home) {
      home.cluster.node(0).crash();
      if (copies.containsKey(home)) {
        world.pick(copies.get(home)).run();
        home.cluster.replication().forgetHistory();
      }
      start(home);
    }

    /** Some eras end before the catalog has recorded them. */
    private void start(Site home) {
      home.cluster.node(0).start();
      home.cluster.awaitHealthy();
      world.sleep(world.pick(List.of(0, 0, 500, 3000)));
    }

    private void study(Site home, String name) {
      String origin = "home" + homes.indexOf(home);
      new Pump(home.client.remote(), home.workers, true)
          .sync(lab.client.remote(), origin, List.of("main"), 0, moved -> {});
      mirrors.add(origin + "/main");
      assertThat(lab.graph(mirrors.getLast())).isEqualTo(home.graph("main"));
      studies.add(lab.branch(mirrors.getLast()).fork(name).name());
      lab.populate(name, name + "-", 1);
    }

    private void merge(Site home) {
      if (studies.isEmpty()) {
        return;
      }
      String study = world.pick(studies);
      if (world.chance(0.4)) {
        assertRefusedOrWhole(lab, world.pick(world.chance(0.7) ? mirrors : studies), study);
      } else {
        sync(lab, home, study, false);
        assertRefusedOrWhole(home, "origin/" + study, "main");
      }
    }
  }

  private static void assertRefusedOrWhole(Site site, String source, String target) {
    if (source.equals(target)) {
      return;
    }
    Set<String> expected = new TreeSet<>(site.graph(target).entities().keySet());
    var refusal = catchThrowable(() -> new Merges(site).merge(source, target));
    if (refusal == null) {
      expected.addAll(site.graph(source).entities().keySet());
    } else {
      assertThat(refusal).hasMessageFindingMatch("two histories|is no longer stored");
    }
    assertThat(site.graph(target).entities().keySet()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rescueWorksAfterRestartsOnBothSidesOfTheCopy(boolean cold) {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site home = pair.source;
          for (int i = 0; i < 3; i++) {
            home.restartWithClockError(0);
            home.populate("main", "shared" + i, 1);
          }
          SimNode node = home.cluster.node(0);
          if (cold) {
            node.crash();
          }
          Runnable putBack = node.host().backUp();
          if (!cold) {
            home.populate("main", "late", 1);
          }
          for (int i = 0; i < 3; i++) {
            home.restartWithClockError(0);
            home.populate("main", "lost" + i, 1);
          }
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("rescue");
          node.crash();
          putBack.run();
          home.cluster.replication().forgetHistory();
          for (int i = 0; i < 3; i++) {
            home.restartWithClockError(0);
          }
          home.remove("main", "shared20");

          sync(pair.target, home, "rescue", false);
          new Merges(home).merge("origin/rescue", "main");

          Set<String> expected = new TreeSet<>(pair.target.graph("rescue").entities().keySet());
          expected.remove("shared20");
          assertThat(home.graph("main").entities().keySet()).isEqualTo(expected);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionOfTheNewerHistoryIsNotUndoneOnceItIsPruned(boolean beforeTheStudy) {
    Pair.play(
        2,
        SPEC.withRetention(60_000),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          Runnable toOlder = TwoHistoriesTest.coldCopy(home);
          home.remove("main", "r1");
          if (beforeTheStudy) {
            home.age();
          }
          Runnable toNewer = TwoHistoriesTest.coldCopy(home);
          toOlder.run();
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          toNewer.run();
          if (!beforeTheStudy) {
            sync(home, pair.target, "main", true);
            home.age();
          }
          sync(pair.target, home, "study", false);

          var refusal = catchThrowable(() -> new Merges(home).merge("origin/study", "main"));

          assertThat(home.graph("main").entities()).doesNotContainKey("r1");
          assertThat(refusal).hasMessageContaining("two histories");
        });
  }

  @Test
  void aCopyDoesNotLoseTheCommitThatARevivalOfTheOriginalGaveUp() {
    Pair.play(
        2,
        SimSpec.of(3).withRules(rules -> rules.setBalance(false)),
        pair -> {
          Site home = pair.source;
          Runnable revive = TwoHistoriesTest.commitThatARevivalLoses(pair);
          Site heir = home.restoredAs("heir");
          revive.run();
          pair.sync(0, "main");
          pair.target.branch("origin/main").fork("study");
          sync(pair.target, heir, "study", false);
          Graph before = heir.graph("main");

          var refusal = catchThrowable(() -> new Merges(heir).merge("origin/study", "main"));

          assertThat(heir.graph("main")).isEqualTo(before);
          assertThat(refusal).hasMessageContaining("two histories");
        });
  }

  @Test
  void restartsWithoutASyncTakeNoRoomAndCostNoMirror() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = pair.source;
          pair.apply(pair.export(0, 0, "main").chunks());
          pair.target.branch("origin/main").fork("study");
          for (int i = 0; i < 100; i++) {
            home.restartWithClockError(0);
          }
          home.populate("main", "new", 1);

          assertThat(pair.apply(pair.export(0, 0, "main").chunks())).isEmpty();
          new Merges(pair.target).merge("origin/main", "study");

          assertThat(pair.target.graph("study")).isEqualTo(home.graph("main"));
          assertThat(new Timelines(home.cluster.node(0).gateway().catalog().view()).list())
              .hasSizeLessThan(40);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostSnapshotWithoutATimelineIsNotMerged(boolean forkPointStaysBehind) {
    Pair.play(
        1,
        SPEC,
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          Runnable putBack = TwoHistoriesTest.coldCopy(home);
          home.populate("main", "lost", 1);
          pair.sync(0, "main");
          lab.branch("origin/main").fork("rescue");
          putBack.run();
          forgetTimelinesOfMirror(lab);

          assertThatThrownBy(() -> pair.sync(0, "main")).hasMessageContaining("--take-over");
          if (forkPointStaysBehind) {
            sync(home, lab, "main", true);
            lab.branch("origin/main").fork("later");
            sync(lab, home, "later", false);
          }
          sync(lab, home, "rescue", false);
          assertThatThrownBy(() -> new Merges(home).merge("origin/rescue", "main"))
              .hasMessageContaining("two histories");
        });
  }

  @Test
  void backupsThatAreAppliedAsFilesTellTheirTimelines() {
    Pair.play(
        1,
        SPEC,
        pair -> {
          long since = applyBackup(pair, 0);
          pair.target.branch("origin/main").fork("study");
          pair.source.restartWithClockError(0);
          pair.source.populate("main", "new", 1);
          applyBackup(pair, since);

          new Merges(pair.target).merge("origin/main", "study");

          assertThat(pair.target.graph("study")).isEqualTo(pair.source.graph("main"));
        });
  }

  private static long applyBackup(Pair pair, long since) {
    List<ByteString> chunks = new ArrayList<>();
    Pump.Backup backup =
        pair.pump.backup(List.of("*"), since, m -> {}, (w, chunk) -> chunks.add(chunk.bytes()));
    assertThat(pair.apply(chunks)).isEmpty();
    return backup.manifest().getStamp();
  }

  /** Leaves it as release 0.3.2 would have. */
  private static void forgetTimelinesOfMirror(Site site) {
    int id = site.branch("origin/main").id();
    site.changeCatalog(
        update -> {
          Branch.Builder mirror = Snapshots.branch(update, id).toBuilder();
          mirror.getPublishedBuilderList().forEach(Published.Builder::clearTimeline);
          update.put(mirror);
        });
  }

  private static void sync(Site from, Site to, String branch, boolean takeOver) {
    new Pump(from.client.remote(), from.workers, takeOver)
        .sync(to.client.remote(), "", List.of(branch), 0, moved -> {});
  }
}
