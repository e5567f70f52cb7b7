package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

class BranchIdsTest {
  private static final int NIGHTS = 30;

  @Test
  void forksThatGrowAndSplitNightAfterNightUseUpFewIds() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 4));
          IntStream.range(0, NIGHTS).forEach(night -> playNight(cluster));
          long before = openIds(cluster);

          IntStream.range(0, NIGHTS).forEach(night -> playNight(cluster));

          assertThat(before).isGreaterThan(Integer.MAX_VALUE / 4);
          assertThat(before - openIds(cluster)).as("ids given up").isLessThan(NIGHTS * 2000L);
        });
  }

  @Test
  void idsFromTheLowEndOfAShardAreNotDealtOutAgain() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(1).withShards(1, 2).withRetention(3000));
          SimClient client = cluster.client();
          world.sleep(5000);
          List<String> names = IntStream.range(0, 600).mapToObj(i -> "s" + i).toList();
          List<Integer> ids = new ArrayList<>();

          for (int night = 0; night < 3; night++) {
            client.branch("main").forkMany(names, 0).forEach(fork -> ids.add(fork.id()));
            names.forEach(client::deleteBranch);
            world.await("the rows to go", 900_000, () -> catalog(cluster).branches().count() == 1);
          }

          assertThat(ids).doesNotHaveDuplicates();
          for (Shard shard : catalog(cluster).shards()) {
            assertThat(shard.getIdsFrom() - Keys.layerAt(shard.getFrom()))
                .isLessThan(4 * ids.size());
          }
        });
  }

  /** One of a few forks grows so large that it gets shards of its own. */
  private static void playNight(SimCluster cluster) {
    SimClient client = cluster.client();
    List<SimBranch> forks = client.branch("main").forkMany(List.of("a", "b", "c"), 0);
    int large = cluster.world().pick(forks).id();
    for (long at : List.of(Keys.firstPosition(large), Keys.firstPosition(large + 1))) {
      Shard shard = catalog(cluster).shardAt(at);
      if (shard.getFrom() < at) {
        var split = SplitRequest.newBuilder().setShard(shard.getId()).setAt(at).build();
        client.call(ClusterGrpc.getSplitShardMethod(), split);
        awaitSettled(cluster, status -> true);
      }
    }
    forks.forEach(fork -> client.deleteBranch(fork.name()));
    cluster.world().sleep(3000);
    awaitSettled(cluster, status -> true);
  }

  private static long openIds(SimCluster cluster) {
    return catalog(cluster).shards().stream()
        .filter(shard -> !shard.getClosed() && Keys.layerAt(shard.getFrom()) > Charter.MAIN_ID)
        .mapToLong(shard -> Keys.layerAt(shard.getTo() - shard.getFrom()))
        .sum();
  }

  private static CatalogView catalog(SimCluster cluster) {
    return cluster.leaderOf(0).gateway().catalog().view();
  }
}
