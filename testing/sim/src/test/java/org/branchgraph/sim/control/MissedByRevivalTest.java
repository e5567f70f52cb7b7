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
import org.branchgraph.api.RevivalList;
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

/** Shards were split, moved or revived, and `revive` is asked of a node that missed it. */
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
  void aFolderThatMissedARevivalCannotGiveUpTheShardsThatWereMovedAndSplitSince() {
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

          List<SimNode> lost = List.of(members.get(0), members.get(2));
          startOnly(cluster, members.get(1));
          assertRefused(cluster, members.get(1), lost, "do not answer");
          assertRefused(cluster, members.get(1), concat(lost, others), "no replica with its data");
          world.sleep(world.random().nextLong(90_000));
          cluster.nodes().forEach(SimNode::start);

          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void commitsAfterAnAttemptAtASecondRevivalAreKept() {
    Seeds.run(
        8,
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
          startOnly(cluster, members.get(1));
          assertRefused(
              cluster, members.get(1), List.of(members.get(0), members.get(2)), "do not answer");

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
          main.write(tx -> ids.stream().filter(id -> tx.get(id) != null).forEach(tx::delete));
          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void newForksDoNotGetTheRecordsOfThoseThatTheCatalogLost() {
    Seeds.run(
        3,
        world -> {
          // With so many shards for forks, ids are dealt out from the low end of each.
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(1, 12));
          world.sleep(15_000);
          List<String> names = IntStream.range(0, 200).mapToObj(i -> "f" + i).toList();
          SimNode survivor = withoutLead(cluster);
          List<SimNode> lost = allBut(cluster.nodes(), List.of(survivor));
          missCatalog(
              cluster,
              survivor,
              lost,
              () ->
                  cluster
                      .client(lost.getFirst())
                      .branch("main")
                      .forkMany(names, 0)
                      .forEach(fork -> Checks.create(fork, "lost", 1)));

          Admin.at(cluster, survivor).reviveAndAccept(lost);
          cluster.nodes().forEach(SimNode::start);
          world.sleep(20_000);

          List<SimBranch> forks = cluster.client().branch("main").forkMany(names, 0);
          assertThat(forks).allMatch(fork -> Checks.entities(fork) == 1);
        });
  }

  @Test
  void aTagThatWasDeletedAndPrunedDoesNotComeBack() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = linked(world, 6);
          Tag tag = tagOnes(cluster);

          missAndPrune(
              cluster, () -> cluster.client().call(BranchesGrpc.getDeleteTagMethod(), tag));

          assertAllOnesOrExpired(() -> cluster.client().branch("main").at(tag.getStamp()));
        });
  }

  @Test
  void aBranchThatWasDeletedAndErasedDoesNotComeBack() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = linked(world, 6);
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
  void aCatalogThatIsOlderThanAReplicasPruningIsNotRevived() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = linked(world, 3);
          Tag tag = tagOnes(cluster);
          SimNode survivor = withoutLead(cluster);
          List<SimNode> lost = allBut(cluster.nodes(), List.of(survivor));

          missCatalog(
              cluster,
              survivor,
              lost,
              () -> {
                cluster.client(lost.getFirst()).call(BranchesGrpc.getDeleteTagMethod(), tag);
                world.sleep(480_000);
              });

          assertRefused(cluster, survivor, lost, "pruned by a newer catalog");
        });
  }

  @Test
  void aCatalogThatIsOlderThanTheErasingOfABranchIsNotRevived() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = linked(world, 3);
          setAll(cluster.client().branch("main").fork("study"), 1);
          SimNode survivor = withoutLead(cluster);
          List<SimNode> lost = allBut(cluster.nodes(), List.of(survivor));

          missCatalog(
              cluster,
              survivor,
              lost,
              () -> {
                cluster.client(lost.getFirst()).deleteBranch("study");
                world.sleep(480_000);
              });

          assertRefused(cluster, survivor, lost, "pruned by a newer catalog");
        });
  }

  @Test
  void aShardIsRevivedAlthoughAMemberOfTheCatalogMissedThatItsChildCameAndWent() {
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
          startOnly(cluster, members.getFirst());
          assertRefused(cluster, members.getFirst(), members.subList(1, 3), "do not answer");
          others.getFirst().start();
          world.sleep(20_000);

          List<SimNode> lost = concat(members.subList(1, 3), others.subList(1, 3));
          assertThat(revive(cluster, new SimNode[] {members.getFirst()}, lost, true))
              .filteredOn(revival -> revival.getShard() == parent.getId())
              .extracting(Revival::getObstacle)
              .containsExactly("");
        });
  }

  @Test
  void aChildThatAMemberOfTheCatalogMissedIsListedWhereItHasMoved() {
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
          List<SimNode> added = new ArrayList<>();
          for (SimNode from : others) {
            SimNode to = cluster.addNode();
            added.add(to);
            world.await("the new node", 30_000, to::isReady);
            world.sleep(2000);
            Checks.move(cluster, cluster.shardAt(middle).getId(), from.name(), to.name());
          }
          others.forEach(node -> node.host().store().flush());
          List<SimNode> lost = members.subList(0, 2);
          startOnly(cluster, members.getLast());
          others.forEach(SimNode::start);
          world.sleep(20_000);
          assertRefused(cluster, members.getLast(), lost, "do not answer");
          assertRefused(
              cluster, members.getLast(), concat(lost, added), "no replica with its data");
          added.forEach(SimNode::start);
          world.sleep(20_000);
          Admin.at(cluster, members.getLast()).reviveAndAccept(lost);

          ClientError.codeOf(() -> split(cluster.client(), parent.getId(), middle));
          world.sleep(10_000);
          cluster.nodes().forEach(SimNode::start);

          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void splitsOfAShardThatKeptItsMajorityAreListed() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(6));
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> others = allBut(cluster.nodes(), members);
          ShardStatus parent = firstOn(cluster, others, 0);
          SimNode leader = cluster.leaderOf(parent.getId());
          SimNode steward = cluster.leaderOf(CatalogMachine.GROUP);
          List<SimNode> lost =
              List.of(leader, steward, allBut(members, List.of(steward)).getFirst());
          List<SimNode> left = allBut(cluster.nodes(), lost);
          List<Runnable> feeds = left.stream().map(cluster::starveOfCatalog).toList();
          left.forEach(node -> cluster.replication().hold(CatalogMachine.GROUP, node.address()));
          world.sleep(5000);
          split(cluster.client(steward), parent.getId(), (parent.getFrom() + parent.getTo()) / 2);
          world.sleep(3000);
          lost.forEach(SimNode::crash);
          feeds.forEach(Runnable::run);
          cluster.replication().releaseAll();
          world.sleep(15_000);
          assertThat(left)
              .allMatch(
                  node ->
                      node.gateway().catalog().view().shard(parent.getId()).getTo()
                          == parent.getTo());

          RevivalList report = Admin.at(cluster, left.getFirst()).reviveAndAccept(lost);
          lost.forEach(SimNode::start);

          assertThat(report.getRevivalsList()).noneMatch(each -> each.getShard() == parent.getId());
          assertWholeAndWritable(cluster);
        });
  }

  @Test
  void theCatalogIsRevivedFromACopyIfAllItsMembersAreLost() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(6));
          List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
          List<SimNode> others = allBut(cluster.nodes(), members);
          for (ShardStatus shard : cluster.status().getShardsList()) {
            if (shard.getId() != CatalogMachine.GROUP
                && holders(cluster, shard.getId()).equals(members)) {
              Checks.move(
                  cluster, shard.getId(), members.getFirst().name(), others.getFirst().name());
            }
          }
          world.sleep(3000);

          lose(cluster, others.getLast(), members);
          members.forEach(SimNode::start);

          assertWholeAndWritable(cluster);
        });
  }

  /** The survivor's shards follow what happens, and its catalog does not. Then the others stop. */
  private static void missCatalog(
      SimCluster cluster, SimNode survivor, List<SimNode> lost, Runnable events) {
    for (ShardStatus shard : cluster.status().getShardsList()) {
      if (shard.getLeader().equals(survivor.name())) {
        cluster.replication().usurp(shard.getId(), lost.getFirst().address());
      }
    }
    cluster.replication().hold(CatalogMachine.GROUP, survivor.address());
    Runnable feed = cluster.starveOfCatalog(survivor);
    cluster.world().sleep(5000);
    events.run();
    cluster.world().sleep(1000);
    lost.forEach(SimNode::crash);
    feed.run();
    cluster.replication().releaseAll();
    cluster.world().sleep(15_000);
  }

  private static Tag tagOnes(SimCluster cluster) {
    SimBranch main = cluster.client().branch("main");
    Tag tag = Tag.newBuilder().setBranch("main").setName("t").setStamp(setAll(main, 1)).build();
    cluster.client().call(BranchesGrpc.getCreateTagMethod(), tag);
    setAll(main, 2);
    cluster.world().sleep(30_000);
    return tag;
  }

  /** With a short retention, and no garbage. */
  private static SimCluster linked(World world, int nodes) {
    SimCluster cluster = filled(world, SimSpec.of(nodes).withRetention(10_000));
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

  /** Revives through a node that was down for the deletion, which needs the others' copies. */
  private static void missAndPrune(SimCluster cluster, Runnable deletion) {
    List<SimNode> members = holders(cluster, CatalogMachine.GROUP);
    members.getFirst().crash();
    // Nothing is pruned for a day while a node is merely down.
    cluster.retire(members.getFirst());
    deletion.run();
    cluster.world().sleep(480_000);
    List<SimNode> lost =
        holders(cluster, CatalogMachine.GROUP).stream().filter(members::contains).toList();
    startOnly(cluster, members.getFirst());
    assertRefused(cluster, members.getFirst(), lost, "do not answer");
    allBut(cluster.nodes(), members).forEach(SimNode::start);
    cluster.world().sleep(30_000);
    Admin.at(cluster, members.getFirst()).reviveAndAccept(lost);
    cluster.world().sleep(15_000);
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

  private static void startOnly(SimCluster cluster, SimNode survivor) {
    cluster.nodes().stream().filter(SimNode::isUp).forEach(SimNode::crash);
    survivor.start();
    cluster.world().sleep(15_000);
  }

  private static void assertRefused(
      SimCluster cluster, SimNode through, List<SimNode> lost, String reason) {
    Admin operator = Admin.at(cluster, through);
    assertThat(operator.plan(lost).getRevivalsList())
        .singleElement()
        .satisfies(catalog -> assertThat(catalog.getObstacle()).contains(reason));
    assertThat(ClientError.codeOf(() -> operator.revive(lost)))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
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
