package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.api.Get;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** However forks are made, a node asks {@code main} about once for each version that they read. */
class InheritanceCostTest {
  private static final int FORKS = 30;

  /** Too few misses to start reading ahead. */
  private static final List<String> IDS = IntStream.range(0, 10).mapToObj(i -> "e" + i).toList();

  @Test
  void forksOfDifferentParentsShareWhatThoseHaveNotChanged() {
    play(
        basin -> {
          List<SimBranch> forks = new ArrayList<>();
          for (int i = 0; i < FORKS; i++) {
            SimBranch parent = basin.main.fork("parent" + i);
            parent.write(tx -> tx.create("own", "Reach", Map.of()));
            forks.add(parent.fork("child" + i));
          }
          return forks;
        });
  }

  @Test
  void forksThatEachSeeAnotherVersionOfAnEntityKeepThemAll() {
    play(
        basin -> {
          List<SimBranch> forks = new ArrayList<>();
          for (int i = 0; i < FORKS; i++) {
            basin.main.write(tx -> tx.set(IDS.getFirst(), Map.of("flow", forks.size())));
            forks.add(basin.main.fork("fork" + i));
          }
          return forks;
        });
  }

  private static void play(Function<Basin, List<SimBranch>> forker) {
    Seeds.run(
        4,
        world -> {
          Basin basin = new Basin(world);
          List<SimBranch> forks = forker.apply(basin);
          for (int round = 0; round < 2; round++) {
            forks.forEach(InheritanceCostTest::readAll);
            world.sleep(1000);
          }
          basin.calls = 0;
          forks.forEach(InheritanceCostTest::readAll);
          assertThat(basin.calls).as("calls to main in the third round").isZero();
        });
  }

  private static void readAll(SimBranch fork) {
    SimTransaction tx = fork.weak();
    for (String id : IDS) {
      assertThat(tx.get(Get.newBuilder().addIds(id).build()).getFirst().hasEntity()).isTrue();
    }
    tx.rollback();
  }

  /** {@code main} on one shard, and a client of a node without it. */
  private static final class Basin {
    final SimBranch main;
    int calls;

    Basin(World world) {
      world.giveCachesRoom();
      SimSpec spec = SimSpec.of(4).withLanes(1).withShards(1, 1);
      SimCluster cluster =
          SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
      SimBranch anywhere = cluster.client().branch("main");
      int shard = cluster.shardOf(anywhere, "root").getId();
      List<String> replicas = cluster.leaderOf(shard).gateway().router().members(shard);
      SimNode gateway =
          cluster.nodes().stream()
              .filter(node -> !replicas.contains(node.address()))
              .findFirst()
              .orElseThrow();
      main = cluster.client(gateway).branch(anywhere);
      main.write(tx -> IDS.forEach(id -> tx.create(id, "Reach", Map.of())));
      world
          .network()
          .tap(
              (from, to, frame) -> {
                boolean asks = from.equals(gateway.address()) && Frames.isRequest(frame);
                calls += asks && Frames.slot(frame) == shard ? 1 : 0;
                return 0;
              });
    }
  }
}
