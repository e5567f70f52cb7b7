package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Whoever keeps asking learns what became of a commit. */
class ResolveTest {
  private static final long TIMEOUT_MILLIS = 3000;
  private static final int QUESTIONS_MAX = 20;

  @Test
  void aSearchOfTheJournalMayTakeLongerThanTheTimeout() {
    Stage.play(
        stage -> {
          SimTransaction tx = setBoth(stage);
          long stamp = tx.commit();
          onAll(stage, ResolveTest::slowWorkers);

          assertThat(keepAsking(tx)).containsExactly(stamp);
        });
  }

  @Test
  void theLogMayTakeLongerThanTheTimeout() {
    Stage.play(
        stage -> {
          SimTransaction tx = setBoth(stage);
          long stamp = tx.commit();
          onAll(stage, node -> node.host().setDiskMillis(2500));

          assertThat(keepAsking(tx)).containsExactly(stamp);
        });
  }

  @Test
  void slowShardsSettleWhatADeadGatewayLeft() {
    Stage.play(
        stage -> {
          stage.drop(2, ShardCalls.DECIDE, stage.leftShard);
          stage.drop(2, ShardCalls.DECIDE, stage.rightShard);
          setBoth(stage).commit();
          onAll(stage, ResolveTest::slowWorkers);
          stage.node(2).crash();
          stage.world.sleep(30_000);

          assertThat(stage.via(0).strong().number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void anEmptyShardKeepsItsOutcomesForTheRetention() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(3).withRetention(TimeUnit.DAYS.toMillis(1)));
          SimBranch fork = cluster.client().branch("main").fork("fork");
          cluster.splitAt(Keys.firstPosition(fork.id()) - 1);
          cluster.awaitHealthy();
          SimTransaction tx = fork.weak();
          tx.set(Keys.ROOT, Map.of("level", 1));
          long stamp = tx.commit();
          cluster.splitAt(Keys.firstPosition(fork.id()));
          cluster.awaitHealthy();

          for (SimNode node : cluster.nodes()) {
            node.crash();
            node.host().setClockError(TimeUnit.HOURS.toMillis(3));
          }
          cluster.nodes().forEach(SimNode::start);
          world.sleep(180_000);

          assertThat(tx.resolve()).isEqualTo(stamp);
        });
  }

  @Test
  void questionsThatRaceCommitsAndSplitsOfTheirShardsGetTheTruth() {
    Stage.play(
        stage -> {
          stage.world.network().setDelay(1, 30);
          Promise<Done> splits = stage.world.start(() -> splitAgainAndAgain(stage));
          List<Promise<Asked>> commits = new ArrayList<>();
          while (!splits.isDone()) {
            String prop = "p" + commits.size();
            commits.add(stage.world.lane().spawn(() -> askWhileItCommits(stage, prop)));
            stage.world.sleep(stage.world.random().nextLong(40));
          }
          splits.await();

          List<Asked> all = Promise.awaitAll(commits);
          for (Asked each : all) {
            assertThat(each.tx.resolve()).isEqualTo(each.answer);
            assertThat(stage.main.<Long>read(tx -> tx.number(stage.left, each.prop)))
                .isEqualTo(Long.signum(each.answer));
          }
          assertThat(all.stream().map(each -> Long.signum(each.answer))).contains(0, 1);
        });
  }

  private record Asked(SimTransaction tx, String prop, long answer) {}

  /** Each split moves the left entity to a child of the last one's shard. */
  private static void splitAgainAndAgain(Stage stage) {
    for (int below = 3; below >= 0; below--) {
      stage.cluster.splitAt(Keys.position(stage.main.id(), Keys.header(stage.left)) - below);
      stage.cluster.awaitHealthy();
    }
  }

  private static Asked askWhileItCommits(Stage stage, String prop) {
    SimTransaction tx = stage.via(2).weak();
    tx.set(stage.left, Map.of(prop, 1));
    if (stage.world.chance(0.5)) {
      tx.set(stage.right, Map.of(prop, 1));
    }
    Promise<Long> commit = stage.attempt(tx::commit);
    while (!tx.commitWasSent()) {
      stage.world.sleep(1);
    }
    stage.world.sleep(stage.world.random().nextLong(20));
    long answer = tx.resolve();
    assertThat(commit.await()).isEqualTo(answer);
    return new Asked(tx, prop, answer);
  }

  private static SimTransaction setBoth(Stage stage) {
    SimTransaction tx =
        stage.cluster.client(stage.node(2)).withTimeout(TIMEOUT_MILLIS).branch(stage.main).weak();
    List.of(stage.left, stage.right).forEach(id -> tx.set(id, Map.of("level", 1)));
    return tx;
  }

  private static void slowWorkers(SimNode node) {
    Objects.requireNonNull(node.host().process()).setWorkerMillis(2 * TIMEOUT_MILLIS);
  }

  private static void onAll(Stage stage, Consumer<SimNode> change) {
    stage.cluster.nodes().forEach(change);
  }

  private static List<Long> keepAsking(SimTransaction tx) {
    List<Long> answers = new ArrayList<>();
    for (int i = 0; i < QUESTIONS_MAX && answers.isEmpty(); i++) {
      codeOf(() -> answers.add(tx.resolve()));
    }
    return answers;
  }
}
