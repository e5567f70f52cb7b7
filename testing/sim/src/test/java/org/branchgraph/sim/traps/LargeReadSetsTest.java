package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Get;
import org.branchgraph.api.Scan;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.SimStore;
import org.junit.jupiter.api.Test;

/** A strong transaction that has read much commits, and is still serializable. */
class LargeReadSetsTest {
  private static final int REACHES = 600;
  private static final int PROPS = 100;
  private static final int SLOW_WORKER_MILLIS = 400;

  @Test
  void checkingAScanCostsWhatHasChangedSince() {
    Stage.playOnce(
        stage -> {
          SimBranch storm = storm(stage);
          SimTransaction tx = scanned(storm);
          stage.world.sleep(20_000);
          SimStore store = leaderOf(stage, storm).host().store();
          long before = store.steps();
          tx.commit();
          assertThat(store.steps() - before).isLessThan(REACHES * PROPS / 2);
        });
  }

  @Test
  void anyChangeToWhatWasScannedIsAConflict() {
    List<Consumer<SimTransaction>> changes =
        List.of(
            tx -> tx.set(last(), Map.of("q0", -1)),
            tx -> tx.create("tributary", "Reach", Map.of()),
            tx -> tx.delete("reach/7"));
    Stage.playOnce(
        stage -> {
          SimBranch storm = storm(stage);
          for (Consumer<SimTransaction> change : changes) {
            SimTransaction tx = scanned(storm);
            stage.world.sleep(10_000);
            storm.write(change);
            stage.world.sleep(10_000);
            assertThat(ClientError.codeOf(tx::commit)).isEqualTo(ErrorCode.CONFLICT);
          }
        });
  }

  @Test
  void changesBesideWhatWasReadAreNoConflict() {
    Stage.playOnce(
        stage -> {
          SimBranch storm = storm(stage);
          SimTransaction tx = storm.strong();
          ids().forEach(tx::get);
          tx.set("root", Map.of("peak", 1));
          Promise<Long> commit = stage.attempt(tx::commit);
          for (int i = 0; !commit.isDone(); i++) {
            String key = "reach/" + i % REACHES;
            storm.write(other -> other.link(stage.left, "measures", key));
          }
          assertThat(commit.await()).isPositive();
        });
  }

  /** The write goes to an entity that the check has passed, or is about to. */
  @Test
  void writeThatRacesTheCheckComesAfterTheCommitOrRefusesIt() {
    Stage.play(
        stage -> {
          SimBranch storm = stage.main.fork("storm");
          storm.write(tx -> ids().forEach(id -> tx.create(id, "Reach", Map.of())));
          leaderOf(stage, storm).host().process().setWorkerMillis(10);
          for (int round = 0; round < 8; round++) {
            SimTransaction tx = scanned(storm);
            Promise<Long> commit = stage.attempt(tx::commit);
            stage.world.sleep(stage.world.random().nextInt(30));
            long written = storm.write(other -> other.set(stage.world.pick(ids()), Map.of("q", 1)));
            assertThat(commit.await()).isLessThan(written);
          }
        });
  }

  /** Its decision is late, so the left shard has only its locks to keep a writer out. */
  @Test
  void prepareThatHasReadVeryManyEntitiesLocksThem() {
    Stage.playOnce(
        stage -> {
          SimTransaction tx = stage.via(2).strong();
          Get.Builder many = Get.newBuilder().addIds(stage.left);
          IntStream.range(0, 40_000).forEach(i -> many.addIds("absent/" + i));
          tx.get(many.build());
          tx.set(stage.right, Map.of("level", 1));
          stage.delay(2, ShardCalls.DECIDE, stage.leftShard, 500);
          tx.commit();
          long began = stage.world.millis();
          stage.via(0).write(other -> other.create(Stage.idIn(0, "beside/"), "T", Map.of()));
          assertThat(stage.world.millis() - began).isLessThan(200);
          stage.via(0).write(other -> other.set(stage.left, Map.of("level", 1)));
          assertThat(stage.world.millis() - began).isGreaterThan(400);
        });
  }

  /** The new shard has no journal of the time before the split, so it scans. */
  @Test
  void checkThatOutlastsAnAttemptIsNotBegunAgain() {
    Stage.playOnce(
        stage -> {
          SimBranch storm = storm(stage);
          SimTransaction tx = scanned(storm);
          stage.cluster.splitAt(Keys.firstPosition(storm.id()) + 1);
          stage.cluster.nodes().forEach(node -> slowDown(node));
          SimStore store = leaderOf(stage, storm).host().store();
          long before = store.steps();
          tx.commit();
          assertThat(store.steps() - before)
              .isBetween(1L * REACHES * PROPS, 3L * REACHES * PROPS / 2);
        });
  }

  @Test
  void changeFromBeforeASplitIsAConflict() {
    Stage.playOnce(
        stage -> {
          SimBranch storm = storm(stage);
          SimTransaction tx = scanned(storm);
          storm.write(other -> other.set(last(), Map.of("q0", -1)));
          stage.cluster.splitAt(Keys.firstPosition(storm.id()) + 1);
          assertThat(ClientError.codeOf(tx::commit)).isEqualTo(ErrorCode.CONFLICT);
        });
  }

  private static void slowDown(SimNode node) {
    node.host().process().setWorkerMillis(SLOW_WORKER_MILLIS);
  }

  private static SimTransaction scanned(SimBranch branch) {
    SimTransaction tx = branch.strong();
    int reaches = tx.scan(Scan.newBuilder().setType("Reach")).size();
    tx.set("root", Map.of("reaches", reaches));
    return tx;
  }

  /** A fork in which each prop of each reach is a record. */
  private static SimBranch storm(Stage stage) {
    SimBranch storm = stage.main.fork("storm");
    Map<String, Integer> steps =
        IntStream.range(0, PROPS).boxed().collect(Collectors.toMap(i -> "q" + i, i -> i));
    storm.write(tx -> ids().forEach(id -> tx.create(id, "Reach", Map.of())));
    storm.write(tx -> ids().forEach(id -> tx.set(id, steps)));
    return storm;
  }

  private static List<String> ids() {
    return IntStream.range(0, REACHES).mapToObj(i -> "reach/" + i).toList();
  }

  /** The reach that a scan comes to last. */
  private static String last() {
    return Keys.entity(ids().stream().map(Keys::header).max(Spans.ORDER).orElseThrow());
  }

  private static SimNode leaderOf(Stage stage, SimBranch branch) {
    return stage.cluster.leaderOf(stage.cluster.shardOf(branch, "root").getId());
  }
}
