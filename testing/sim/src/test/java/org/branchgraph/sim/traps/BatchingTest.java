package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Get;
import org.branchgraph.api.Request;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Pace;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Commits wait for company only where that gathers work and does not slow their source. */
class BatchingTest {
  private static final long SETTLING_MILLIS = 4000;
  private static final long MEASURED_MILLIS = 2400;

  @Test
  void commitsThatComeWhateverHappensShareEntries() {
    Stage.playOnce(
        stage -> {
          SimBranch main = client(stage, true);
          offer(stage, main, SETTLING_MILLIS);
          long before = entries(stage);
          int commits = offer(stage, main, MEASURED_MILLIS);

          assertThat(entries(stage) - before).isLessThan(commits / 3);
        });
  }

  @Test
  void pipelinedCommitsGetTheLongBeat() {
    Stage.playOnce(
        stage -> {
          // The beat follows a lane's own clients, and real ones connect to the lane that leads.
          SimBranch main =
              stage
                  .cluster
                  .clientAtLeaderOf(() -> stage.main)
                  .withPatience(true)
                  .branch(stage.main);
          offer(stage, main, 1000);
          long before = entries(stage);
          offer(stage, main, 1000);

          assertThat(entries(stage) - before).isLessThan(1100 / Pace.BEAT_MILLIS_MAX);
        });
  }

  @Test
  void clientsThatWaitForEachCommitKeepTheirRateThoughTheBeatWasOn() {
    Stage.playOnce(
        stage -> {
          SimBranch waiting = client(stage, false);
          int alone = loop(stage, waiting, 1, 300);
          offer(stage, client(stage, true), SETTLING_MILLIS);
          Promise<Done> others =
              stage.world.start(() -> offer(stage, client(stage, true), MEASURED_MILLIS));
          // On the beat, each would make at most one commit in 4 ms.
          assertThat(alone).isGreaterThan(300 / 4);
          assertThat(loop(stage, waiting, 3, MEASURED_MILLIS))
              .isGreaterThan(3 * (int) MEASURED_MILLIS / 4);
          others.await();
        });
  }

  @Test
  void aPatientReadWaitsForNoCommitsEvenIfTheyAreStuck() {
    Stage.playOnce(
        stage -> {
          long past = stage.main.latestStamp();
          SimBranch patient = client(stage, true);
          SimBranch waiting = client(stage, false);
          Promise<Done> others =
              stage.world.start(() -> offer(stage, patient, 2 * SETTLING_MILLIS));
          stage.world.sleep(SETTLING_MILLIS);
          long atOnce = medianReadMillis(stage, waiting, past);
          assertThat(medianReadMillis(stage, patient, past)).isLessThanOrEqualTo(atOnce + 1);

          stage.cluster.nodes().forEach(node -> node.host().setDiskStuck(true));
          assertThat(medianReadMillis(stage, patient, past)).isLessThanOrEqualTo(atOnce + 1);
          stage.cluster.nodes().forEach(node -> node.host().setDiskStuck(false));
          others.await();
        });
  }

  /** Of reads of the past, which need no commit. */
  private static long medianReadMillis(Stage stage, SimBranch main, long past) {
    List<Long> times = new ArrayList<>();
    while (times.size() < 21) {
      stage.world.sleep(stage.world.random().nextLong(Pace.BEAT_MILLIS));
      long began = stage.world.millis();
      Request.Builder read = Request.newBuilder().setGet(Get.newBuilder().addIds(stage.left));
      assertThat(main.at(past).send(read.setLast(true)).getEntities().getFound(0).hasEntity())
          .isTrue();
      times.add(stage.world.millis() - began);
    }
    return times.stream().sorted().toList().get(10);
  }

  private static SimBranch client(Stage stage, boolean patient) {
    return stage.cluster.client(stage.node(0)).withPatience(patient).branch(stage.main);
  }

  private static int offer(Stage stage, SimBranch main, long millis) {
    List<Promise<Done>> commits = new ArrayList<>();
    for (long end = stage.world.millis() + millis; stage.world.millis() < end; ) {
      commits.add(stage.world.start(() -> commit(stage, main)));
      stage.world.sleep(1);
    }
    return Promise.awaitAll(commits).size();
  }

  private static int loop(Stage stage, SimBranch main, int clients, long millis) {
    long end = stage.world.millis() + millis;
    int[] commits = {0};
    List<Promise<Done>> loops = new ArrayList<>();
    while (loops.size() < clients) {
      loops.add(
          stage.world.start(
              () -> {
                for (; stage.world.millis() < end; commits[0]++) {
                  commit(stage, main);
                }
              }));
    }
    Promise.awaitAll(loops);
    return commits[0];
  }

  private static void commit(Stage stage, SimBranch main) {
    SimTransaction tx = main.weak();
    tx.set(stage.left, Map.of("level", 1));
    tx.commit();
  }

  private static long entries(Stage stage) {
    Gateway gateway = stage.node(0).gateway();
    StatusRequest request = StatusRequest.getDefaultInstance();
    return stage
        .world
        .lane()
        .on(
            gateway.lane(),
            () ->
                gateway
                    .router()
                    .leaderCall(
                        stage.leftShard,
                        ShardCalls.LEADER_STATUS,
                        request,
                        gateway.lane().deadline(1000)))
        .await()
        .getAppliedIndex();
  }
}
