package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.core.shard.ShardCalls.COMMIT;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Contention;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.GetRequest;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StrongRead;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;
import org.junit.jupiter.api.Test;

/** Executions in which a careless commit protocol would break isolation or commit twice. */
class TransactionTrapsTest {
  @Test
  void aShardThatWasOnlyReadPreparesToo() {
    Stage.play(
        stage -> {
          SimTransaction one = readThenWrite(stage.via(2), stage.left, stage.right);
          SimTransaction other = readThenWrite(stage.via(2), stage.right, stage.left);
          List<Long> stamps =
              Promise.awaitAll(List.of(stage.attempt(one::commit), stage.attempt(other::commit)));

          assertThat(stamps).contains(0L);
          assertThat(stage.level(stage.left) + stage.level(stage.right)).isLessThan(2);
        });
  }

  @Test
  void whatWasReadIsLockedAgainstWeakWritersUntilTheShardHasPassedTheStamp() {
    Stage.play(
        stage -> {
          SimTransaction reader = readThenWrite(stage.via(2), stage.left, stage.right);
          stage.commitAbove(reader.snapshot() + 3 * Stamps.SECOND, stage.right, 0);
          stage.delay(2, COMMIT, stage.rightShard, 200);
          Promise<Long> readerStamp = stage.attempt(reader::commit);
          stage.world.sleep(100);
          SimTransaction writer = stage.via(0).weak();
          writer.set(stage.left, Map.of("level", 9));

          assertThat(writer.commit()).isGreaterThan(readerStamp.await());
          assertThat(readerStamp.await()).isPositive();
        });
  }

  @Test
  void aDecisionThatWasLostWithItsTermUnlocksNothing() {
    Stage.play(
        stage -> {
          SimTransaction reader = readThenWrite(stage.via(2), stage.left, stage.right);
          SimBranch viaLeft = stage.via(0);
          viaLeft.weak().get(stage.left);
          stage.commitAbove(reader.snapshot() + 20 * Stamps.SECOND, stage.right, 0);
          stage.delay(2, DECIDE, stage.leftShard, 20);
          long readerStamp = reader.commit();
          stage.drop(2, DECIDE, stage.leftShard);

          stage.loseLeftsTermAfter(40);
          SimTransaction writer = viaLeft.weak();
          writer.set(stage.left, Map.of("level", 9));

          assertThat(writer.commit()).isGreaterThan(readerStamp);
        });
  }

  @Test
  void aReaderWaitsForAShardThatHasNotHeardTheDecision() {
    Stage.play(
        stage -> {
          stage.drop(2, DECIDE, stage.rightShard);
          long stamp = addToBoth(stage, stage.via(2)).commit();
          SimTransaction reader = stage.via(stage.world.random().nextInt(2)).weakAfter(stamp);

          assertThat(reader.number(stage.right, "level")).isEqualTo(1);
          assertThat(reader.number(stage.left, "level")).isEqualTo(1);
        });
  }

  @Test
  void aLinkAndTheDeleteOfItsTargetDoNotBothCommit() {
    Stage.play(stage -> raceLinkAgainstDelete(stage, stage.right));
  }

  @Test
  void aDeleteTakesAlongALinkThatWasAddedWhileItCommitted() {
    Stage.play(stage -> raceLinkAgainstDelete(stage, stage.left));
  }

  @Test
  void anOutcomeSurvivesASplit() {
    Stage.play(
        stage -> {
          SimTransaction tx = addToBoth(stage, stage.via(2));
          long stamp = tx.commit();
          stage.splitOff(stage.left);

          assertThat(tx.resolve()).isEqualTo(stamp);
        });
  }

  @Test
  void aRefusalSurvivesASplit() {
    Stage.play(
        stage -> {
          SimClient client = stage.cluster.client(stage.node(2)).withTimeout(20_000);
          SimTransaction tx = client.branch(stage.main).weak();
          tx.set(stage.left, Map.of("level", 1));
          Runnable arrive = stage.drop(2, COMMIT, stage.leftShard);
          Promise<Long> stamp = stage.attempt(tx::commit);
          stage.world.sleep(50);
          long outcome = tx.resolve();
          stage.splitOff(stage.left);
          arrive.run();
          stage.world.sleep(10_000);

          assertThat(List.of(outcome, stamp.await(), stage.level(stage.left))).containsOnly(0L);
        });
  }

  @Test
  void aPrepareSurvivesASplitAndADeadGateway() {
    Stage.play(
        stage -> {
          stage.drop(2, DECIDE, stage.leftShard);
          stage.drop(2, DECIDE, stage.rightShard);
          addToBoth(stage, stage.via(2)).commit();
          stage.node(2).crash();
          stage.world.lane().schedule(100, stage.node(2)::start);
          stage.splitOff(stage.left);

          assertThat(List.of(stage.level(stage.left), stage.level(stage.right))).containsOnly(1L);
        });
  }

  @Test
  void aHalfPreparedCommitOfADeadGatewayIsUndoneAndCannotFinishLater() {
    Stage.play(
        stage -> {
          SimTransaction tx = addToBoth(stage, stage.via(2));
          stage.delay(2, COMMIT, stage.rightShard, 5000);
          stage.world.lane().schedule(100, stage.node(2)::crash);

          assertThat(codeOf(tx::commit)).isEqualTo(OUTCOME_UNKNOWN);
          assertThat(List.of(stage.level(stage.left), stage.level(stage.right))).containsOnly(0L);
          stage.node(2).start();
          assertThat(tx.resolve()).isZero();
        });
  }

  @Test
  void aCommitThatArrivesAfterItsRetryIsNotAppliedAgain() {
    Stage.play(
        stage -> {
          SimTransaction tx = stage.via(2).weak();
          tx.set(stage.left, Map.of("level", 1));
          Runnable end = stage.delay(2, COMMIT, stage.leftShard, 8000);
          stage.world.lane().schedule(100, end);
          tx.commit();
          stage.main.write(later -> later.set(stage.left, Map.of("level", 2)));
          stage.world.sleep(9000);

          assertThat(stage.level(stage.left)).isEqualTo(2);
        });
  }

  @Test
  void aDeposedLeaderDoesNotServeAReadOnlyStrongTransaction() {
    Stage.play(
        stage -> {
          SimBranch viaOldLeader = stage.via(0);
          viaOldLeader.strong().get(stage.left);

          stage.deposeLeft();
          stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", 1)));
          long level = viaOldLeader.read(tx -> tx.number(stage.left, "level"));

          assertThat(level).isEqualTo(1);
        });
  }

  @Test
  void aReadThatTheNewLeaderTurnedBackIsNotServedByTheDeposedOne() {
    Stage.play(
        stage -> {
          stage.deposeLeft();
          long written = stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", 1)));
          Span span = Spans.of(Keys.header(stage.left));
          GetRequest again =
              GetRequest.newBuilder()
                  .setLayer(stage.main.id())
                  .addSpans(span.toMessage())
                  .setLimit(1)
                  .setFreshness(Freshness.LATEST)
                  .setStrong(
                      StrongRead.newBuilder()
                          .setConfirm(true)
                          .setTurnedBack(
                              Contention.newBuilder().setSpan(span.toMessage()).setStamp(written)))
                  .build();
          Router router = stage.node(2).gateway().router();
          Lane lane = router.lane();
          Function<SimNode, Boolean> serves =
              node ->
                  stage
                      .world
                      .lane()
                      .on(
                          lane,
                          () ->
                              router
                                      .send(
                                          node.address(),
                                          stage.leftShard,
                                          ShardCalls.GET,
                                          again,
                                          lane.deadline(500))
                                      .settle()
                                  == null)
                      .await();

          assertThat(serves.apply(stage.node(0))).isFalse();
          assertThat(serves.apply(stage.cluster.leaderOf(stage.leftShard))).isTrue();
        });
  }

  @Test
  void aNewLeaderStampsAboveAllThatTheOldOneMayHavePromised() {
    Stage.play(
        stage -> {
          SimBranch viaOldLeader = stage.via(0);
          viaOldLeader.weak().get(stage.left);
          stage.deposeLeft();
          SimTransaction writer = stage.via(1).weak();
          writer.set(stage.left, Map.of("level", 1));
          long written = writer.commit();
          stage.world.sleep(100);
          SimTransaction reader = viaOldLeader.weak();
          long level = reader.number(stage.left, "level");

          assertThat(level).isEqualTo(written <= reader.snapshot() ? 1 : 0);
        });
  }

  @Test
  void aStrongReadOfNoLinksConflictsWithANewOne() {
    Stage.play(
        stage -> {
          SimTransaction tx = stage.via(2).strong();
          assertThat(tx.linksTo(stage.right)).isEmpty();
          tx.set(stage.left, Map.of("level", 1));
          stage.main.write(other -> other.link("root", "feeds", stage.right));

          assertThat(codeOf(tx::commit)).isEqualTo(CONFLICT);
        });
  }

  @Test
  void aPutThatChangesNothingStillChecksWhatWasRead() {
    Stage.play(
        stage -> {
          SimTransaction tx = stage.via(2).strong();
          tx.put(
              stage.left,
              "",
              Map.of("level", tx.number(stage.right, "level") + 1),
              ByteString.EMPTY);
          stage.main.write(
              other ->
                  List.of(stage.left, stage.right)
                      .forEach(id -> other.set(id, Map.of("level", 1))));

          assertThat(codeOf(tx::commit)).isEqualTo(CONFLICT);
        });
  }

  /** The left entity links to the right one; either may be held up on its way to either shard. */
  private static void raceLinkAgainstDelete(Stage stage, String victim) {
    SimTransaction linker = stage.via(2).weak();
    linker.link(stage.left, "feeds", stage.right);
    SimTransaction deleter = stage.via(2).weak();
    deleter.delete(victim);
    boolean linkerLeads = stage.world.chance(0.5);
    int slowShard = stage.world.pick(List.of(stage.leftShard, stage.rightShard));
    Runnable end = stage.delay(2, COMMIT, slowShard, 200);
    Promise<Long> first = stage.attempt((linkerLeads ? linker : deleter)::commit);
    stage.world.sleep(50);
    end.run();
    long second = stage.attempt((linkerLeads ? deleter : linker)::commit).await();

    assertThat(first.await() + second).isPositive();
    Graph graph = stage.main.read(Query::readThoroughly);
    assertThat(graph.links()).hasSize(graph.entities().containsKey(victim) ? 1 : 0);
    assertThat(stage.main.strong().linksTo(stage.right)).hasSameSizeAs(graph.links().keySet());
  }

  private static SimTransaction readThenWrite(SimBranch branch, String read, String written) {
    SimTransaction tx = branch.strong();
    tx.set(written, Map.of("level", tx.number(read, "level") + 1));
    return tx;
  }

  private static SimTransaction addToBoth(Stage stage, SimBranch branch) {
    SimTransaction tx = branch.weak();
    tx.add(stage.left, Map.of("level", 1));
    tx.add(stage.right, Map.of("level", 1));
    return tx;
  }
}
