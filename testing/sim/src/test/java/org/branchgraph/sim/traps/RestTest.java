package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Shards that have been idle for some seconds, and log nothing. */
class RestTest {
  @Test
  void readsStayFreshWithoutEntries() {
    atRest(
        stage -> {
          // Past the first round of pruning, which logs a horizon.
          stage.world.sleep(20_000);
          long entries = entries(stage);
          for (int i = 0; i < 30; i++) {
            stage.world.sleep(stage.world.random().nextLong(600));
            SimTransaction read = stage.via(i % 3).weak();
            assertThat(read.number(stage.left, "level")).isZero();
            assertThat(read.snapshotAgeMillis()).isLessThan(200);
            read.rollback();
            assertThat(stage.cluster.shardOf(stage.main, stage.left).getLagMillis())
                .isLessThan(1500);
          }
          // One may fall on the full minute.
          assertThat(entries(stage) - entries).isLessThanOrEqualTo(1);
        });
  }

  @Test
  void aFollowerThatIsCutOffServesAStampFromJustBefore() {
    atRest(
        stage -> {
          stage.world.sleep(10_000);
          SimBranch cutOff = stage.via(2);
          long before = stage.cluster.status().getNow();
          stage.cluster.isolate(List.of(stage.node(2)));
          SimTransaction read = cutOff.weak();
          assertThat(read.number(stage.left, "level")).isZero();
          assertThat(read.snapshot()).isGreaterThan(before - Stamps.SECOND);
        });
  }

  @Test
  void aSuccessorCommitsAboveWhatTheRestingLeaderHasPromised() {
    atRest(
        stage -> {
          long promised = readAhead(stage);
          stage.deposeLeft();
          assertThat(setLeft(stage, 1)).isGreaterThan(promised);
        });
  }

  @Test
  void aPromiseOutlastsAPowerCut() {
    atRest(
        stage -> {
          long promised = readAhead(stage);
          stage.cluster.nodes().forEach(SimNode::crash);
          stage.node(1).start();
          stage.node(2).start();
          assertThat(setLeft(stage, 1)).isGreaterThan(promised);
        });
  }

  @Test
  void aFrozenLeaderIsReplacedAsSoonAsAnAwakeOne() {
    atRest(
        stage -> {
          stage.node(0).pause();
          stage.world.await("a successor", 1050, () -> !leadsLeft(stage, 0));
          setLeft(stage, 1);
        });
  }

  @Test
  void aFollowersStuckDiskDoesNotHoldTheStampsBack() {
    atRest(
        stage -> {
          stage.node(2).host().setDiskStuck(true);
          stage.world.sleep(6000);
          SimBranch cutOff = stage.via(1);
          long before = stage.cluster.status().getNow();
          stage.cluster.isolate(List.of(stage.node(1)));
          SimTransaction read = cutOff.weak();
          read.get(stage.left);
          assertThat(read.snapshot()).isGreaterThan(before - 2 * Stamps.SECOND);
        });
  }

  private static void atRest(Consumer<Stage> scene) {
    Stage.play(
        stage -> {
          stage.world.sleep(5000 + stage.world.random().nextLong(1000));
          scene.accept(stage);
        });
  }

  /** Returns a stamp ahead of the clock at which the left shard has been read. */
  private static long readAhead(Stage stage) {
    long ahead = stage.cluster.status().getNow() + 200 * Stamps.MILLISECOND;
    SimTransaction read = stage.via(0).weakAfter(ahead);
    read.get(stage.left);
    return read.snapshot();
  }

  private static long setLeft(Stage stage, long level) {
    return stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", level)));
  }

  private static boolean leadsLeft(Stage stage, int node) {
    return stage.node(node).address().equals(stage.cluster.replication().leaderOf(stage.leftShard));
  }

  private static long entries(Stage stage) {
    return stage.cluster.replication().lastIndexOf(stage.leftShard);
  }
}
