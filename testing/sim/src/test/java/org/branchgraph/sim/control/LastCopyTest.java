package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;
import static org.branchgraph.sim.control.Checks.move;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** No repair erases or overlooks a copy that its shard still needs. */
class LastCopyTest {
  private static final int ENTITIES = 60;

  @Test
  void theOnlyCopyServesAgainAfterAStartOnAnEmptyFolder() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster =
              filled(world, SimSpec.of(3).withRules(rules -> rules.setReplicas(1)));
          SimNode node = cluster.node(1);
          Runnable mount = node.host().unmount();
          node.start();
          world.await("the empty node", 30_000, node::isReady);
          world.sleep(world.random().nextLong(5000));

          mount.run();
          node.start();
          world.sleep(10_000);

          assertWhole(cluster);
        });
  }

  @Test
  void aRestoredFolderIsTrustedAgainOnceTheClusterIsHealthy() {
    Seeds.run(
        10,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          Runnable restoreSecond = cluster.node(1).host().backUp();
          cluster.nodes().forEach(SimNode::crash);
          cluster.node(0).host().backUp().run();
          world.sleep(world.random().nextLong(1000));
          cluster.nodes().forEach(SimNode::start);
          world.await("health", 30_000, () -> cluster.problems().isEmpty());

          cluster.nodes().forEach(SimNode::crash);
          restoreSecond.run();
          cluster.nodes().forEach(SimNode::start);

          assertWhole(cluster);
        });
  }

  @Test
  void aFolderThatNamesAReplicaWhichHasLeftIsTrustedAgainOnceTheClusterIsHealthy() {
    Seeds.run(
        4,
        world -> {
          SimSpec spec = SimSpec.of(3).withShards(1, 1).withRules(rules -> rules.setBalance(false));
          SimCluster cluster = filled(world, spec);
          // A checkpoint would rightly expose the store that is put back as an old one.
          cluster.replication().setCheckpointMillisMax(Long.MAX_VALUE / 1_000_000);
          SimNode joiner = cluster.addNode();
          world.await("the joiner", 30_000, joiner::isReady);
          world.sleep(2000);
          move(cluster, 2, "n2", joiner.name());
          joiner.host().store().flush();
          Runnable forgetTheReplica = joiner.host().store().backUp();
          move(cluster, 1, "n2", joiner.name());
          joiner.crash();
          forgetTheReplica.run();
          joiner.cutPower();
          move(cluster, 1, joiner.name(), "n2");

          joiner.start();
          world.await("health", 30_000, () -> joiner.isReady() && cluster.problems().isEmpty());
          world.sleep(3000);

          assertThat(joiner.host().folder().isBroken()).isFalse();
        });
  }

  @Test
  void aMachineThatIsRolledBackWholeWaitsForAWitnessThatIsSlowToStart() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          cluster.node(2).crash();
          Runnable restore = cluster.node(0).host().backUp();
          create(cluster.client().branch("main"), "e", ENTITIES);
          cluster.nodes().forEach(SimNode::crash);
          restore.run();

          cluster.nodes().forEach(SimNode::start);
          cluster.node(1).pause();
          world.sleep(60_000);
          cluster.node(1).resume();

          assertWhole(cluster);
        });
  }

  @Test
  void aWitnessThatWasReplacedAfterARollbackHaltsWithItsCommits() {
    Seeds.forEach(
        16,
        seed -> {
          List<SimNode> witness = new ArrayList<>();
          assertThatThrownBy(
                  () ->
                      World.run(
                          seed,
                          world -> replaceAWitness(world, cluster -> witness.add(cluster.node(1)))))
              .hasMessageContaining("writes that only this node holds");

          assertThat(recordsIn(witness.getFirst().host().store())).isGreaterThan(ENTITIES);
        });
  }

  @Test
  void aReplacedWitnessKeepsItsCommitsIfTheMachineThatWasRolledBackIsDown() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = replaceAWitness(world, each -> each.node(0).crash());
          world.sleep(120_000);

          cluster.awaitHealthy();
          assertThat(cluster.node(1).host().setAside().keptStores())
              .anyMatch(kept -> recordsIn(kept) > ENTITIES);
        });
  }

  @Test
  void aCopyOfTheCatalogDropsWhatTheCatalogHasForgotten() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster =
              SimCluster.start(world, SimSpec.of(3).withRules(rules -> rules.setBalance(false)));
          List<SimNode> voters = List.copyOf(cluster.nodes());
          SimNode holder = cluster.addNode();
          world.await("the fourth node", 60_000, holder::isReady);
          List<Runnable> restores = voters.stream().map(node -> node.host().backUp()).toList();
          int forgotten = cluster.client().branch("main").fork("forgotten").id();
          Catalog copy = holder.gateway().catalog();
          world.await("the fork", 5000, () -> copy.view().branch(forgotten) != null);

          restores.forEach(Runnable::run);
          cluster.replication().forgetHistory();
          voters.forEach(SimNode::start);
          cluster.isolate(List.of(holder));
          world.await("the voters", 60_000, () -> voters.stream().allMatch(SimNode::isReady));
          world.sleep(10_000);
          SimBranch main = cluster.client(voters.getFirst()).branch("main");
          List<Integer> forks =
              IntStream.range(0, 20).mapToObj(i -> main.fork("f" + i).id()).toList();
          world.network().heal();
          world.sleep(10_000);
          main.fork("last");
          world.sleep(10_000);

          CatalogView view = holder.gateway().catalog().view();
          assertThat(view.branchNamed("forgotten")).isNull();
          assertThat(forks)
              .allMatch(
                  id -> view.branch(id) != null && view.branch(id).getName().matches("f\\d+"));
        });
  }

  @Test
  void aReplacedWitnessKeepsItsCommitsIfTheMachineThatWasRolledBackHasLeftItsGroups() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = replaceAWitness(world, LastCopyTest::vacateTheFirstNode);
          world.sleep(120_000);

          Host witness = cluster.node(1).host();
          List<Store> stores = new ArrayList<>(witness.setAside().keptStores());
          stores.add(witness.store());
          assertThat(stores).anyMatch(store -> recordsIn(store) > ENTITIES);
        });
  }

  private static void vacateTheFirstNode(SimCluster cluster) {
    assertThat(recordsIn(cluster.node(1).host().store())).isGreaterThan(ENTITIES);
    SimNode heir = cluster.addNode();
    cluster.isolate(List.of(cluster.node(1)));
    cluster.world().await("the heir", 120_000, heir::isReady);
    // Not through the witness, which may be running behind the cut.
    SimClient admin = cluster.client(heir);
    admin.call(ClusterGrpc.getRetireNodeMethod(), RetireRequest.newBuilder().setNode("n0").build());
    cluster.world().sleep(60_000);
    assertThat(
            admin
                .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
                .getShardsList())
        .noneMatch(shard -> shard.getReplicasList().contains("n0"));
  }

  @Test
  void aReplacedNodeThatReturnsWhileAPeerRestartsSetsNothingAside() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          cluster.node(1).crash();
          cluster.addNode();
          world.sleep(cluster.spec().rules().getAbsentAfterMillis() + 60_000);
          cluster.node(0).crash();

          cluster.node(1).start();
          world.sleep(20_000);
          cluster.node(0).start();
          world.sleep(60_000);

          cluster.awaitHealthy();
          assertThat(cluster.nodes())
              .allMatch(node -> node.host().setAside().keptStores().isEmpty());
        });
  }

  private static int recordsIn(Store store) {
    List<byte[]> values = new ArrayList<>();
    store.forEachValue(KeyRange.ofPositions(Column.GRAPH, 0, Long.MAX_VALUE), values::add);
    return values.size();
  }

  /** The witness is node 1, and node 0 is rolled back. */
  private static SimCluster replaceAWitness(World world, Consumer<SimCluster> onReturn) {
    SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
    SimNode witness = cluster.node(1);
    cluster.node(2).crash();
    Runnable restore = cluster.node(0).host().backUp();
    create(cluster.client().branch("main"), "e", ENTITIES);
    world.sleep(2000);
    witness.host().store().flush();
    boolean cutOff = world.seed() % 2 == 0;
    if (cutOff) {
      cluster.isolate(List.of(witness));
    } else {
      witness.crash();
    }
    restore.run();
    cluster.node(0).host().folder().renew();
    cluster.replication().forgetHistory();
    List.of(cluster.node(0), cluster.node(2)).forEach(SimNode::start);
    SimNode spare = cluster.addNode();
    if (cutOff) {
      cluster.isolate(List.of(witness));
    }
    world.await("the spare", 120_000, spare::isReady);
    world.sleep(cluster.spec().rules().getAbsentAfterMillis() + 120_000);
    assertThat(NodeRoster.present(spare.gateway().catalog().view()))
        .doesNotContain(witness.address());

    onReturn.accept(cluster);
    cluster.replication().forgetHistory();
    world.network().heal();
    witness.start();
    world.sleep(60_000);
    return cluster;
  }

  @Test
  void twoNodesThatStartTogetherDoNotWaitForOneThatHasLostItsDisk() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          cluster.nodes().forEach(SimNode::crash);
          cluster.node(0).wipe();
          cluster.nodes().forEach(SimNode::start);

          world.await("a leader", 5000, () -> cluster.replication().leaderOf(1) != null);
        });
  }

  @Test
  void twoNodesThatStartTogetherGoOnWithoutOneThatStaysFrozen() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          cluster.node(0).pause();
          cluster.nodes().subList(1, 3).forEach(SimNode::crash);
          cluster.nodes().subList(1, 3).forEach(SimNode::start);
          world.sleep(40_000);

          create(cluster.client(cluster.node(1)).branch("main"), "later", ENTITIES);

          assertThat(entities(cluster.client(cluster.node(2)).branch("main")))
              .isGreaterThan(2 * ENTITIES);
        });
  }

  @Test
  void aDiskThatComesBackMakesAMajorityWhileItsRefillIsUnderWay() {
    Seeds.run(
        10,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          Runnable mount = cluster.node(2).host().unmount();
          beginRefill(cluster, cluster.node(2));

          cluster.node(1).wipe();
          mount.run();
          cluster.replication().releaseAll();
          cluster.nodes().forEach(SimNode::start);

          assertWhole(cluster);
        });
  }

  @Test
  void aClusterThatBootsDuringARefillStartsOnceTheEmptyNodeIsNamed() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = filled(world, SimSpec.of(3));
          cluster.node(2).wipe();
          if (world.chance(0.5)) {
            beginRefill(cluster, cluster.node(2));
          }

          cluster.nodes().forEach(SimNode::crash);
          cluster.replication().releaseAll();
          cluster.nodes().forEach(SimNode::cutPower);
          cluster.nodes().forEach(SimNode::start);
          declareLostWhenAsked(cluster, cluster.node(2));

          assertWhole(cluster);
        });
  }

  @Test
  void aDiskThatHasLostWritesWaitsForAWitnessThatStartedOnAnEmptyFolder() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          cluster.node(2).crash();
          Runnable restore = cluster.node(0).host().backUp();
          create(cluster.client().branch("main"), "e", ENTITIES);
          Runnable mount = cluster.node(1).host().unmount();
          restore.run();
          cluster.nodes().forEach(SimNode::start);

          world.sleep(30_000);
          assertThat(cluster.waitsFor(cluster.node(1))).isTrue();
          mount.run();
          cluster.node(1).start();

          assertWhole(cluster);
        });
  }

  @Test
  void aFollowerThatHoldsASplitKeepsTheChildWhenItNeedsTheParentsSnapshot() {
    Seeds.run(8, LastCopyTest::skipASplitOnBothFollowers);
  }

  private static void skipASplitOnBothFollowers(World world) {
    SimSpec spec =
        SimSpec.of(3)
            .withShards(1, 1)
            .withRules(rules -> rules.setBalance(false).setAbsentAfterMillis(3_600_000));
    SimCluster cluster = filled(world, spec);
    cluster.replication().setCheckpointMillisMax(1000);
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitHealthy();
    awaitSettled(cluster, status -> status.getShards(1).getLeader().equals("n0"));
    SimNode leader = cluster.node(0);
    SimNode holder = cluster.node(1);
    SimNode laggard = cluster.node(2);
    int child = 3;
    laggard.crash();
    world.sleep(20_000);

    ShardStatus parent = cluster.status().getShards(1);
    SplitRequest split =
        SplitRequest.newBuilder()
            .setShard(1)
            .setAt((parent.getFrom() + parent.getTo()) / 2)
            .build();
    world.start(
        () ->
            ClientError.codeOf(
                () -> cluster.client(leader).callOnce(ClusterGrpc.getSplitShardMethod(), split)));
    BooleanSupplier isSplit = () -> StoredShards.all(leader.host().store()).size() == child;
    // It acknowledges the split, and never hears that it is committed.
    holder.host().process().filter(frame -> isSplit.getAsBoolean() ? new byte[0] : frame);
    world.await("the split", 10_000, isSplit);
    holder.crash();
    assertThat(StoredShards.all(holder.host().store())).hasSize(child - 1);
    for (SimNode follower : List.of(laggard, holder)) {
      cluster.replication().hold(child, follower.address());
      follower.start();
      // The log is kept for a minute after a snapshot.
      world.sleep(90_000);
    }

    leader.wipe();
    cluster.replication().releaseAll();
    leader.start();
    assertWhole(cluster);
  }

  private static void declareLostWhenAsked(SimCluster cluster, SimNode emptied) {
    cluster.world().sleep(10_000);
    assertThat(cluster.waitsFor(emptied)).isTrue();
    cluster.declareLostAndAccept(emptied);
  }

  private static SimCluster filled(World world, SimSpec spec) {
    SimCluster cluster = SimCluster.start(world, spec);
    create(cluster.client().branch("main"), "e", ENTITIES);
    world.sleep(1000);
    return cluster;
  }

  /** The copies are planned, and none arrives. */
  private static void beginRefill(SimCluster cluster, SimNode empty) {
    cluster
        .replication()
        .groups()
        .forEach(group -> cluster.replication().hold(group, empty.address()));
    empty.start();
    cluster.world().await("the empty node", 30_000, empty::isReady);
    cluster.world().sleep(3000);
    assertThat(cluster.status().getChanges()).isPositive();
  }

  private static void assertWhole(SimCluster cluster) {
    cluster.awaitHealthy();
    awaitSettled(cluster, status -> true);
    SimBranch main = cluster.client().branch("main");
    assertThat(entities(main)).isEqualTo(ENTITIES + 1);
  }
}
