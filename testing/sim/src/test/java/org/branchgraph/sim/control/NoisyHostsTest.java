package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Machines from which much time is stolen lead only where no better one can. */
class NoisyHostsTest {
  private static final int MACHINES = 6;
  private static final int SHARDS_PER_NODE = 2;

  @Test
  void newForksAndTheShardsOfMainAreLedByQuietMachines() {
    Seeds.run(
        2,
        world -> {
          List<Machine> machines = new ArrayList<>();
          SimCluster cluster = start(world, machines, () -> 1);
          // Every copyset of three machines then has a quiet one.
          List<Machine> noisy = machines.subList(0, 2);
          noisy.forEach(machine -> machine.setProcessorShare(0.4));
          world.sleep(40_000);

          List<String> names = IntStream.range(0, 120).mapToObj(i -> "run-" + i).toList();
          List<SimBranch> forks = cluster.client().branch("main").forkMany(names, 0);
          world.sleep(1000);

          CatalogView map = cluster.node(0).gateway().router().map();
          List<Shard> shards = new ArrayList<>(map.shardsOf(Charter.MAIN_ID));
          forks.forEach(fork -> shards.add(map.shardAt(Keys.firstPosition(fork.info().getId()))));
          Map<String, SimNode> nodes =
              cluster.nodes().stream().collect(Collectors.toMap(SimNode::address, node -> node));
          assertThat(shards)
              .map(shard -> nodes.get(cluster.replication().leaderOf(shard.getId())))
              .map(node -> node.host().machine())
              .doesNotContainAnyElementsOf(noisy);
        });
  }

  @Test
  void aQuietPartnerKeepsAllItsNodesLeading() {
    Seeds.run(
        1,
        world -> {
          List<Machine> machines = new ArrayList<>();
          SimCluster partner = start(world, machines, () -> 1);
          SimCluster source = SimCluster.start(world, SimSpec.of(1).named("source"));
          new Pump(source.client().remote(), new SimWorkers(world, 2))
              .sync(partner.client().remote(), "lab", List.of("main"), 0, _ -> {});
          machines.subList(0, 2).forEach(machine -> machine.setProcessorShare(0.4));

          world.sleep(60_000);

          assertThat(partner.node(0).gateway().router().map().shards())
              .map(shard -> partner.replication().leaderOf(shard.getId()))
              .containsAll(partner.nodes().stream().map(SimNode::address).toList());
        });
  }

  @Test
  void nothingMovesWhereAllMachinesAreNoisy() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster =
              start(world, new ArrayList<>(), () -> 0.3 + world.random().nextInt(20) / 100.0);
          List<Shard> before = List.copyOf(cluster.node(0).gateway().router().map().shards());

          world.sleep(60_000);

          assertThat(cluster.node(0).gateway().router().map().shards()).containsAll(before);
        });
  }

  @Test
  void aMachineThatJoinsIsNotTakenForQuietBeforeItHasBeenMeasured() {
    Seeds.run(
        2,
        world -> {
          List<Machine> machines = new ArrayList<>();
          SimCluster cluster = start(world, machines, () -> 0.4);
          world.sleep(30_000);
          Machine added = new Machine(world, "added", 2, 4);
          added.countStolenTime();
          added.setProcessorShare(0.4);
          SimNode node = cluster.addNodeOn(added);

          for (int second = 0; second < 20; second++) {
            world.sleep(1000);
            assertThat(cluster.node(0).gateway().router().map().shards())
                .filteredOn(shard -> shard.getMembers(0).getNode().equals(node.address()))
                .hasSizeLessThanOrEqualTo(SHARDS_PER_NODE);
          }
        });
  }

  private static SimCluster start(World world, List<Machine> machines, DoubleSupplier share) {
    SimCluster cluster = SimCluster.empty(world, SimSpec.of(3 * MACHINES).withLanes(2));
    for (int i = 0; i < MACHINES; i++) {
      machines.add(new Machine(world, "machine" + i, 2, 4));
      machines.getLast().countStolenTime();
      machines.getLast().setProcessorShare(share.getAsDouble());
      IntStream.range(0, 3).forEach(unused -> cluster.addNodeOn(machines.getLast()));
    }
    cluster.awaitHealthy();
    return cluster;
  }
}
