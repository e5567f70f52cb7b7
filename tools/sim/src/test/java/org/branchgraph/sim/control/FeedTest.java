package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** While forks come and go, nodes hear of them in batches, and no client can tell. */
class FeedTest {
  private static final int NODES = 8;

  @Test
  void aBystanderHearsOfManyChangesAtOnceAndOfAllInALull() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          SimClient client = cluster.client(cluster.node(0));
          SimNode bystander = cluster.node(NODES - 1);
          churn(world, client, 30);

          int updates = 0;
          for (int i = 0; i < 50; i++) {
            long before = version(bystander);
            churn(world, client, 1);
            updates += version(bystander) > before ? 1 : 0;
          }

          assertThat(updates).isBetween(4, 16);
          long last = version(cluster.node(0));
          world.sleep(1500);
          assertThat(version(bystander)).isGreaterThanOrEqualTo(last);
        });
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

  private static long version(SimNode node) {
    return node.gateway().catalog().view().version();
  }
}
