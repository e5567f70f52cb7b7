package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Revival;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** An operator brings back the groups whose majority is gone. */
class RevivalOfShardsTest {
  private enum Fate {
    REPLACED,
    WIPED,
    RESTARTED,
    /** They were only cut off, and have gone on as a majority of their own. */
    RECONNECTED
  }

  @Test
  void keepsWhatItPromisedAndAllLaterCommitsWhateverBecomesOfTheLostNodes() {
    Seeds.run(
        40,
        world ->
            loseTwoNodesUnderLoad(
                world, Fate.values()[(int) (world.seed() % Fate.values().length)], true));
  }

  /** Unless the lost nodes are the catalog's majority too: see {@link LimitsOfRevivalTest}. */
  @Test
  void soDoesItForAClientThatWritesAsSoonAsTheCutHeals() {
    Seeds.run(6, world -> loseTwoNodesUnderLoad(world, Fate.RECONNECTED, false));
  }

  private static void loseTwoNodesUnderLoad(World world, Fate fate, boolean waitsAfterHeal) {
    SimSpec spec = SimSpec.of(waitsAfterHeal ? world.pick(List.of(3, 3, 5)) : 6);
    SimCluster cluster = SimCluster.start(world, spec.withRules(rules -> rules.setBalance(false)));
    List<SimNode> nodes = shuffled(cluster, !waitsAfterHeal);
    List<SimNode> lost = nodes.subList(0, 2);
    SimNode[] left = nodes.subList(2, nodes.size()).toArray(SimNode[]::new);
    SimBranch main = cluster.client(left).branch("main");
    Checks.create(main, "old", 50);
    SimBranch fork = main.fork("fork");

    Map<String, Long> stamps = new LinkedHashMap<>();
    Promise<Done> writer = world.start(() -> writeUntilRefused(main, stamps));
    world.sleep(world.random().nextLong(3000, 6000));
    if (fate == Fate.RECONNECTED) {
      cluster.isolate(lost);
    } else {
      lost.forEach(SimNode::crash);
    }
    world.sleep(world.random().nextLong(5000, 90_000));
    if (world.chance(0.3)) {
      List.of(left).forEach(SimNode::crash);
      List.of(left).forEach(SimNode::start);
      world.sleep(10_000);
    }

    List<Revival> plan = revive(cluster, left, lost, false);
    assertThat(plan).allMatch(revival -> revival.getObstacle().isEmpty());
    assertThat(revive(cluster, left, lost, false)).hasSameSizeAs(plan);
    revive(cluster, left, lost, true);
    if (world.chance(0.5)) {
      world.sleep(world.random().nextLong(world.pick(List.of(20L, 200L, 3000L))));
      SimNode unlucky = world.pick(List.of(left));
      unlucky.crash();
      unlucky.start();
    }
    world.sleep(15_000);
    Checks.create(main, "new", 50);
    Checks.create(fork, "new", 50);
    main.fork("later");

    switch (fate) {
      case REPLACED -> lost.forEach(unused -> cluster.addNode());
      case WIPED -> lost.forEach(RevivalOfShardsTest::startEmpty);
      case RESTARTED -> lost.forEach(SimNode::start);
      case RECONNECTED -> {
        // What they commit is given up until they have heard of the revival.
        world.network().heal();
        if (waitsAfterHeal) {
          world.sleep(5000);
        } else {
          holdBackTheNews(world, List.of(left));
        }
      }
    }
    Writer later =
        waitsAfterHeal
            ? new Writer(cluster, main, 1, 200)
            : new Writer(cluster, main, 4, 200, lost.getFirst());
    world.sleep(10_000);
    Checks.awaitSettled(
        cluster,
        status -> status.getShardsList().stream().allMatch(each -> each.getReplicasCount() == 3));
    left[0].wipe();
    left[0].start();
    Checks.awaitSettled(cluster, status -> true);
    later.stopAndCheck();
    writer.settle();

    long kept = keptStampOfMain(plan);
    List<String> promised = stamps.keySet().stream().filter(id -> stamps.get(id) <= kept).toList();
    assertThat(promised).isNotEmpty();
    for (SimNode node : cluster.nodes().stream().filter(SimNode::isUp).toList()) {
      Set<String> ids = ids(cluster.client(node).branch("main"));
      assertThat(ids).containsAll(promised);
      assertThat(ids).filteredOn(id -> id.matches("(old|new).*")).hasSize(100);
      assertThat(ids(cluster.client(node).branch("fork"))).hasSize(101);
      assertThat(ids(cluster.client(node).branch("later"))).contains("old0", "new0");
    }
  }

  @Test
  void keepsCommitsThatTheSurvivorHasLoggedWithoutKnowingTheirFate() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          SimBranch main = cluster.client().branch("main");
          SimNode leader = cluster.leaderOf(cluster.shardOf(main, "e0").getId());
          List<SimNode> others = new ArrayList<>(cluster.nodes());
          others.remove(leader);
          others.getFirst().crash();
          world.sleep(3000);
          Checks.create(cluster.client(leader).branch("main"), "e", 10);
          leader.crash();
          world.sleep(5000);

          SimNode[] left = {others.getLast()};
          revive(cluster, left, List.of(leader, others.getFirst()), true);
          assertThat(Checks.entities(cluster.client(left).branch("main"))).isEqualTo(11);
        });
  }

  @Test
  void aSplitThatWasUnderWayLosesNothing() {
    Seeds.run(
        30,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 1));
          SimBranch main = cluster.client().branch("main");
          Checks.create(main, "e", 200);
          world.sleep(3000);
          var split = SplitRequest.newBuilder().setShard(cluster.shardOf(main, "e0").getId());
          cluster.client().call(ClusterGrpc.getSplitShardMethod(), split.build());
          world.sleep(world.random().nextLong(world.pick(List.of(30L, 300L))));
          List<SimNode> lost = new ArrayList<>(cluster.nodes());
          SimNode[] left = {lost.remove(world.random().nextInt(3))};
          lost.forEach(SimNode::crash);
          world.sleep(5000);

          assertThat(revive(cluster, left, lost, true))
              .allMatch(revival -> revival.getObstacle().isEmpty());
          world.sleep(10_000);
          lost.forEach(SimNode::start);
          Checks.awaitSettled(
              cluster,
              status -> status.getShardsList().stream().allMatch(s -> s.getReplicasCount() == 3));
          assertThat(Checks.entities(main)).isEqualTo(201);
        });
  }

  @Test
  void neverHappensByItselfNorToNodesThatAnswerOrWereNotNamed() {
    Seeds.run(
        5,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode[] left = {cluster.node(0)};
          List<SimNode> others = cluster.nodes().subList(1, 3);
          assertThat(revive(cluster, left, others, true)).isEmpty();

          others.forEach(SimNode::crash);
          world.sleep(600_000);
          assertThat(revive(cluster, left, others.subList(0, 1), true)).isEmpty();
          assertThat(revive(cluster, left, others, false)).isNotEmpty();
          world.sleep(10_000);
          assertThat(cluster.status().getShardsList())
              .allMatch(shard -> shard.getLeader().isEmpty() && shard.getReplicasCount() == 3);
        });
  }

  @Test
  void aSparedShardWaitsForTheNextRequest() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(6).withShards(2, 2));
          ShardStatus catalog = cluster.status().getShards(0);
          List<SimNode> lost =
              cluster.nodes().stream()
                  .filter(node -> !catalog.getReplicasList().contains(node.name()))
                  .limit(2)
                  .toList();
          world.sleep(2000);
          lost.forEach(SimNode::crash);
          world.sleep(5000);
          Admin operator = Admin.at(cluster);
          int spared = operator.plan(lost).getRevivals(0).getShard();
          ReviveRequest.Builder request = ReviveRequest.newBuilder().setAcceptLoss(true);
          lost.forEach(node -> request.addLost(node.name()));

          var reply =
              cluster
                  .client()
                  .call(ClusterGrpc.getReviveShardsMethod(), request.addSpared(spared).build());
          world.sleep(15_000);

          assertThat(reply.getRevivalsList())
              .hasSizeGreaterThan(1)
              .filteredOn(revival -> !revival.getObstacle().isEmpty())
              .extracting(Revival::getShard)
              .containsExactly(spared);
          assertThat(operator.revive(lost).getRevivalsList())
              .singleElement()
              .matches(revival -> revival.getShard() == spared && revival.getObstacle().isEmpty());
        });
  }

  @Test
  void aRevivedShardIsNotHealthyAndIsTheOnlyCopyUntilItHasItsReplicasBack() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = revivedOnFirstNode(world);
          SimNode survivor = cluster.node(0);
          assertThat(cluster.status().getHealthy()).isFalse();
          assertThat(cluster.status().getProblemsList())
              .anyMatch(each -> each.startsWith("A replica is missing"));
          assertThat(
                  NodeRoster.holdsOnlyCopy(survivor.gateway().catalog().view(), survivor.address()))
              .isTrue();

          cluster.nodes().subList(1, 3).forEach(RevivalOfShardsTest::startEmpty);

          Checks.awaitSettled(cluster, status -> true);
          assertThat(
                  NodeRoster.holdsOnlyCopy(survivor.gateway().catalog().view(), survivor.address()))
              .isFalse();
        });
  }

  @Test
  void aSplitThatOnlyTheSurvivorsCatalogMissedLeavesEveryEntityReadable() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          Checks.create(cluster.client().branch("main"), "e", 200);
          SimNode catalogLeader = cluster.leaderOf(CatalogMachine.GROUP);
          int shard =
              IntStream.range(0, 200)
                  .map(i -> cluster.shardOf(cluster.client().branch("main"), "e" + i).getId())
                  .filter(id -> cluster.leaderOf(id) != catalogLeader)
                  .findFirst()
                  .orElseThrow();
          List<SimNode> lost = List.of(catalogLeader, cluster.leaderOf(shard));
          SimNode survivor =
              cluster.nodes().stream().filter(node -> !lost.contains(node)).findAny().orElseThrow();
          survivor.pause();
          world.network().partition(List.of(survivor.address()), List.of(catalogLeader.address()));
          var split = SplitRequest.newBuilder().setShard(shard);
          cluster.client(catalogLeader).call(ClusterGrpc.getSplitShardMethod(), split.build());
          world.sleep(1500);
          lost.forEach(SimNode::crash);
          survivor.resume();
          world.sleep(15_000);

          assertThat(revive(cluster, new SimNode[] {survivor}, lost, true))
              .allMatch(revival -> revival.getObstacle().isEmpty());
          world.sleep(15_000);

          assertThat(Checks.entities(cluster.client(survivor).branch("main"))).isEqualTo(201);
        });
  }

  static SimCluster revivedOnFirstNode(World world) {
    SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
    List<SimNode> lost = cluster.nodes().subList(1, 3);
    world.sleep(2000);
    lost.forEach(SimNode::crash);
    world.sleep(5000);
    revive(cluster, new SimNode[] {cluster.node(0)}, lost, true);
    world.sleep(15_000);
    return cluster;
  }

  private static List<SimNode> shuffled(SimCluster cluster, boolean catalogLast) {
    List<SimNode> nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, cluster.world().random());
    if (catalogLast) {
      nodes.sort(Comparator.comparing(Outages.onTheCatalog(cluster)::contains));
    }
    return nodes;
  }

  private static void startEmpty(SimNode node) {
    node.wipe();
    node.start();
  }

  private static void writeUntilRefused(SimBranch branch, Map<String, Long> stamps) {
    for (ErrorCode refusal = null; refusal == null && stamps.size() < 2000; ) {
      String id = "load" + stamps.size();
      refusal =
          ClientError.codeOf(
              () -> stamps.put(id, branch.write(tx -> tx.create(id, "T", Map.of()))));
    }
  }

  static Set<String> ids(SimBranch branch) {
    return branch.read(tx -> tx.scan()).stream().map(Entity::getId).collect(Collectors.toSet());
  }

  static List<Revival> revive(
      SimCluster cluster, SimNode[] through, List<SimNode> lost, boolean acceptLoss) {
    Admin operator = Admin.at(cluster, through);
    return (acceptLoss ? operator.reviveAndAccept(lost) : operator.plan(lost)).getRevivalsList();
  }

  private static long keptStampOfMain(List<Revival> plan) {
    return plan.stream()
        .filter(revival -> revival.getBranchesList().contains("main"))
        .mapToLong(Revival::getKeptStamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Or it would depend on the seed whether a commit or the news of the revival comes first. */
  private static void holdBackTheNews(World world, List<SimNode> knowing) {
    knowing.forEach(SimNode::pause);
    world.start(
        () -> {
          world.sleep(1000);
          knowing.forEach(SimNode::resume);
        });
  }
}
