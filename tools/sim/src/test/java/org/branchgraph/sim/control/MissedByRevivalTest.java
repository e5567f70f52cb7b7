package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.RevivalOfShardsTest.revive;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.Revival;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      "shards take the revived catalog's higher version for one that knows of the deletion")
  void aTagThatComesBackAfterItWasPrunedIsReadRightOrRefused() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = linked(world);
          SimBranch main = cluster.client().branch("main");
          Tag tag =
              Tag.newBuilder().setBranch("main").setName("t").setStamp(setAll(main, 1)).build();
          cluster.client().call(BranchesGrpc.getCreateTagMethod(), tag);
          setAll(main, 2);
          world.sleep(30_000);

          missAndPrune(
              cluster, () -> cluster.client().call(BranchesGrpc.getDeleteTagMethod(), tag));

          assertAllOnesOrExpired(() -> main.at(tag.getStamp()));
        });
  }

  @Test
  @ExpectedToFail(
      "shards forget an erased layer, and the revived catalog's version passes their guard")
  void aBranchThatComesBackAfterItWasErasedIsReadRightOrRefused() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = linked(world);
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          SimBranch main = cluster.client().branch("main");
          setAll(main, 2);
          List<String> names = IntStream.range(0, 12).mapToObj(i -> "f" + i).toList();
          Predicate<ShardStatus> isElsewhere =
              shard -> !holders(cluster, shard.getId()).equals(members);
          SimBranch fork =
              main.forkMany(names, 0).stream()
                  .filter(each -> isElsewhere.test(cluster.shardOf(each, "e0")))
                  .findFirst()
                  .orElseThrow();
          setAll(fork, 1);
          world.sleep(30_000);

          missAndPrune(cluster, () -> cluster.client().deleteBranch(fork.name()));

          assertAllOnesOrExpired(fork::strong);
        });
  }

  @Test
  @ExpectedToFail("the leader of an unconfirmed shard takes commits")
  void commitsAfterASecondRevivalAreKeptWhicheverHistoryOfTheShardTookThem() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(6));
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> others = allBut(cluster.nodes(), members);
          List<SimNode> gone = others.subList(1, 3);
          SimBranch main = cluster.client().branch("main");
          ShardStatus shard = firstOn(cluster, others, 0);
          List<String> ids =
              IntStream.range(0, ENTITIES)
                  .mapToObj(i -> "late" + i)
                  .filter(id -> cluster.shardOf(main, id).getId() == shard.getId())
                  .limit(2)
                  .toList();
          lose(cluster, members.get(0), concat(members.subList(1, 3), gone));
          reviveAgain(cluster, members.get(1), List.of(members.get(0), members.get(2)));

          // Each history has a gateway of its own, and neither leader reaches the catalog.
          List<SimNode> first = List.of(others.getFirst(), members.getFirst());
          List<SimNode> old = concat(gone, members.subList(2, 3));
          List<Runnable> feeds =
              concat(first, gone).stream().map(cluster::starveOfCatalog).toList();
          world.network().partition(addresses(first), addresses(old));
          List<String> acknowledged = new ArrayList<>();
          List<List<SimNode>> histories = List.of(first, old);
          for (int i = 0; i < histories.size(); i++) {
            histories.get(i).forEach(SimNode::start);
            world.sleep(10_000);
            String id = ids.get(i);
            SimBranch through = cluster.client(members.get(i + 1)).branch(main);
            if (ClientError.codeOf(() -> through.write(tx -> tx.create(id, "T", Map.of())))
                == null) {
              acknowledged.add(id);
            }
          }
          feeds.forEach(Runnable::run);
          world.network().heal();
          cluster.nodes().forEach(SimNode::start);
          world.sleep(20_000);

          Checks.awaitSettled(cluster, status -> true);
          assertThat(acknowledged).allMatch(id -> main.read(tx -> tx.get(id) != null));
        });
  }

  @Test
  @ExpectedToFail("the survivor's replicas no longer cover the shard's old row")
  void aShardIsRevivedAlthoughTheCatalogMissedThatItsChildCameAndWent() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(6));
          world.sleep(5000);
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> others = allBut(cluster.nodes(), members);
          ShardStatus parent = firstOn(cluster, others, Keys.firstPosition(Charter.MAIN_ID + 1));
          members.getFirst().crash();
          // A child that is too narrow for a branch is dropped at once.
          split(cluster.client(), parent.getId(), parent.getTo() - 1);
          world.sleep(20_000);
          assertThat(cluster.status().getShardsList())
              .noneMatch(shard -> shard.getTo() == parent.getTo());
          reviveAgain(cluster, members.getFirst(), members.subList(1, 3));
          others.getFirst().start();
          world.sleep(20_000);

          assertThat(
                  revive(cluster, new SimNode[] {members.getFirst()}, others.subList(1, 3), true))
              .filteredOn(revival -> revival.getShard() == parent.getId())
              .extracting(Revival::getObstacle)
              .containsExactly("");
        });
  }

  @Test
  @ExpectedToFail("the parent takes the new split for done, and its child gets a row but no state")
  void aSplitWhereAnUnlistedChildBeginsLeavesThatChildReadable() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(6));
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> others = allBut(cluster.nodes(), members);
          ShardStatus parent = firstOn(cluster, others, 0);
          long middle = (parent.getFrom() + parent.getTo()) / 2;
          members.getLast().crash();
          cluster.splitAt(middle);
          for (SimNode from : others) {
            SimNode to = cluster.addNode();
            world.await("the new node", 30_000, to::isReady);
            world.sleep(2000);
            Checks.move(cluster, cluster.shardAt(middle).getId(), from.name(), to.name());
          }
          // Or the crash may bring back an erased replica of the child, whose node would list it.
          others.forEach(node -> node.host().store().flush());
          reviveAgain(cluster, members.getLast(), members.subList(0, 2));
          others.forEach(SimNode::start);
          world.sleep(20_000);

          ClientError.codeOf(() -> split(cluster.client(), parent.getId(), middle));
          world.sleep(10_000);
          cluster.nodes().forEach(SimNode::start);

          assertWholeAndWritable(cluster);
        });
  }

  /** With a short retention, and no garbage. */
  private static SimCluster linked(World world) {
    SimCluster cluster = filled(world, SimSpec.of(6).withRetention(10_000));
    cluster
        .client()
        .branch("main")
        .write(
            tx -> IntStream.range(0, ENTITIES).forEach(i -> tx.link(Keys.ROOT, "holds", "e" + i)));
    return cluster;
  }

  /** Returns the commit's stamp. */
  private static long setAll(SimBranch branch, long value) {
    return branch.write(
        tx -> IntStream.range(0, ENTITIES).forEach(i -> tx.set("e" + i, Map.of("n", value))));
  }

  private static void assertAllOnesOrExpired(Supplier<SimTransaction> snapshot) {
    List<Long> values = new ArrayList<>();
    ErrorCode refusal =
        ClientError.codeOf(
            () -> {
              SimTransaction tx = snapshot.get();
              IntStream.range(0, ENTITIES).forEach(i -> values.add(tx.number("e" + i, "n")));
            });
    assertThat(Set.copyOf(values)).isSubsetOf(1L);
    assertThat(refusal).isIn(null, ErrorCode.EXPIRED, ErrorCode.NOT_FOUND);
  }

  /** The catalog goes on from a node that was down for the deletion, while all others are down. */
  private static void missAndPrune(SimCluster cluster, Runnable deletion) {
    List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
    members.getFirst().crash();
    // Nothing is pruned for a day while a node is merely down.
    cluster.retire(members.getFirst());
    deletion.run();
    cluster.world().sleep(480_000);
    reviveAgain(cluster, members.getFirst(), members.subList(1, 3));
    allBut(cluster.nodes(), members).forEach(SimNode::start);
    cluster.world().sleep(30_000);
  }

  /** The first shard from that position on that is on just these nodes. */
  private static ShardStatus firstOn(SimCluster cluster, List<SimNode> nodes, long position) {
    return cluster.status().getShardsList().stream()
        .filter(shard -> shard.getFrom() >= position)
        .filter(shard -> holders(cluster, shard.getId()).equals(nodes))
        .findFirst()
        .orElseThrow();
  }

  private static void split(SimClient client, int shard, long at) {
    SplitRequest split = SplitRequest.newBuilder().setShard(shard).setAt(at).build();
    client.call(ClusterGrpc.getSplitShardMethod(), split);
  }

  private static List<String> addresses(List<SimNode> nodes) {
    return nodes.stream().map(SimNode::address).toList();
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
      split(cluster.client(steward), shard, at);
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
