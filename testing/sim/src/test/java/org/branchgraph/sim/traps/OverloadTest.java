package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;
import static org.branchgraph.core.shard.ShardCalls.COMMIT;
import static org.branchgraph.core.shard.ShardCalls.DECIDE;
import static org.branchgraph.core.shard.ShardCalls.REFUSE;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final int FLOOD = 20_000;
  private static final int WAVE = 4000;
  private static final long SLOW_MILLIS = 400;

  @Test
  void aFloodIsRefusedBeforeAnyWorkIsDoneAndWhatWasLetInCommits() {
    Stage.playOnce(
        stage -> {
          SimBranch branch = stage.via(2);
          branch.weak().get(stage.left);
          stage.delay(2, COMMIT, stage.leftShard, SLOW_MILLIS);
          stage.delay(2, COMMIT, stage.rightShard, SLOW_MILLIS);
          long began = stage.world.millis();
          List<String> committed = new ArrayList<>();
          List<Promise<Done>> flood = new ArrayList<>();
          for (int i = 0; i < FLOOD; i++) {
            String id = "flood/" + i;
            SimTransaction tx = branch.weak();
            tx.create(id, "Drop", Map.of());
            flood.add(
                stage.world.start(
                    () -> {
                      ErrorCode error = codeOf(tx::commit);
                      if (error == null) {
                        committed.add(id);
                      } else {
                        assertThat(error).isEqualTo(UNAVAILABLE);
                        assertThat(stage.world.millis() - began).isLessThan(SLOW_MILLIS);
                      }
                    }));
          }
          Promise.awaitAll(flood);

          assertThat(committed.size()).isBetween(FLOOD / 4, FLOOD / 2);
          assertThat(branch.<Integer>read(tx -> tx.scan().size())).isEqualTo(3 + committed.size());
        });
  }

  @Test
  void aShardThatHearsNoDecisionsRefusesFurtherPreparesUntilItDoes() {
    Stage.playOnce(
        stage -> {
          List<Runnable> drops =
              List.of(
                  stage.drop(2, DECIDE, stage.leftShard),
                  stage.drop(2, DECIDE, stage.rightShard),
                  stage.drop(0, REFUSE, stage.rightShard),
                  stage.drop(1, REFUSE, stage.leftShard));
          SimBranch branch = stage.via(2);
          int committed = 0;
          for (int sent = 0; sent < FLOOD; sent += WAVE) {
            List<Promise<Long>> wave =
                IntStream.range(sent, sent + WAVE)
                    .mapToObj(i -> stage.attempt(createsOnBothShards(branch, i)::commit))
                    .toList();
            committed += Promise.awaitAll(wave).stream().mapToInt(Long::signum).sum();
          }
          assertThat(committed).isBetween(16_000, 16_384);

          drops.forEach(Runnable::run);
          stage.world.sleep(5000);
          assertThat(codeOf(createsOnBothShards(branch, FLOOD)::commit)).isNull();
        });
  }

  private static SimTransaction createsOnBothShards(SimBranch branch, int number) {
    SimTransaction tx = branch.weak();
    for (int half = 0; half < 2; half++) {
      tx.create(Stage.idIn(half, "flood/" + number + "/"), "Drop", Map.of());
    }
    return tx;
  }

  @Test
  void aLargeCommitWaitsForRoomOnTheReplicasWhichADeadGatewayDoesNotKeep() {
    Stage.playOnce(
        stage -> {
          // Of the room that large requests share, nothing is left on the leader.
          HeapBudget heap = stage.node(0).gateway().heap();
          heap.open().add(heap.heapBytes() / 4);
          stage.drop(2, COMMIT, stage.leftShard);
          stage.attempt(large(stage, stage.via(2))::commit);
          stage.world.sleep(100);
          stage.node(2).crash();

          long began = stage.world.millis();
          assertThat(codeOf(large(stage, stage.via(1))::commit)).isEqualTo(UNAVAILABLE);
          assertThat(stage.world.millis() - began).isLessThan(4000);
          stage.via(1).write(tx -> tx.set(stage.left, Map.of("level", 1)));

          stage.world.sleep(7000);
          for (int i = 0; i < 2; i++) {
            assertThat(codeOf(large(stage, stage.via(1))::commit)).isNull();
          }
        });
  }

  private static SimTransaction large(Stage stage, SimBranch branch) {
    SimTransaction tx = branch.weak();
    tx.setContent(stage.left, ByteString.copyFrom(new byte[15 << 20]));
    // A link is stored at both its ends.
    tx.link(
        stage.left,
        "to",
        stage.left,
        "k",
        Map.of("survey", ByteString.copyFrom(new byte[9 << 20])));
    return tx;
  }
}
