package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Begin;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Get;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** Users read and fork at a strong snapshot's stamp, so it must hold what they did not read too. */
class StrongStampTest {
  @Test
  void aSnapshotThatIsAskedForHoldsAnEarlierCommitOfAShardThatIsAhead() {
    Stage.play(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);
          SimTransaction reader = stage.via(0).strong();
          reader.get(stage.left);
          reader.send(Request.newBuilder().setGet(Get.getDefaultInstance()));

          assertThat(reader.snapshot()).as("the snapshot").isGreaterThanOrEqualTo(earlier);
          assertThat(stage.main.at(reader.snapshot()).number(stage.right, "level")).isOne();
        });
  }

  @Test
  void soDoesTheStampOfAReaderThatNeverAskedForIt() {
    Stage.play(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);

          assertThat(stampOfAReader(stage.via(0), stage.left))
              .as("the stamp")
              .isGreaterThanOrEqualTo(earlier);
        });
  }

  @Test
  void aDeposedLeaderDoesNotVouchForIt() {
    Stage.play(
        stage -> {
          SimBranch main = stage.via(0);
          main.strong().get(stage.right);
          stage.deposeLeft();
          long ahead = stage.node(2).gateway().clock().now() + 10 * Stamps.SECOND;
          long earlier = stage.commitAbove(ahead, stage.left, 1);

          Reply reply =
              main.strong().send(Request.newBuilder().setGet(Get.newBuilder().addIds(stage.right)));
          assertThat(reply)
              .matches(each -> each.getSnapshotMayTrail() || each.getSnapshot() >= earlier);
        });
  }

  @Test
  void theLastReplyWarnsOfTheStampIfThatShardHasJustLostItsMajority() {
    Stage.play(
        stage -> {
          commitAheadOnTheRight(stage);
          silenceTheRight(stage);

          Reply reply = stage.via(0).strong().send(get(stage.left).setLast(true));

          assertThat(reply.getSnapshotMayTrail()).isTrue();
        });
  }

  @Test
  void aStampOnDemandIsFlaggedUntilItIsAskedFor() {
    Stage.play(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);
          SimTransaction reader = onDemand(stage);
          assertThat(reader.send(get(stage.left)).getSnapshotMayTrail()).isTrue();

          Reply asked = reader.send(get());

          assertThat(asked.getSnapshotMayTrail()).isFalse();
          assertThat(asked.getSnapshot()).isGreaterThanOrEqualTo(earlier);
          assertThat(onDemand(stage).send(get()).getSnapshot()).isGreaterThanOrEqualTo(earlier);
        });
  }

  @Test
  void aCommitThatShowsItsSnapshotConfirmsItUnlessAShardIsSilent() {
    Stage.play(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);
          SimTransaction shown = commitShowingSnapshot(stage);
          assertThat(shown.snapshotMayTrail()).isFalse();
          assertThat(shown.snapshot()).isGreaterThanOrEqualTo(earlier);

          silenceTheRight(stage);
          assertThat(commitShowingSnapshot(stage).snapshotMayTrail()).isTrue();
        });
  }

  private static SimTransaction commitShowingSnapshot(Stage stage) {
    SimTransaction tx =
        stage.cluster.client(stage.node(2)).withStampsOnDemand(true).branch(stage.main).strong();
    tx.showSnapshotAfterEnd();
    tx.get(stage.left);
    if (stage.world.chance(0.5)) {
      tx.add(stage.left, Map.of("level", 1));
    }
    tx.commit();
    return tx;
  }

  @Test
  void withoutThatDemandNoUnreadShardIsCalled() {
    Stage.play(
        stage -> {
          List<Integer> called = new ArrayList<>();
          SimTransaction writer = onDemand(stage);
          stage
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    if (Frames.calls(frame, ShardCalls.LEADER_STATUS)
                        && from.equals(stage.node(2).address())) {
                      called.add(Frames.slot(frame));
                    }
                    return 0;
                  });
          silenceTheRight(stage);

          writer.set(stage.left, Map.of("level", writer.number(stage.left, "level") + 1));
          writer.commit();

          assertThat(called).doesNotContain(stage.rightShard);
        });
  }

  @Test
  void aDemandIsRefusedWhileAShardIsSilent() {
    Stage.play(
        stage -> {
          commitAheadOnTheRight(stage);
          silenceTheRight(stage);
          SimTransaction reader = onDemand(stage);
          reader.get(stage.left);

          assertThat(codeOf(() -> reader.send(get()))).hasToString("UNAVAILABLE");
        });
  }

  @Test
  void aSteadyReaderMeetsNoConflictThoughItsBranchIsSplitUnderItsFirstRead() {
    Stage.play(
        stage -> {
          SimBranch fork = stage.main.fork("fork");
          int shard = stage.cluster.shardOf(fork, stage.left).getId();
          int gateway = stage.cluster.leaderOf(shard) == stage.node(2) ? 0 : 2;
          SimTransaction reader =
              stage.via(gateway, fork).begin(Begin.newBuilder().setStrong(true).setSteady(true));
          Runnable arrive = stage.drop(gateway, ShardCalls.GET, shard);
          Promise<Long> first = stage.world.lane().spawn(() -> reader.number(stage.left, "level"));
          stage.world.sleep(100);
          stage.cluster.splitAt(Keys.position(fork.id(), Keys.header(stage.right)));
          arrive.run();
          assertThat(first.await()).isZero();

          fork.write(
              tx -> List.of(stage.left, stage.right).forEach(id -> tx.set(id, Map.of("level", 1))));

          assertThat(reader.number(stage.right, "level")).isZero();
        });
  }

  @Test
  void aReadersStampIsConfirmedAfterItsEndUnlessWhatItReadHasChanged() {
    Stage.play(
        stage -> {
          long earlier = commitAheadOnTheRight(stage);
          ByteString readSet = onDemand(stage).send(get(stage.left).setLast(true)).getReadSet();

          Reply confirmed = resumed(stage, readSet).send(get());
          assertThat(confirmed.getSnapshotMayTrail()).isFalse();
          assertThat(confirmed.getSnapshot()).isGreaterThanOrEqualTo(earlier);

          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 1)));
          assertThat(codeOf(() -> resumed(stage, readSet).send(get()))).hasToString("CONFLICT");
        });
  }

  @Test
  void aDamagedReadSetDoesNoHarm() {
    Stage.play(
        stage -> {
          SimTransaction reader = onDemand(stage);
          reader.linksTo(stage.right);
          ByteString readSet = reader.send(get(stage.left).setLast(true)).getReadSet();
          for (int i = 0; i < readSet.size(); i++) {
            byte[] damaged = readSet.toByteArray();
            damaged[i] = (byte) stage.world.random().nextInt();

            assertThat(
                    String.valueOf(
                        codeOf(
                            () ->
                                resumed(stage, ByteString.copyFrom(damaged))
                                    .send(get().setLast(true)))))
                .isNotEqualTo("INTERNAL");
          }
        });
  }

  @Test
  void everyConfirmedStampHoldsAllEarlierCommitsAndWhatWasRead() {
    Stage.play(
        stage -> {
          var random = stage.world.random();
          List<String> ids = List.of(stage.left, stage.right);
          int splitAt = random.nextInt(20);
          int confirmed = 0;
          for (int round = 0; round < 20; round++) {
            if (round == splitAt) {
              stage.splitOff(stage.right);
            }
            long ahead = stage.node(2).gateway().clock().now() + random.nextLong(Stamps.SECOND);
            long earlier = stage.commitAbove(ahead, ids.get(random.nextInt(2)), round);
            String id = ids.get(random.nextInt(2));
            boolean ends = random.nextBoolean();
            SimTransaction reader = onDemand(stage);
            Reply read = reader.send(get(id).setLast(ends));
            boolean overwritten = random.nextInt(3) == 0;
            if (overwritten) {
              stage.main.write(tx -> tx.add(id, Map.of("level", 100)));
            }

            SimTransaction asker = ends ? resumed(stage, read.getReadSet()) : reader;
            if (codeOf(() -> asker.send(get().setLast(true))) instanceof ErrorCode refusal) {
              assertThat(refusal).isEqualTo(ErrorCode.CONFLICT);
              assertThat(overwritten).as("a reason for the conflict").isTrue();
              continue;
            }
            confirmed++;
            assertThat(asker.snapshot()).isGreaterThanOrEqualTo(earlier);
            assertThat(stage.main.at(asker.snapshot()).send(get(id)).getEntities())
                .isEqualTo(read.getEntities());
          }
          assertThat(confirmed).isPositive();
        });
  }

  private static SimTransaction resumed(Stage stage, ByteString readSet) {
    return stage.via(0).begin(Begin.newBuilder().setStrong(true).setResumes(readSet));
  }

  private static SimTransaction onDemand(Stage stage) {
    return stage.via(2).begin(Begin.newBuilder().setStrong(true).setStampOnDemand(true));
  }

  private static Request.Builder get(String... ids) {
    return Request.newBuilder().setGet(Get.newBuilder().addAllIds(List.of(ids)));
  }

  private static void silenceTheRight(Stage stage) {
    stage
        .cluster
        .nodes()
        .forEach(node -> stage.cluster.replication().hold(stage.rightShard, node.address()));
  }

  private static long stampOfAReader(SimBranch branch, String id) {
    SimTransaction reader = branch.strong();
    reader.get(id);
    return reader.commit();
  }

  private static long commitAheadOnTheRight(Stage stage) {
    return stage.commitAbove(stage.cluster.status().getNow() + 2 * Stamps.SECOND, stage.right, 1);
  }
}
