package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Begin;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork.Tap;
import org.junit.jupiter.api.Test;

/** What must go on working, and how soon. The times are virtual, so they repeat exactly. */
class AvailabilityTest {
  @Test
  void aCutOffNodeRefusesStrongWorkServesWeakReadsAndConverges() {
    Stage.play(
        stage -> {
          SimBranch fork = stage.main.fork("fork");
          stage.world.sleep(3000);
          int node = stage.world.random().nextInt(3);
          SimBranch cutOff = stage.via(node);
          stage.cluster.isolate(List.of(stage.node(node)));
          stage.via((node + 1) % 3).write(tx -> setBoth(stage, tx, 1));

          for (long until = stage.world.millis() + 90_000; stage.world.millis() < until; ) {
            for (SimBranch branch : List.of(cutOff, stage.via(node, fork))) {
              SimTransaction tx = branch.weak();
              assertThat(tx.number(stage.left, "level") + tx.number(stage.right, "level")).isZero();
            }
            stage.world.sleep(stage.world.random().nextLong(5000));
          }
          long began = stage.world.millis();
          SimTransaction strong = cutOff.strong();
          setBoth(stage, strong, 2);
          assertThat(codeOf(strong::commit)).isEqualTo(UNAVAILABLE);
          assertThat(stage.world.millis() - began).isLessThanOrEqualTo(10_000);

          stage.world.network().heal();
          stage.world.await(
              "weak reads to converge", 5000, () -> cutOff.weak().number(stage.left, "level") == 1);
        });
  }

  @Test
  void aShortFirstTryDoesNotGiveUpTheClientsOwnCommit() {
    Stage.play(
        stage -> {
          SimBranch main = stage.cluster.client(stage.node(2)).withTimeout(400).branch(stage.main);
          stage.drop(2, DECIDE, stage.leftShard);
          SimTransaction writer = main.weak();
          setBoth(stage, writer, 1);
          Begin.Builder fresh = Begin.newBuilder().setOwnLast(writer.commit()).setFreshOnly(true);

          assertThat(codeOf(() -> main.begin(fresh).get(stage.left))).isEqualTo(UNAVAILABLE);
          assertThat(stage.via(1).begin(fresh).number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void aNodeThatHasLostOnlyTheLeaderStillShowsAClientItsOwnCommits() {
    Stage.play(
        stage -> {
          SimBranch reader = stage.via(2);
          SimBranch writer = stage.via(1);
          String leader = stage.node(0).address();
          stage
              .world
              .network()
              .tap(
                  (from, to, frame) ->
                      from.equals(stage.node(2).address())
                              && to.equals(leader)
                              && Frames.slot(frame) == stage.leftShard
                          ? Tap.DROP
                          : 0);

          for (int level = 1; level <= 30; level++) {
            SimTransaction tx = writer.weak();
            tx.set(stage.right, Map.of("level", level));
            SimTransaction read = reader.begin(Begin.newBuilder().setOwnLast(tx.commit()));
            read.get(stage.left);
            assertThat(read.number(stage.right, "level")).isEqualTo(level);
            stage.world.sleep(130);
          }

          SimBranch hasty = stage.cluster.client(stage.node(2)).withTimeout(160).branch(stage.main);
          long ahead = stage.commitAbove(writer.latestStamp() + 2 * Stamps.SECOND, stage.right, 0);
          Begin.Builder fresh = Begin.newBuilder().setOwnLast(ahead).setFreshOnly(true);
          assertThat(codeOf(() -> hasty.begin(fresh).get(stage.left))).isEqualTo(UNAVAILABLE);
        });
  }

  @Test
  void commitsResumeWithinTwoSecondsOfACrash() {
    Stage.play(stage -> resumesInTime(stage, stage.world.random().nextInt(3), SimNode::crash));
  }

  @Test
  void commitsResumeWithinTwoSecondsOfAFreeze() {
    Stage.play(stage -> resumesInTime(stage, stage.world.random().nextInt(3), SimNode::pause));
  }

  @Test
  void commitsAndWeakReadsKeepTheirBoundsWhenTheCatalogsLeaderDies() {
    Stage.play(
        stage -> {
          int victim = stage.cluster.nodes().indexOf(stage.cluster.leaderOf(0));
          resumesInTime(stage, victim, stage.world.chance(0.5) ? SimNode::crash : SimNode::pause);
          long acknowledged = stage.world.millis();
          long level = stage.via((victim + 1) % 3).strong().number(stage.left, "level");
          SimBranch reader = stage.via((victim + 2) % 3);
          stage.world.sleep(acknowledged + 5000 - stage.world.millis());

          assertThat(reader.weak().number(stage.right, "level")).isEqualTo(level);
        });
  }

  @Test
  void branchesKeepWorkingWhileTheCatalogIsDown() {
    Stage.play(
        stage -> {
          SimBranch fork = stage.main.fork("fork");
          stage.world.sleep(1000);
          stage
              .cluster
              .nodes()
              .forEach(node -> stage.cluster.replication().hold(0, node.address()));
          for (long level = 1; level <= 15; level++) {
            stage.world.sleep(5000);
            for (SimBranch branch : List.of(stage.main, fork)) {
              SimTransaction tx = stage.via((int) level % 3, branch).strong();
              assertThat(tx.number(stage.right, "level")).isEqualTo(level - 1);
              setBoth(stage, tx, level);
              tx.commit();
            }
          }
        });
  }

  @Test
  void aClusterRestartsAfterAPowerCutWithANodeMissing() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> setBoth(stage, tx, 1));
          stage.cluster.nodes().forEach(SimNode::crash);
          SimNode missing = stage.world.pick(stage.cluster.nodes());
          stage.cluster.nodes().stream().filter(node -> node != missing).forEach(SimNode::start);

          assertThat(List.of(stage.level(stage.left), stage.level(stage.right))).containsOnly(1L);
        });
  }

  @Test
  void preparesSurviveAPowerCut() {
    Stage.play(
        stage -> {
          Runnable announce = stage.drop(2, ShardCalls.DECIDE, stage.rightShard);
          SimTransaction tx = stage.via(2).weak();
          setBoth(stage, tx, 1);
          tx.commit();
          stage.world.sleep(20);
          stage.cluster.nodes().forEach(node -> node.host().store().flush());
          cutPower(stage);
          announce.run();

          assertThat(List.of(stage.level(stage.left), stage.level(stage.right))).containsOnly(1L);
        });
  }

  @Test
  void aSplitSurvivesAPowerCut() {
    Stage.play(
        stage -> {
          stage.splitOff(stage.left);
          stage.main.write(tx -> setBoth(stage, tx, 1));
          cutPower(stage);

          assertThat(List.of(stage.level(stage.left), stage.level(stage.right))).containsOnly(1L);
        });
  }

  @Test
  void everyDiskCanBeLostInTurn() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> setBoth(stage, tx, 1));
          for (SimNode node : stage.cluster.nodes()) {
            node.wipe();
            node.start();
            stage.cluster.awaitHealthy();
          }

          assertThat(List.of(stage.level(stage.left), stage.level(stage.right))).containsOnly(1L);
        });
  }

  /** The victim also coordinates a commit, which leaves prepares behind. */
  private static void resumesInTime(Stage stage, int victim, Consumer<SimNode> fault) {
    SimTransaction doomed = stage.via(victim).weak();
    setBoth(stage, doomed, 5);
    stage.attempt(doomed::commit);
    stage.world.sleep(stage.world.random().nextLong(5));
    fault.accept(stage.node(victim));
    long began = stage.world.millis();
    stage.via((victim + 1) % 3).write(tx -> setBoth(stage, tx, tx.number(stage.left, "level") + 1));

    assertThat(stage.world.millis() - began).isLessThanOrEqualTo(2000);
  }

  private static void cutPower(Stage stage) {
    stage.cluster.nodes().forEach(SimNode::crash);
    stage.cluster.nodes().forEach(SimNode::start);
  }

  private static void setBoth(Stage stage, SimTransaction tx, long level) {
    tx.set(stage.left, Map.of("level", level));
    tx.set(stage.right, Map.of("level", level));
  }
}
