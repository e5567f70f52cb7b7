package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.ALREADY_EXISTS;
import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** A commit is refused only for a reason that is true, and conflicts only with what it has read. */
class RefusalsTest {
  private static final List<String> GAUGES =
      IntStream.range(0, 200).mapToObj(i -> "g" + i).toList();

  @Test
  void aDeposedLeaderDoesNotRefuseFromItsOldState() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> tx.delete(stage.left));
          SimBranch viaOldLeader = stage.via(0);
          viaOldLeader.weak().get(stage.left);
          // Its successor does not wait for a ceiling that is this far ahead.
          long ahead = stage.cluster.status().getNow() + 10 * Stamps.SECOND;
          stage
              .adminCommand(
                  stage.leftShard, AdminCommand.newBuilder().setClose(ahead).build(), 5000)
              .await();
          stage.deposeLeft();
          stage.cluster.isolate(List.of(stage.node(0)));
          stage.world.sleep(510);
          stage.via(1).write(tx -> tx.create(stage.left, "Gauge", Map.of()));
          SimTransaction tx = viaOldLeader.strong();
          tx.set(stage.left, Map.of("level", 1));

          assertThat(codeOf(tx::commit)).isNotEqualTo(NOT_FOUND);
        });
  }

  @Test
  void aLinkThatCouldNotBeMadeHoldsNoEntity() {
    Stage.playOnce(
        stage -> {
          SimTransaction fromNowhere = stage.main.strong();
          fromNowhere.link("ghost", "feeds", stage.left);
          fromNowhere.delete(stage.left);
          assertThat(codeOf(fromNowhere::commit)).isEqualTo(NOT_FOUND);

          for (String existing : List.of(stage.left, stage.right)) {
            SimTransaction again = stage.main.weak();
            again.create(existing, "Gauge", Map.of());
            again.link(stage.right, "feeds", stage.left);
            again.delete(stage.left);
            assertThat(codeOf(again::commit)).hasToString("ALREADY_EXISTS");
          }
        });
  }

  @Test
  void aRefusalWaitsForTheShardThatChecksTheReads() {
    Stage.play(
        stage -> {
          stage.main.write(tx -> tx.delete(stage.right));
          SimTransaction loser = stage.via(2).strong();
          append(stage, loser);
          stage.via(1).write(tx -> append(stage, tx));
          stage.world.lane().schedule(100, stage.drop(2, ShardCalls.COMMIT, stage.leftShard));

          assertThat(codeOf(loser::commit)).isEqualTo(CONFLICT);
        });
  }

  private static void append(Stage stage, SimTransaction tx) {
    tx.set(stage.left, Map.of("level", tx.number(stage.left, "level") + 1));
    tx.create(stage.right, "Reading", Map.of());
  }

  @Test
  void aTrueRefusalIsGivenAlthoughItsReadsAreBusy() {
    Stage.play(
        stage -> {
          for (int i = 0; i < 100; i++) {
            SimTransaction add = stage.via(0).weak();
            add.add(stage.left, Map.of("level", 1));
            stage.world.lane().schedule(3 * i, () -> stage.attempt(add::commit));
          }
          stage.world.sleep(20);
          long began = stage.world.millis();

          assertThat(codeOf(() -> stage.via(2).write(tx -> append(stage, tx))))
              .isEqualTo(ALREADY_EXISTS);
          assertThat(stage.world.millis() - began).isLessThan(200);
        });
  }

  @Test
  void anAddThatAReadFollowsDoesNotConflictWithAnother() {
    Stage.play(
        stage -> {
          SimTransaction tx = stage.via(2).strong();
          tx.add(stage.left, Map.of("level", 1));
          tx.get(stage.right);
          stage.main.write(other -> other.add(stage.left, Map.of("level", 10)));
          if (stage.world.chance(0.5)) {
            assertThat(tx.number(stage.left, "level")).isEqualTo(11);
          }
          tx.commit();

          assertThat(stage.level(stage.left)).isEqualTo(11);
        });
  }

  @Test
  void manyPutsCommitBesideAWriterOfOneOfTheirEntities() {
    Stage.play(
        stage -> {
          long own = stage.world.seed() % 2;
          long others =
              commitBesideAnAdder(
                  stage,
                  "",
                  tx -> {
                    putAll(tx);
                    if (own == 1) {
                      tx.add("g0", Map.of("readings", 1));
                    }
                  });

          assertThat(stage.main.strong().number("g0", "readings")).isEqualTo(own + others);
        });
  }

  @Test
  void manyPutsCommitBesideAWriterOfAnEntityWithLargeProps() {
    Stage.playOnce(stage -> commitBesideAnAdder(stage, "x".repeat(1 << 20), RefusalsTest::putAll));
  }

  @Test
  void aWriterThatGetsInBetweenCannotTakeMeasuredPropsPastTheirLimit() {
    Stage.playOnce(
        stage -> {
          stage.main.write(tx -> tx.set(stage.left, Map.of("a", "x".repeat(7 << 20))));
          stage.delay(2, ShardCalls.COMMIT, stage.leftShard, 600);
          SimTransaction slow = stage.via(2).weak();
          slow.set(stage.left, Map.of("b", "x".repeat(5 << 20)));
          Promise<ErrorCode> refusal = stage.world.lane().spawn(() -> codeOf(slow::commit));
          stage.world.sleep(100);
          // This one conflicts with its first try, so the second depends only on the sizes.
          stage.via(0).write(tx -> tx.set(stage.left, Map.of("unit", "m")));
          stage.world.sleep(750);
          stage.via(0).write(tx -> tx.set(stage.left, Map.of("c", "x".repeat(5 << 20))));

          assertThat(refusal.await()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        });
  }

  @Test
  void manyDeletesCommitBesideAWriterOfOneOfTheirEntitiesAndLeaveNothing() {
    Stage.play(
        stage -> {
          commitBesideAnAdder(stage, "", tx -> GAUGES.forEach(tx::delete));
          stage.main.write(tx -> tx.create("g0", "Gauge", Map.of()));

          assertThat(stage.main.strong().get("g0").getPropsList()).isEmpty();
        });
  }

  private static void putAll(SimTransaction tx) {
    GAUGES.forEach(id -> tx.put(id, "Gauge", Map.of("name", "new", "unit", "m"), ByteString.EMPTY));
  }

  /** Each try of the commit meets some adds to the first gauge. Returns how many were made. */
  private static long commitBesideAnAdder(
      Stage stage, String series, Consumer<SimTransaction> edits) {
    stage.main.write(
        tx -> {
          GAUGES.forEach(id -> tx.create(id, "Gauge", Map.of("name", "new")));
          tx.set("g0", Map.of("series", series));
        });
    stage.delay(2, ShardCalls.COMMIT, stage.cluster.shardOf(stage.main, "g0").getId(), 100);
    SimTransaction many = stage.via(2).weak();
    edits.accept(many);
    Promise<Long> committed = stage.attempt(many::commit);
    long adds = 0;
    while (!committed.isDone()) {
      adds +=
          codeOf(() -> stage.via(0).write(tx -> tx.add("g0", Map.of("readings", 1)))) == null
              ? 1
              : 0;
      stage.world.sleep(20);
    }
    assertThat(committed.await()).isPositive();
    return adds;
  }
}
