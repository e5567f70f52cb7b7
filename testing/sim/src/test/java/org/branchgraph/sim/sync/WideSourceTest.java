package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** The few changes of a branch with many shards are not fetched from one shard after another. */
class WideSourceTest {
  private static final int SHARDS = 256;
  private static final int REACHES = 200;
  private static final long ROUND_TRIP_MILLIS = 20;

  @Test
  void aForkTakesInAllThatMainHasChangedInFewRoundTrips() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(SHARDS, 1));
          SimBranch main = cluster.client().branch("main");
          main.write(WideSourceTest::create);
          SimBranch fork = main.fork("scenario");
          int changes = world.pick(List.of(5, 60, 150));
          main.write(tx -> IntStream.range(0, changes).forEach(i -> change(world, tx, i)));
          // One shard has far more than its neighbours.
          main.write(
              tx ->
                  IntStream.range(0, 300)
                      .forEach(i -> tx.link(id(7), "near", id(i % REACHES), "k" + i, Map.of())));
          world.network().setRoundTripMillis(ROUND_TRIP_MILLIS);

          long began = world.millis();
          var request = MergeRequest.newBuilder().setSource("main").setTarget("scenario");
          MergeResult result =
              Merger.merge(cluster.client().remote(), request.setRequestId(1).build(), _ -> {});
          long roundTrips = (world.millis() - began) / ROUND_TRIP_MILLIS;

          world.network().setRoundTripMillis(0);
          assertThat(result.getStamp()).isPositive();
          assertThat(contents(fork)).isEqualTo(contents(main));
          assertThat(roundTrips).isLessThan(SHARDS / 2);
        });
  }

  private static void create(SimTransaction tx) {
    IntStream.range(0, REACHES).forEach(i -> tx.create(id(i), "Reach", Map.of("flow", 0)));
    for (int i = 0; i < REACHES; i++) {
      tx.link("root", "has", id(i), "a", Map.of());
      tx.link(id(i), "feeds", id((i + 1) % REACHES), "a", Map.of());
    }
  }

  private static void change(World world, SimTransaction tx, int reach) {
    tx.set(id(reach), Map.of("flow", 1 + reach));
    if (reach == 0 || world.chance(0.3)) {
      tx.unlink(id(reach), "feeds", id(reach + 1), "a");
      tx.link(id(reach), "feeds", id(world.random().nextInt(REACHES)), "b", Map.of());
    }
  }

  private static List<?> contents(SimBranch branch) {
    return branch.read(
        tx ->
            IntStream.range(0, REACHES)
                .mapToObj(i -> List.of(tx.number(id(i), "flow"), tx.linksFrom(id(i))))
                .toList());
  }

  private static String id(int reach) {
    return "reach/" + reach;
  }
}
