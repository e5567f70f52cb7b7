package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** While forks come and go, every node hears of each at once. */
class FeedTest {
  private static final int NODES = 8;

  @Test
  void aNodeThatIsCutOffReadsTheForkThatWasMadeJustBefore() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode alone = cluster.bystander();
          SimClient client = cluster.client(world.seed() % 2 == 0 ? alone : cluster.leaderOf(0));
          Checks.create(client.branch("main"), "e", 20);
          churn(world, client, 40);
          SimBranch last = client.branch("main").fork("last");
          world.sleep(100);
          cluster.isolate(List.of(alone));
          world.sleep(8000);

          assertThat(cluster.client(alone).branch(last).weak().scan()).hasSize(21);
        });
  }

  @Test
  void aCutOffNodeReadsTheLastOfAStreamOfForksWithTheCommitsBeforeIt() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode alone = world.pick(cluster.nodes());
          SimBranch main = cluster.client().branch("main");
          SimBranch last = main;
          for (int i = 0; i < 10; i++) {
            Checks.create(main, i + "e", 1);
            last = main.fork("f" + i);
            world.sleep(100);
          }
          cluster.isolate(List.of(alone));
          world.sleep(8000);

          assertThat(cluster.client(alone).branch(last).weak().scan()).hasSize(11);
        });
  }

  @Test
  void aStreamOfForksLogsFewEntriesAndStaysExactThroughAPowerCut() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimBranch main = cluster.client().branch("main");
          Checks.create(main, "early", 20);
          long before = entriesOfMain(cluster, main);
          SimBranch last = main;
          for (int i = 0; i < 40; i++) {
            world.sleep(50);
            last = main.fork("f" + i);
          }
          assertThat(entriesOfMain(cluster, main) - before).isLessThan(25);

          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().forEach(SimNode::start);
          cluster.awaitHealthy();
          Checks.create(main, "late", 20);

          assertThat(last.strong().scan()).hasSize(21);
        });
  }

  private static long entriesOfMain(SimCluster cluster, SimBranch main) {
    int shard = cluster.shardOf(main, Keys.ROOT).getId();
    Router router = cluster.node(0).gateway().router();
    Lane lane = router.lane();
    StatusRequest request = StatusRequest.getDefaultInstance();
    return cluster
        .world()
        .lane()
        .on(
            lane,
            () -> router.leaderCall(shard, ShardCalls.LEADER_STATUS, request, lane.deadline(1000)))
        .await()
        .getAppliedIndex();
  }

  @Test
  void everyNodeKnowsOfAForkAndOfItsDeletionAtOnce() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          List<SimClient> clients = cluster.nodes().stream().map(cluster::client).toList();
          churn(world, clients.getFirst(), 30);

          for (int i = 0; i < 60; i++) {
            SimBranch fork = world.pick(clients).branch("main").fork("brief");
            SimBranch handle = world.pick(clients).branch(fork);
            assertThat(handle.weak().get(Keys.ROOT)).isNotNull();
            long past = fork.latestStamp();

            world.pick(clients).deleteBranch("brief");
            Checks.assertRefused(ErrorCode.NOT_FOUND, () -> handle.at(past).get(Keys.ROOT));
            assertThat(ClientError.codeOf(() -> handle.weak().get(Keys.ROOT)))
                .isEqualTo(ErrorCode.NOT_FOUND);
          }
        });
  }

  @Test
  void aForkInAStreamHasJustTheCommitsBeforeItThoughLeadersCrash() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          SimClient client = cluster.client();
          SimBranch main = client.branch("main");
          List<String> ids = IntStream.range(0, 12).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.put(id, "T", Map.of("n", 0L), ByteString.EMPTY)));
          for (long round = 1; round < 12; round += 2) {
            churn(world, client, 20);
            long before = round;
            main.write(tx -> ids.forEach(id -> tx.set(id, Map.of("n", before))));
            SimBranch fork = main.fork("f" + round);
            SimNode victim = cluster.leaderOf(1);
            victim.crash();
            main.write(tx -> ids.forEach(id -> tx.set(id, Map.of("n", before + 1))));

            assertThat(
                    fork.<List<Long>>read(
                        tx -> ids.stream().map(id -> tx.number(id, "n")).toList()))
                .containsOnly(before);
            victim.start();
            cluster.awaitHealthy();
          }
        });
  }

  private static void churn(World world, SimClient client, int forks) {
    for (int i = 0; i < forks; i++) {
      client.branch("main").fork("brief");
      world.sleep(100);
      client.deleteBranch("brief");
      world.sleep(100);
    }
  }
}
