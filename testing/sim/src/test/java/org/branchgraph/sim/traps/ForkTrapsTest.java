package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Executions in which a careless fork would not be exact. */
class ForkTrapsTest {
  @Test
  void aBranchStampsAboveItsForkPoint() {
    Stage.play(
        stage -> {
          runAhead(stage, stage.left);
          SimBranch fork = stage.main.fork("fork");
          var tx = stage.via(2, fork).weak();
          tx.set(stage.left, Map.of("level", 2));
          long forkedAt = fork.info().getForkedAt();

          assertThat(tx.commit()).isGreaterThan(forkedAt);
          assertThat(fork.at(forkedAt).number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void everyShardOfTheParentPromisesTheForkPoint() {
    Stage.play(
        stage -> {
          runAhead(stage, stage.left);
          SimBranch fork = stage.main.fork("fork");
          var tx = stage.via(1).weak();
          tx.set(stage.right, Map.of("level", 7));

          assertThat(tx.commit()).isGreaterThan(fork.info().getForkedAt());
          assertThat(fork.strong().number(stage.right, "level")).isZero();
          assertThat(fork.strong().number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void aLaggingReplicaDoesNotServeWhatAForkInherits() {
    Stage.play(
        stage -> {
          stage.cluster.replication().hold(stage.leftShard, stage.node(2).address());
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 1)));
          SimBranch fork = stage.main.fork("fork");

          assertThat(stage.via(2, fork).weak().number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void aDeposedLeaderDoesNotSetTheForkPoint() {
    Stage.play(
        stage -> {
          SimBranch viaOldLeader = stage.via(0);
          viaOldLeader.strong().get(stage.left);
          stage.deposeLeft();
          stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", 1)));

          assertThat(viaOldLeader.fork("fork").strong().number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void aShardThatAnsweredFirstPromisesWhatADeposedLeadersSuccessorHasReached() {
    Stage.play(
        stage -> {
          SimBranch viaOldLeader = stage.via(0);
          viaOldLeader.strong().get(stage.left);
          long ahead = stage.cluster.status().getNow() + 3 * Stamps.SECOND;
          stage.deposeLeft();
          assertThat(stage.commitAbove(ahead, stage.left, 1)).isGreaterThan(ahead);
          SimBranch fork = viaOldLeader.fork("fork");
          var tx = stage.via(1).weak();
          tx.set(stage.right, Map.of("level", 7));

          assertThat(tx.commit()).isGreaterThan(fork.info().getForkedAt());
          assertThat(fork.strong().number(stage.right, "level")).isZero();
          assertThat(fork.strong().number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void forksFromDifferentStampsShareNoStaleCacheEntry() {
    Stage.play(
        stage -> {
          SimBranch viaOneNode = stage.via(2);
          SimBranch early = viaOneNode.fork("early");
          assertThat(levelWithoutContent(early, stage.left)).isEqualTo(0L);
          viaOneNode.write(tx -> tx.set(stage.left, Map.of("level", 1)));

          assertThat(levelWithoutContent(viaOneNode.fork("late"), stage.left)).isEqualTo(1L);
          assertThat(levelWithoutContent(early, stage.left)).isEqualTo(0L);
        });
  }

  @Test
  void aMergeStartsFromAForkPointThatIsAheadOfTheClock() {
    Stage.play(
        stage -> {
          String id = stage.world.pick(List.of(stage.left, stage.right));
          runAhead(stage, id);
          stage.main.fork("fork").write(tx -> tx.set(id, Map.of("depth", 1)));
          stage.main.write(tx -> tx.set(id, Map.of("level", 2)));

          MergeResult result = merge(stage, "fork", "main", Side.SOURCE);

          assertThat(stage.level(id)).as("which the fork never changed").isEqualTo(2);
          assertThat(stage.main.strong().number(id, "depth")).isOne();
          assertThat(result.getConflictCount()).isZero();
        });
  }

  @Test
  void aMergeStartsFromTheLastOneWhicheverBranchStampsAhead() {
    Stage.play(
        stage -> {
          SimBranch fork = stage.main.fork("fork");
          runAhead(stage, stage.left);
          merge(stage, "main", "fork", Side.NEITHER);
          fork.write(tx -> tx.set(stage.right, Map.of("level", 1)));
          merge(stage, "fork", "main", Side.NEITHER);
          fork.write(tx -> tx.set(stage.right, Map.of("level", 2)));

          MergeResult result = merge(stage, "fork", "main", Side.TARGET);

          assertThat(stage.level(stage.right)).as("which only the fork changed").isEqualTo(2);
          assertThat(result.getConflictCount()).isZero();
        });
  }

  /** In one transaction, or else in pieces. */
  private static MergeResult merge(Stage stage, String source, String target, Side prefer) {
    var request = MergeRequest.newBuilder().setSource(source).setTarget(target).setPrefer(prefer);
    request.setPieceRecords(stage.world.chance(0.25) ? 1 : 0);
    return stage.cluster.client().call(MergesGrpc.getMergeMethod(), request.build());
  }

  /** Reads with content pass the cache by. */
  private static Object levelWithoutContent(SimBranch branch, String id) {
    Found found = branch.weak().get(Get.newBuilder().addIds(id).build()).getFirst();
    return Props.toMap(found.getEntity().getPropsList()).get("level");
  }

  /** Sets the level to 1, in a commit that puts its shard's stamps seconds ahead of the others'. */
  private static void runAhead(Stage stage, String id) {
    long ahead = stage.cluster.status().getNow() + 3 * Stamps.SECOND;
    assertThat(stage.commitAbove(ahead, id, 1)).isGreaterThan(ahead);
  }
}
