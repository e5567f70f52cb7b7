package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;
import static org.branchgraph.sim.control.Checks.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackingTest {
  private static final int FORKS_PER_LANE = 24;

  private static SimCluster start(World world, int nodes) {
    return SimCluster.start(world, SimSpec.of(nodes).withLanes(2));
  }

  private static List<SimBranch> fork(SimCluster cluster, String prefix, int count) {
    List<String> names = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    return cluster.client().branch("main").forkMany(names, 0);
  }

  /** Each fork's shard. */
  private static List<ShardStatus> shardsOf(ClusterStatus status, List<SimBranch> forks) {
    return forks.stream()
        .map(fork -> Keys.firstPosition(fork.id()))
        .flatMap(
            at ->
                status.getShardsList().stream()
                    .filter(shard -> shard.getFrom() <= at && at < shard.getTo()))
        .toList();
  }

  private static Multiset<String> leaders(ClusterStatus status, List<SimBranch> forks) {
    return HashMultiset.create(
        shardsOf(status, forks).stream().map(ShardStatus::getLeader).toList());
  }

  private static Set<String> holders(ClusterStatus status, List<SimBranch> forks) {
    return shardsOf(status, forks).stream()
        .flatMap(shard -> shard.getReplicasList().stream())
        .collect(Collectors.toSet());
  }

  private static void assertPacked(SimCluster cluster, List<SimBranch> forks, int lanesMax) {
    ClusterStatus status = cluster.status();
    Multiset<String> leaders = leaders(status, forks);
    assertThat(leaders.elementSet()).hasSizeLessThanOrEqualTo(lanesMax);
    assertThat(leaders.entrySet()).allMatch(leader -> leader.getCount() <= FORKS_PER_LANE);
    assertThat(holders(status, forks))
        .as("no node works for two leaders")
        .hasSize(3 * leaders.elementSet().size());
  }

  /** The most other nodes that any node shares a shard with. */
  private static int peersMax(ClusterStatus status) {
    int most = 0;
    for (NodeStatus node : status.getNodesList()) {
      Set<String> peers = new HashSet<>();
      status.getShardsList().stream()
          .filter(shard -> shard.getId() != 0 && shard.getReplicasList().contains(node.getName()))
          .forEach(shard -> peers.addAll(shard.getReplicasList()));
      most = Math.max(most, peers.size() - 1);
    }
    return most;
  }

  @ParameterizedTest
  @CsvSource({"6, 24, 1", "18, 90, 4", "60, 300, 13"})
  void aNightsForksStartOnFewLanes(int nodes, int forks, int lanes) {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = start(world, nodes);

          assertPacked(cluster, fork(cluster, "s", forks), lanes);
        });
  }

  @ParameterizedTest
  @CsvSource({"45, 188, 15", "72, 300, 24"})
  void forksThatAreMadeOneByOneAndAllAtOnceOverbookNoLane(int nodes, int count, int lanes) {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = start(world, nodes);
          List<SimBranch> forks = new ArrayList<>();

          Promise.awaitAll(
              IntStream.range(0, count)
                  .mapToObj(i -> world.start(() -> forks.addAll(fork(cluster, i + "s", 1))))
                  .toList());

          assertThat(forks).hasSize(count);
          assertPacked(cluster, forks, lanes);
        });
  }

  @Test
  void noMachineGetsASecondFullLaneWhileAnotherHasNone() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.empty(world, SimSpec.of(60).withLanes(2));
          Map<String, Machine> machines = new HashMap<>();
          for (int i = 0; i < 12; i++) {
            Machine machine = new Machine(world, "machine" + i, 4, 1);
            for (int node = 0; node < 5; node++) {
              machines.put(cluster.addNodeOn(machine).name(), machine);
            }
          }
          cluster.awaitHealthy();
          List<SimBranch> forks = new ArrayList<>(fork(cluster, "s", 6 * FORKS_PER_LANE));
          forks.addAll(fork(cluster, "t", 6 * FORKS_PER_LANE));
          assertPacked(cluster, forks, 12);
          assertThat(leaders(cluster.status(), forks).elementSet())
              .map(machines::get)
              .doesNotHaveDuplicates();
        });
  }

  @Test
  void deletedForksLeaveTheirPlacesToOthers() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = start(world, 6);
          List<SimBranch> forks = new ArrayList<>(fork(cluster, "s", 15));

          for (int i = 0; i < 50; i++) {
            forks.addAll(fork(cluster, i + "brief", 1));
            cluster.client().deleteBranch(forks.getLast().name());
          }

          assertThat(leaders(cluster.status(), forks).elementSet()).hasSize(1);
        });
  }

  @Test
  void manyForksUseEveryLaneOfThreeLargeNodes() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(3).withLanes(5).withShards(3, 12));

          List<SimBranch> forks = fork(cluster, "s", 1200);

          Multiset<String> lanes = HashMultiset.create();
          shardsOf(cluster.status(), forks)
              .forEach(shard -> lanes.add(shard.getLeader() + "/" + shard.getId() % 4));
          assertThat(lanes.entrySet()).hasSize(12).allMatch(lane -> lane.getCount() == 100);
        });
  }

  @Test
  void aLoadThatOneLaneCarriesStaysThereHoweverIdleTheOthersAre() {
    Seeds.run(
        1,
        world -> {
          SimSpec spec = SimSpec.of(6).withLanes(2).withRules(rules -> rules.setSplitLoad(100));
          SimCluster cluster = SimCluster.start(world, spec);
          List<SimBranch> forks = fork(cluster, "s", 6);
          ClusterStatus before = cluster.status();

          List<Writer> writers = forks.stream().map(f -> new Writer(cluster, f, 1, 10)).toList();
          world.sleep(15_000);

          ClusterStatus after = cluster.status();
          writers.forEach(Writer::stopAndCheck);
          assertThat(leaders(after, forks)).isEqualTo(leaders(before, forks));
          assertThat(after.getShardsCount()).isEqualTo(before.getShardsCount());
        });
  }

  /** How far the forks must get from their overloaded leader. */
  enum Remedy {
    /** A follower may be fast enough to lead them all. */
    HANDOVER_OR_SPLIT,
    SPLIT,
    OTHER_NODES
  }

  @ParameterizedTest
  @CsvSource({"3, 60, 18, HANDOVER_OR_SPLIT", "3, 100, 60, SPLIT", "9, 100, 100, OTHER_NODES"})
  void anOverloadedLaneIsRelievedAndItsForksAreGatheredAfterwards(
      int nodes, int leaderSlowness, int followerSlowness, Remedy remedy) {
    Seeds.run(
        1,
        world -> {
          SimSpec spec = SimSpec.of(nodes).withLanes(2).withRules(rules -> rules.setSplitLoad(50));
          SimCluster cluster = SimCluster.start(world, spec);
          List<SimBranch> forks = fork(cluster, "s", 8);
          Set<String> packed = holders(cluster.status(), forks);
          List<SimNode> set =
              cluster.nodes().stream().filter(n -> packed.contains(n.name())).toList();
          List<Writer> writers = forks.stream().map(f -> new Writer(cluster, f, 3, 30)).toList();
          world.sleep(3000);

          set.forEach(node -> node.host().setSlowness(followerSlowness));
          SimNode leader = cluster.leaderOf(shardsOf(cluster.status(), forks).getFirst().getId());
          leader.host().setSlowness(leaderSlowness);
          awaitSettled(
              cluster,
              status -> {
                Multiset<String> leaders = leaders(status, forks);
                return switch (remedy) {
                  case HANDOVER_OR_SPLIT -> leaders.count(leader.name()) < forks.size();
                  case SPLIT -> leaders.elementSet().size() > 1;
                  case OTHER_NODES -> !packed.containsAll(leaders);
                };
              });

          set.forEach(node -> node.host().setSlowness(1));
          awaitSettled(cluster, status -> leaders(status, forks).elementSet().size() == 1);

          writers.forEach(Writer::stopAndCheck);
          assertThat(writers).allMatch(writer -> writer.failures == 0);
        });
  }

  @Test
  void forksLeaveADiskThatFillsUpAndNewOnesAvoidIt() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = start(world, 6);
          List<SimBranch> forks = fork(cluster, "s", 1);
          create(forks.getFirst(), "e", 2000);
          Writer writer = new Writer(cluster, forks.getFirst(), 1, 20);
          SimNode full = cluster.leaderOf(shardsOf(cluster.status(), forks).getFirst().getId());

          full.host().store().setFreeBytes(0);

          awaitSettled(cluster, status -> !holders(status, forks).contains(full.name()));
          writer.stopAndCheck();
          assertThat(entities(forks.getFirst())).isGreaterThan(2000);
          List<SimBranch> later = fork(cluster, "t", 10);
          assertThat(holders(cluster.status(), later)).doesNotContain(full.name());
        });
  }

  @Test
  void aClusterThatHasGrownKeepsFewPeersAndIsReadyForALargerNight() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = start(world, 3);
          for (int i = 3; i < 15; i++) {
            cluster.addNode();
            world.sleep(world.seed() % 2 * 2000);
          }
          world.sleep(30_000);

          assertThat(peersMax(awaitSettled(cluster, status -> true))).isEqualTo(2);
          assertPacked(cluster, fork(cluster, "s", 5 * FORKS_PER_LANE), 5);
        });
  }

  @Test
  void nodesKeepFewPeersThroughRepairAndRetirement() {
    Seeds.run(
        2,
        world -> {
          SimSpec spec = SimSpec.of(12).withLanes(2).withShards(24, 12);
          SimCluster cluster =
              SimCluster.start(world, spec.withRules(rules -> rules.setAbsentAfterMillis(4000)));
          assertThat(peersMax(cluster.status())).isEqualTo(2);
          SimNode dead = cluster.node(4);
          SimNode retired = cluster.node(5);

          dead.crash();
          awaitSettled(cluster, s -> node(s, dead.name()).getReplicas() == 0 && peersMax(s) <= 4);
          cluster.retire(retired);
          awaitSettled(
              cluster, s -> node(s, retired.name()).getReplicas() == 0 && peersMax(s) <= 4);
          dead.start();
          cluster.addNode();

          awaitSettled(cluster, s -> node(s, dead.name()).getReplicas() >= 6 && peersMax(s) == 2);
        });
  }

  @Test
  void scatteredReplicasAreBroughtTogether() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = start(world, 9);
          ShardStatus shard = cluster.status().getShards(1);
          String stranger =
              cluster.nodes().stream()
                  .map(SimNode::name)
                  .filter(name -> !shard.getReplicasList().contains(name))
                  .findFirst()
                  .orElseThrow();
          MoveRequest.Builder move = MoveRequest.newBuilder().setShard(shard.getId());

          cluster
              .client()
              .call(
                  ClusterGrpc.getMoveReplicaMethod(),
                  move.setFrom(shard.getReplicas(0)).setTo(stranger).build());

          awaitSettled(cluster, status -> peersMax(status) == 2);
        });
  }
}
