package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.shard.cache.RowCache;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.SimStore;
import org.junit.jupiter.api.Test;

/** The rows and filters in front of the store, when they are evicted, rebuilt, or need the disk. */
class RowCacheTest {
  private static final int ENTITIES = 3000;
  private static final int PER_COMMIT = 100;

  @Test
  void anEntityThatAForkNeverWroteIsAnsweredWithoutTheStore() {
    Stage.playWithAmpleCaches(
        stage -> {
          SimBranch fork = stage.main.fork("scenario");
          for (int first = 0; first < 3 * ENTITIES; first += PER_COMMIT) {
            create(fork, first, new HashMap<>());
          }
          SimNode leader = stage.cluster.leaderOf(stage.cluster.shardOf(fork, "e0").getId());
          SimBranch near = stage.cluster.client(leader).branch(fork);
          SimStore store = leader.host().store();
          readAbsent(near, "early");

          long before = store.scansOf(fork.id());
          readAbsent(near, "late");

          assertThat(store.scansOf(fork.id()) - before).isLessThan(ENTITIES / 5);
        });
  }

  @Test
  void everyNodeReadsWhatWasWrittenWhileFiltersAreBuiltAndReadsMissMemory() {
    Stage.play(
        stage -> {
          for (int node = 0; node < 3; node++) {
            stage.node(node).host().store().setMissChance(node * 0.5);
          }
          Map<String, Long> levels = new HashMap<>();
          for (int first = 0; first < ENTITIES / 2; first += PER_COMMIT) {
            SimBranch via = stage.via(stage.world.random().nextInt(3));
            create(via, first, levels);
            if (stage.world.chance(0.2)) {
              SimNode next = stage.node(stage.world.random().nextInt(3));
              stage.cluster.replication().usurp(stage.leftShard, next.address());
            }
            for (int i = 0; i < 30; i++) {
              String id = "e" + stage.world.random().nextInt(first + PER_COMMIT);
              assertThat(via.<Long>read(tx -> tx.number(id, "level"))).isEqualTo(levels.get(id));
              long level = levels.merge(id, 1L, Long::sum);
              via.write(tx -> tx.set(id, Map.of("level", level)));
            }
          }
        });
  }

  /** A follower uses up a number whenever it drops a layer's rows, so a busy one gets there. */
  @Test
  void forksKeepTheirOwnRowsWhenTheOwnersNumbersComeRoundAgain() {
    Seeds.run(
        1,
        world -> {
          world.giveCachesRoom();
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimBranch main = cluster.client().branch("main");
          List<SimBranch> forks = new ArrayList<>();
          addForksWithOneEntity(main, forks);

          RowCache sameMemory = new RowCache(cluster.node(0).host().store().cache(), 0);
          for (long owner = 0; owner < (1 << 29) - 1; ) {
            owner = sameMemory.newOwner();
          }
          addForksWithOneEntity(main, forks);

          for (SimBranch fork : forks) {
            assertThat(fork.<Long>read(tx -> tx.number("e", "fork"))).isEqualTo(fork.id());
          }
        });
  }

  private static void addForksWithOneEntity(SimBranch main, List<SimBranch> forks) {
    for (int i = 0; i < 20; i++) {
      SimBranch fork = main.fork("fork" + forks.size());
      assertThat(fork.<Boolean>read(tx -> tx.get("e") == null)).as("%s is empty", fork).isTrue();
      fork.write(tx -> tx.create("e", "Reach", Map.of("fork", fork.id())));
      assertThat(fork.<Long>read(tx -> tx.number("e", "fork"))).isEqualTo(fork.id());
      forks.add(fork);
    }
  }

  @Test
  void aFollowerKeepsItsRowsWhileTheyAreReadAndDropsThemWhenTheyAreOnlyWritten() {
    Stage.playWithAmpleCaches(
        stage -> {
          SimStore store = stage.node(2).host().store();
          readAtFollowerAfter(1, stage);
          long scans = store.scansOf(stage.main.id());
          for (int round = 0; round < 5; round++) {
            readAtFollowerAfter(5, stage);
          }
          assertThat(store.scansOf(stage.main.id())).isEqualTo(scans);

          readAtFollowerAfter(200, stage);
          assertThat(store.scansOf(stage.main.id())).isGreaterThan(scans);
        });
  }

  private static void readAtFollowerAfter(int commits, Stage stage) {
    long stamp = 0;
    for (int level = 1; level <= commits; level++) {
      Map<String, Object> props = Map.of("level", level);
      stamp = stage.via(0).write(tx -> tx.set(stage.left, props));
    }
    stage.world.sleep(1200);
    assertThat(stage.via(2).at(stamp).number(stage.left, "level")).isEqualTo(commits);
  }

  private static void create(SimBranch branch, int first, Map<String, Long> levels) {
    branch.write(
        tx -> {
          for (int i = first; i < first + PER_COMMIT; i++) {
            tx.create("e" + i, "Gauge", Map.of("level", i));
            levels.put("e" + i, (long) i);
          }
        });
  }

  private static void readAbsent(SimBranch branch, String prefix) {
    for (int i = 0; i < ENTITIES; i++) {
      String id = prefix + i;
      assertThat(branch.<Boolean>read(tx -> tx.get(id) == null)).isTrue();
    }
  }
}
