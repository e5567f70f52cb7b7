package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.RevivalOfShardsTest.revive;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.Revival;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Shards were split, moved or revived, and the catalog is revived from a node that missed it. */
class MissedByRevivalTest {
  private static final int ENTITIES = 200;

  @Test
  void splitsThatOnlyTheSurvivorsShardsKnowAreListedAndRefilled() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3).withShards(1, 1));
          SimNode survivor = withoutLead(cluster);
          List<SimNode> lost = allBut(cluster.nodes(), List.of(survivor));
          cluster.replication().hold(CatalogMachine.GROUP, survivor.address());
          Runnable feed = cluster.starveOfCatalog(survivor);
          world.sleep(5000);
          splitMain(cluster, 3);
          lost.forEach(SimNode::crash);
          feed.run();
          cluster.replication().releaseAll();
          world.sleep(15_000);

          assertThat(revive(cluster, new SimNode[] {survivor}, lost, true))
              .allMatch(revival -> revival.getObstacle().isEmpty());
          if (world.chance(0.5)) {
            world.sleep(world.random().nextLong(300));
            survivor.crash();
            survivor.start();
          }
          world.sleep(15_000);

          lost.forEach(SimNode::start);
          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void aSecondRevivalKeepsTheShardsThatTheFirstOnesCatalogMovedAndSplit() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(6));
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> others = allBut(cluster.nodes(), members);
          lose(cluster, members.getFirst(), members.subList(1, 3));
          List<SimNode> added = Stream.generate(cluster::addNode).limit(3).toList();
          world.sleep(20_000);
          splitMain(cluster, 4);
          for (SimNode node : others.subList(0, world.random().nextInt(4))) {
            var request = RetireRequest.newBuilder().setNode(node.name()).build();
            cluster.client(added.getFirst()).call(ClusterGrpc.getRetireNodeMethod(), request);
          }
          world.sleep(world.random().nextLong(world.pick(List.of(5000L, 90_000L))));

          reviveAgain(cluster, members.get(1), List.of(members.get(0), members.get(2)));
          world.sleep(world.random().nextLong(90_000));
          cluster.nodes().forEach(SimNode::start);

          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void aSecondRevivalKeepsAShardThatOnlyTheFirstCouldRevive() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(6));
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> gone = allBut(cluster.nodes(), members).subList(1, 3);
          lose(cluster, members.get(0), concat(members.subList(1, 3), gone));

          List<SimNode> lost = concat(List.of(members.get(0), members.get(2)), gone);
          assertThat(reviveAgain(cluster, members.get(1), lost))
              .anyMatch(revival -> revival.getObstacle().contains("does not answer"));
          allBut(cluster.nodes(), gone).forEach(SimNode::start);
          world.sleep(15_000);
          gone.forEach(SimNode::start);

          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void gatewaysFollowWhicheverHistoryOfAShardIsConfirmed() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(6));
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> others = allBut(cluster.nodes(), members);
          List<SimNode> gone = others.subList(1, 3);
          lose(cluster, members.get(0), concat(members.subList(1, 3), gone));
          reviveAgain(cluster, members.get(1), List.of(members.get(0), members.get(2)));

          // The first history serves, and is down again before the catalog has confirmed it.
          List<SimNode> first = List.of(others.getFirst(), members.getFirst());
          List<Runnable> feeds = first.stream().map(cluster::starveOfCatalog).toList();
          first.forEach(SimNode::start);
          SimBranch main = cluster.client(members.get(1)).branch("main");
          assertThat(Checks.entities(main)).isEqualTo(ENTITIES + 1);
          first.forEach(SimNode::crash);
          feeds.forEach(Runnable::run);
          gone.forEach(SimNode::start);
          world.sleep(20_000);
          cluster.nodes().forEach(SimNode::start);

          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void newForksDoNotGetTheRecordsOfThoseThatTheCatalogLost() {
    Seeds.run(
        3,
        world -> {
          // With so many shards for forks, ids are dealt out from the low end of each.
          SimCluster cluster = SimCluster.start(world, SimSpec.of(6).withShards(1, 12));
          world.sleep(15_000);
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<String> names = IntStream.range(0, 200).mapToObj(i -> "f" + i).toList();
          lose(cluster, members.getFirst(), members.subList(1, 3));
          List<SimBranch> lost = cluster.client().branch("main").forkMany(names, 0);
          lost.forEach(fork -> Checks.create(fork, "lost", 1));

          reviveAgain(cluster, members.get(1), List.of(members.get(0), members.get(2)));
          cluster.nodes().forEach(SimNode::start);
          world.sleep(20_000);

          List<SimBranch> forks = cluster.client().branch("main").forkMany(names, 0);
          assertThat(forks).allMatch(fork -> Checks.entities(fork) == 1);
        });
  }

  private static SimCluster filled(World world, SimSpec spec) {
    SimCluster cluster = SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
    Checks.create(cluster.client().branch("main"), "e", ENTITIES);
    world.sleep(5000);
    return cluster;
  }

  private static SimNode withoutLead(SimCluster cluster) {
    List<SimNode> leaders = List.of(cluster.leaderOf(CatalogMachine.GROUP), cluster.leaderOf(1));
    return allBut(cluster.nodes(), leaders).getFirst();
  }

  private static void splitMain(SimCluster cluster, int times) {
    SimNode steward = cluster.leaderOf(CatalogMachine.GROUP);
    long start = Keys.firstPosition(cluster.client(steward).branch("main").id());
    for (int i = 0; i < times; i++) {
      long at = start + cluster.world().random().nextLong(1L << Integer.SIZE);
      int shard = steward.gateway().catalog().view().shardAt(at).getId();
      SplitRequest split = SplitRequest.newBuilder().setShard(shard).setAt(at).build();
      cluster.client(steward).call(ClusterGrpc.getSplitShardMethod(), split);
      cluster.world().sleep(3000);
    }
  }

  private static void lose(SimCluster cluster, SimNode survivor, List<SimNode> lost) {
    lost.forEach(SimNode::crash);
    cluster.world().sleep(5000);
    revive(cluster, new SimNode[] {survivor}, lost, true);
    cluster.world().sleep(15_000);
  }

  private static List<Revival> reviveAgain(
      SimCluster cluster, SimNode survivor, List<SimNode> lost) {
    cluster.nodes().stream().filter(SimNode::isUp).forEach(SimNode::crash);
    cluster.replication().forkHistory();
    survivor.start();
    cluster.world().sleep(15_000);
    return revive(cluster, new SimNode[] {survivor}, lost, true);
  }

  private static void assertWholeAndWritable(SimCluster cluster) {
    cluster.world().sleep(20_000);
    Checks.awaitSettled(cluster, status -> status.getNodesCount() == cluster.nodes().size());
    Checks.create(cluster.client().branch("main"), "new", ENTITIES);
    for (SimNode node : cluster.nodes()) {
      SimBranch main = cluster.client(node).branch("main");
      assertThat(Checks.entities(main)).isEqualTo(2 * ENTITIES + 1);
    }
  }

  private static List<SimNode> holders(SimCluster cluster, int group) {
    List<String> names =
        cluster.status().getShardsList().stream()
            .filter(shard -> shard.getId() == group)
            .flatMap(shard -> shard.getReplicasList().stream())
            .toList();
    return cluster.nodes().stream().filter(node -> names.contains(node.name())).toList();
  }

  private static List<SimNode> allBut(List<SimNode> nodes, List<SimNode> except) {
    return nodes.stream().filter(node -> !except.contains(node)).toList();
  }

  private static List<SimNode> concat(List<SimNode> some, List<SimNode> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
