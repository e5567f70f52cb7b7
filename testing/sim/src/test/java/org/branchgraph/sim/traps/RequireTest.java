package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.api.ErrorCode.CONDITION_FAILED;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.core.shard.ShardCalls.COMMIT;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Conditions and adds, which the shards' leaders work out. */
class RequireTest {
  @Test
  void valuesCompareExactlyAndOnlyWithTheirOwnKind() {
    Stage.playOnce(
        stage -> {
          long big = (1L << 53) + 1;
          Map<String, ?> props =
              Map.of(
                  "big",
                  big,
                  "real",
                  2.0,
                  "nan",
                  Double.NaN,
                  "text",
                  "2",
                  "flag",
                  true,
                  "list",
                  List.of(1, "a"));
          stage.main.write(tx -> tx.create("dam", "Dam", props));
          for (SimBranch branch : List.of(stage.main, stage.main.fork("fork"))) {
            List<Consumer<SimTransaction>> holding =
                List.of(
                    tx -> tx.requireAtLeast("dam", "real", 2),
                    tx -> tx.requireAtMost("dam", "real", Double.POSITIVE_INFINITY),
                    tx -> tx.requireEqual("dam", "real", 2),
                    tx -> tx.requireAtLeast("dam", "big", 0x1p53),
                    tx -> tx.requireEqual("dam", "text", "2"),
                    tx -> tx.requireEqual("dam", "flag", true),
                    tx -> tx.requireEqual("dam", "list", List.of(1.0, "a")));
            List<Consumer<SimTransaction>> failing =
                List.of(
                    tx -> tx.requireAtMost("dam", "big", 0x1p53),
                    tx -> tx.requireAtLeast("dam", "real", Double.NaN),
                    tx -> tx.requireAtMost("dam", "nan", 1),
                    tx -> tx.requireEqual("dam", "nan", Double.NaN),
                    tx -> tx.requireAtLeast("dam", "text", 1),
                    tx -> tx.requireEqual("dam", "text", "3"),
                    tx -> tx.requireEqual("dam", "flag", 1),
                    tx -> tx.requireEqual("dam", "list", List.of(1)),
                    tx -> tx.requireAtMost("dam", "missing", 1),
                    tx -> tx.requireAtMost("nothing", "real", 1));
            assertThat(holding).allMatch(edits -> outcome(branch, edits) == null);
            assertThat(failing).allMatch(edits -> outcome(branch, edits) == CONDITION_FAILED);
            assertThat(outcome(branch, tx -> tx.add("dam", Map.of("text", 1))))
                .isEqualTo(INVALID_ARGUMENT);
            assertThat(outcome(branch, tx -> tx.add("dam", Map.of("big", Long.MAX_VALUE))))
                .isEqualTo(INVALID_ARGUMENT);
            assertThat(outcome(branch, tx -> tx.add("nothing", Map.of("real", 1))))
                .isEqualTo(NOT_FOUND);
            assertThat(outcome(branch, tx -> tx.requireEqual("dam", "real", Props.NONE)))
                .isEqualTo(INVALID_ARGUMENT);
          }
        });
  }

  @Test
  void aConditionSeesNoneOfTheTransactionsOwnEditsAndIsNamedWhenItFails() {
    Stage.playOnce(
        stage -> {
          SimTransaction tx = stage.main.strong();
          tx.set(stage.left, Map.of("level", 5));
          tx.set(stage.right, Map.of("level", 5));
          tx.requireAtLeast(stage.left, "level", 5);

          assertThatThrownBy(tx::commit)
              .hasMessageContaining(
                  "prop 'level' of '%s' must be at least 5, but it is 0", stage.left);
          assertThat(stage.level(stage.right)).isZero();
        });
  }

  @Test
  void aForkJudgesByTheNearestLayerThatHasTheProp() {
    Stage.playOnce(
        stage -> {
          String id = stage.left;
          stage.main.write(tx -> tx.set(id, Map.of("level", 7)));
          SimBranch fork = stage.main.fork("fork");
          stage.main.write(tx -> tx.set(id, Map.of("level", 0)));
          assertThat(outcome(fork, tx -> take(tx, id, 5))).isNull();
          assertThat(outcome(fork, tx -> take(tx, id, 5))).isEqualTo(CONDITION_FAILED);

          SimBranch nested = fork.fork("nested");
          assertThat(outcome(nested, tx -> tx.requireEqual(id, "level", 2))).isNull();
          nested.write(tx -> tx.delete(id));
          assertThat(outcome(nested, tx -> tx.requireAtLeast(id, "level", 0)))
              .isEqualTo(CONDITION_FAILED);
          nested.write(tx -> tx.create(id, "Gauge", Map.of("level", 9)));
          assertThat(outcome(nested, tx -> tx.requireEqual(id, "level", 9))).isNull();

          fork.write(tx -> tx.set(id, Map.of("level", Props.NONE)));
          assertThat(outcome(fork.fork("dry"), tx -> tx.requireAtLeast(id, "level", 0)))
              .isEqualTo(CONDITION_FAILED);
        });
  }

  @Test
  void aCrowdTakesExactlyWhatIsThere() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 100)));
          SimBranch branch = stage.via(2);
          List<Promise<String>> outcomes =
              IntStream.range(0, 150)
                  .mapToObj(
                      i ->
                          stage
                              .world
                              .lane()
                              .spawn(
                                  () ->
                                      String.valueOf(
                                          outcome(
                                              branch,
                                              tx -> {
                                                take(tx, stage.left, 1);
                                                if (i % 2 == 0) {
                                                  tx.add(stage.right, Map.of("level", 1));
                                                }
                                              }))))
                  .toList();

          assertThat(Promise.awaitAll(outcomes))
              .containsOnly("null", "CONDITION_FAILED")
              .filteredOn("null"::equals)
              .hasSize(100);
          assertThat(stage.level(stage.left)).isZero();
        });
  }

  @Test
  void aShardThatOnlyHasAConditionPreventsWriteSkew() {
    Stage.play(
        stage -> {
          SimTransaction one = openIfShut(stage.via(2), stage.left, stage.right);
          SimTransaction other = openIfShut(stage.via(2), stage.right, stage.left);

          assertThat(
                  Promise.awaitAll(
                      List.of(stage.attempt(one::commit), stage.attempt(other::commit))))
              .containsOnlyOnce(0L);
        });
  }

  @Test
  void addsPassAnUndecidedOneAndEveryStampShowsItsOwnSum() {
    Stage.play(
        stage -> {
          long now = stage.main.write(tx -> tx.set(stage.left, Map.of("level", 100)));
          SimBranch near = stage.via(0);
          if (stage.world.chance(0.5)) {
            stage.commitAbove(now + 5 * Stamps.SECOND, stage.right, 0);
          }
          stage.delay(2, COMMIT, stage.rightShard, 300);
          Promise<Long> slow = stage.attempt(move(stage, stage.via(2), 10)::commit);
          stage.world.sleep(100);
          SimTransaction quick = near.weak();
          take(quick, stage.left, 1);
          long quickStamp = quick.commit();

          assertThat(slow.isDone()).isFalse();
          long slowStamp = slow.await();
          assertThat(stage.main.at(Math.min(quickStamp, slowStamp)).number(stage.left, "level"))
              .isEqualTo(quickStamp < slowStamp ? 99 : 90);
          assertThat(stage.level(stage.left)).isEqualTo(89);
        });
  }

  @Test
  void aTakerWaitsForAnUndecidedOneIfThereIsNotEnoughForBoth() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 10)));
          boolean aborts = stage.world.chance(0.5);
          stage.delay(2, COMMIT, stage.rightShard, 300);
          SimTransaction slow = move(stage, stage.via(2), 6);
          slow.requireEqual(stage.right, "level", aborts ? 1 : 0);
          stage.attempt(slow::commit);
          stage.world.sleep(100);

          assertThat(outcome(stage.via(0), tx -> take(tx, stage.left, 6)))
              .isEqualTo(aborts ? null : CONDITION_FAILED);
          assertThat(stage.level(stage.left)).isEqualTo(4);
        });
  }

  @Test
  void aNewLeaderWorksOutTheSumsThatTheOldOneWasHoldingBack() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 100)));
          SimBranch near = stage.via(0);
          stage.drop(2, DECIDE, stage.leftShard);
          move(stage, stage.via(2), 10).commit();
          near.write(tx -> take(tx, stage.left, 1));
          stage.node(0).crash();

          assertThat(stage.via(1).strong().number(stage.left, "level")).isEqualTo(89);
        });
  }

  @Test
  void aDeposedLeaderFailsNoCondition() {
    Stage.play(
        stage -> {
          SimBranch stale = stage.via(0);
          stale.write(tx -> tx.set(stage.left, Map.of("level", 0)));
          stage.deposeLeft();
          stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", 5)));

          assertThat(outcome(stale, tx -> take(tx, stage.left, 5))).isNotEqualTo(CONDITION_FAILED);
        });
  }

  private static SimTransaction openIfShut(SimBranch branch, String opened, String other) {
    SimTransaction tx = branch.weak();
    tx.requireAtMost(other, "level", 0);
    tx.add(opened, Map.of("level", 1));
    return tx;
  }

  private static SimTransaction move(Stage stage, SimBranch branch, long amount) {
    SimTransaction tx = branch.strong();
    take(tx, stage.left, amount);
    tx.add(stage.right, Map.of("level", amount));
    return tx;
  }

  private static void take(SimTransaction tx, String id, long amount) {
    tx.requireAtLeast(id, "level", amount);
    tx.add(id, Map.of("level", -amount));
  }

  /** Null if it commits. */
  private static ErrorCode outcome(SimBranch branch, Consumer<SimTransaction> edits) {
    SimTransaction tx = branch.weak();
    edits.accept(tx);
    return codeOf(tx::commit);
  }
}
