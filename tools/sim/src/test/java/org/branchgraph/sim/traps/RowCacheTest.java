package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.branchgraph.sim.SimNode;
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
