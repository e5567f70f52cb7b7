package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** In each scene a fork follows another at once, and so may be closed without a log entry. */
class StreamedForkTrapsTest {
  @Test
  void aSuccessorStampsAboveAForkThatWasAheadOfTheClock() {
    Stage.play(
        stage -> {
          SimBranch fork = forkAhead(stage);
          stage.deposeLeft();

          assertNothingLeaksInto(fork, stage);
        });
  }

  @Test
  void aDeposedLeaderDoesNotSetTheForkPoint() {
    Stage.play(
        stage -> {
          SimBranch viaOldLeader = stage.via(0);
          stage.world.sleep(stage.world.random().nextLong(1000));
          // No successor waits for a ceiling that is so far ahead.
          stage.commitAbove(stage.cluster.status().getNow() + 20 * Stamps.SECOND, stage.left, 0);
          viaOldLeader.fork("first");
          stage.deposeLeft();
          SimNode successor = stage.cluster.leaderOf(stage.leftShard);
          // A commit that reached the old leader would keep it from closing outside the log.
          stage.drop(1, ShardCalls.COMMIT, stage.leftShard);
          stage.drop(2, ShardCalls.COMMIT, stage.leftShard);
          stage.world.sleep(20);
          var tx = stage.cluster.client(successor).branch(stage.main).weak();
          tx.set(stage.left, Map.of("level", 1));
          tx.commit();

          assertThat(viaOldLeader.fork("second").strong().number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void aCommitOnItsWayToTheDisksIsInherited() {
    Stage.play(
        stage -> {
          SimBranch viaFollower = stage.via(2);
          viaFollower.fork("first");
          stage.cluster.nodes().forEach(node -> node.host().setDiskMillis(100));
          var tx = viaFollower.weak();
          tx.set(stage.left, Map.of("level", 1));
          Promise<Long> commit = stage.attempt(tx::commit);
          stage.world.sleep(30);
          Promise<SimBranch> fork = stage.world.lane().spawn(() -> viaFollower.fork("second"));
          stage.world.sleep(60);
          stage.cluster.replication().hold(stage.leftShard, stage.node(2).address());

          assertThat(commit.await()).isBetween(1L, fork.await().info().getForkedAt());
          assertThat(fork.await().weak().number(stage.left, "level")).isEqualTo(1);
        });
  }

  /** The right shard puts the fork's stamp under the left one's ceiling, or far beyond it. */
  private static SimBranch forkAhead(Stage stage) {
    long lead = stage.world.chance(0.3) ? 200 * Stamps.MILLISECOND : 20 * Stamps.SECOND;
    long ahead = stage.cluster.status().getNow() + lead;
    stage.main.fork("first");
    stage.commitAbove(ahead, stage.right, 1);
    return stage.main.fork("second");
  }

  private static void assertNothingLeaksInto(SimBranch fork, Stage stage) {
    long stamp = stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", 7)));

    assertThat(stamp).isGreaterThan(fork.info().getForkedAt());
    assertThat(stage.via(1, fork).<Long>read(tx -> tx.number(stage.left, "level"))).isZero();
  }
}
