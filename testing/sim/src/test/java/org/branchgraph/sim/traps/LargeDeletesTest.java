package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Split;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.junit.jupiter.api.Test;

/** Staged commits that meet each other, or their own earlier attempts. */
class LargeDeletesTest {
  private static final int LINKS = 24_000;

  @Test
  void aSecondAttemptWhoseStageHasEndedIsNotAppliedInPart() {
    Stage.playOnce(
        stage -> {
          String hub = Stage.idIn(0, "hub/");
          createHub(stage, hub, stage.right);
          Promise<Done> sent = new Promise<>();
          stage
              .world
              .network()
              .tap(
                  (from, to, frame) -> {
                    boolean first =
                        !sent.isDone()
                            && Frames.calls(frame, ShardCalls.COMMIT)
                            && Frames.slot(frame) == stage.leftShard;
                    if (first) {
                      stage.world.lane().execute(() -> sent.complete(Done.DONE));
                    }
                    return first ? 300 : 0;
                  });
          Promise<Long> deleted = stage.world.lane().spawn(deleting(stage, 2, hub)::commit);
          sent.await();
          // A split waits for an open prepare, and both attempts and a link wait for the split.
          String bystander = Stage.idIn(0, "bystander/");
          openPrepareOnTheLeft(stage, bystander, 900);
          Shard.Builder child =
              Shard.newBuilder()
                  .setId(99)
                  .setFrom(Keys.position(stage.main.id(), Keys.header(hub)));
          stage.adminCommand(
              stage.leftShard,
              AdminCommand.newBuilder().setSplit(Split.newBuilder().setChild(child)).build(),
              500);
          stage.world.sleep(400);
          SimTransaction linker = stage.via(0).weak();
          // Beyond the first links, which the delete has read before it turned to a stage.
          linker.link(hub, "feeds-later", stage.left);
          stage.attempt(linker::commit).await();

          assertThat(deleted.await()).isPositive();
          assertThat(stage.main.<Integer>read(tx -> tx.linksFrom(hub).size())).isZero();
        });
  }

  /** The right shard is locked, so the commit is given up, of which the left one hears late. */
  private static void openPrepareOnTheLeft(Stage stage, String id, long millis) {
    stage.world.lane().schedule(millis, stage.drop(0, ShardCalls.REFUSE, stage.rightShard));
    stage.world.lane().schedule(millis, stage.delay(1, ShardCalls.DECIDE, stage.leftShard, millis));
    SimTransaction tx =
        stage.cluster.client(stage.node(1)).withTimeout(100).branch(stage.main).weak();
    tx.create(id, "Gauge", Map.of());
    tx.set(stage.right, Map.of("level", 1));
    stage.attempt(tx::commit);
    stage.world.sleep(20);
  }

  @Test
  void deletesOfUnrelatedHubsAllCommit() {
    Stage.playOnce(
        stage -> {
          List<String> hubs = IntStream.range(0, 6).mapToObj(i -> "hub/" + i).toList();
          hubs.forEach(hub -> createHub(stage, hub, stage.right));
          List<Promise<Long>> deletes =
              IntStream.range(0, hubs.size())
                  .mapToObj(i -> stage.attempt(deleting(stage, i % 3, hubs.get(i))::commit))
                  .toList();

          assertThat(Promise.awaitAll(deletes)).doesNotContain(0L);
          assertThat(stage.main.<Integer>read(tx -> tx.linksTo(stage.right).size())).isZero();
        });
  }

  @Test
  void stagingCountsALargeRecordThatItReads() {
    Stage.playOnce(
        stage -> {
          int bytes = 8 << 20;
          createHub(stage, "hub", stage.right);
          // Beyond the first links, which the transaction itself reads and pays for.
          stage.main.write(
              tx -> tx.link("hub", "feeds-later", stage.left, "", Map.of("v", "x".repeat(bytes))));
          // Until the replicas have it, that commit is counted too.
          stage.world.sleep(5000);
          Promise<Long> deleted = stage.world.lane().spawn(deleting(stage, 2, "hub")::commit);
          long most = 0;
          for (; !deleted.isDone(); stage.world.sleep(1)) {
            most = Math.max(most, stage.node(2).gateway().heap().heldBytes());
          }

          assertThat(deleted.await()).isPositive();
          assertThat(most).as("what the budget counted").isGreaterThan((long) Pages.COPIES * bytes);
        });
  }

  private static void createHub(Stage stage, String hub, String target) {
    stage.main.write(
        tx -> {
          tx.create(hub, "Hub", Map.of());
          IntStream.range(0, LINKS).forEach(i -> tx.link(hub, "feeds", target, "k" + i, Map.of()));
        });
  }

  private static SimTransaction deleting(Stage stage, int node, String hub) {
    SimTransaction tx = stage.via(node).weak();
    tx.delete(hub);
    return tx;
  }
}
