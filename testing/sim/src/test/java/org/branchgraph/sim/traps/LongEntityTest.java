package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.Link;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.SimStore;
import org.junit.jupiter.api.Test;

/** An entity with many links must not get dearer to read just when its shard is in trouble. */
class LongEntityTest {
  private static final int LINKS = 1000;
  private static final int READS = 10;
  private static final int LEADER = 0;
  private static final int FOLLOWER = 2;

  @Test
  void aFollowerWithoutAMajorityDoesNotScanItForEveryRead() {
    Stage.playWithAmpleCaches(
        stage -> {
          Set<String> keys = new TreeSet<>();
          edit(stage, keys, LINKS, 0);
          stage.cluster.isolate(List.of(stage.node(FOLLOWER)));
          requireLinks(stage, stage.via(FOLLOWER).weak(), keys);
          requireLinks(stage, stage.via(FOLLOWER).weak(), keys);

          assertThat(stepsOfReads(stage, FOLLOWER, stage.via(FOLLOWER).weak(), keys))
              .isLessThan(LINKS);
        });
  }

  @Test
  void aLeaderDoesNotScanItForAReadThatIsLate() {
    Stage.playWithAmpleCaches(
        stage -> {
          Set<String> keys = new TreeSet<>();
          edit(stage, keys, LINKS, 0);
          SimTransaction late = stage.via(LEADER).weak();
          Set<String> then = Set.copyOf(keys);
          requireLinks(stage, late, then);
          edit(stage, keys, 20, 5);

          assertThat(stepsOfReads(stage, LEADER, late, then)).isLessThan(LINKS);
        });
  }

  @Test
  void onceReadsHaveRunLateTheNextNeedNothingFromTheStore() {
    Stage.playWithAmpleCaches(
        stage -> {
          Set<String> keys = new TreeSet<>();
          edit(stage, keys, LINKS, 0);
          long steps = 0;
          for (int round = 0; round < 2; round++) {
            SimTransaction late = stage.via(LEADER).weak();
            Set<String> then = Set.copyOf(keys);
            requireLinks(stage, late, then);
            edit(stage, keys, 100, 100);
            steps = stepsOfReads(stage, LEADER, late, then);
          }

          assertThat(steps).isLessThan(100);
        });
  }

  @Test
  void whatAFollowerKeepsFollowsEditsNewLeadersAndSplits() {
    Stage.play(
        stage -> {
          Set<String> keys = new TreeSet<>();
          edit(stage, keys, LINKS, 0);
          int splitRound = stage.world.random().nextInt(8);
          for (int round = 0; round < 8; round++) {
            SimTransaction early = stage.via(1 + round % 2).weak();
            Set<String> then = Set.copyOf(keys);
            requireLinks(stage, early, then);
            if (round == splitRound) {
              stage.splitOff(stage.left);
            } else if (stage.world.chance(0.3)) {
              int shard = stage.cluster.shardOf(stage.main, stage.left).getId();
              stage.cluster.replication().usurp(shard, stage.node(FOLLOWER).address());
            }
            edit(stage, keys, stage.world.random().nextInt(1, 100), 10);

            requireLinks(stage, early, then);
            for (int node = 0; node < 3; node++) {
              requireLinks(stage, stage.via(node).weak(), keys);
            }
          }
        });
  }

  /** Returns once every replica serves the edit. */
  private static void edit(Stage stage, Set<String> keys, int links, int unlinks) {
    Set<String> gone = new TreeSet<>(keys.stream().limit(unlinks).toList());
    Set<String> fresh = new TreeSet<>();
    while (fresh.size() < links) {
      fresh.add(Long.toHexString(stage.world.random().nextLong()));
    }
    stage.main.write(
        tx -> {
          gone.forEach(key -> tx.unlink(stage.left, "feeds", stage.right, key));
          fresh.forEach(key -> tx.link(stage.left, "feeds", stage.right, key, Map.of()));
        });
    keys.removeAll(gone);
    keys.addAll(fresh);
    stage.world.sleep(3000);
  }

  private static long stepsOfReads(Stage stage, int node, SimTransaction tx, Set<String> expected) {
    SimStore store = stage.node(node).host().store();
    long before = store.steps();
    for (int i = 0; i < READS; i++) {
      requireLinks(stage, tx, expected);
    }
    return store.steps() - before;
  }

  private static void requireLinks(Stage stage, SimTransaction tx, Set<String> expected) {
    assertThat(tx.linksFrom(stage.left).stream().map(Link::getKey).sorted().toList())
        .isEqualTo(expected.stream().sorted().toList());
  }
}
