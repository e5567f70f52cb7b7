package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;
import static org.branchgraph.sim.control.Checks.node;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.recovery.Salvage;
import org.branchgraph.core.shard.StoredShards;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiesWithoutRoomTest {
  private static final SimSpec SPEC =
      SimSpec.of(3).withShards(1, 1).withRules(rules -> rules.setBalance(false));

  @Test
  void aCopyThatDoesNotFitIsGivenUpAndBlocksNoRefill() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimNode joiner = addJoiner(world, cluster);
          joiner.host().folder().setUsableBytes(1000);
          beginMove(cluster, joiner);
          world.sleep(8000);
          assertThat(cluster.status().getProblemsList())
              .anyMatch(
                  problem -> problem.contains("no room") && problem.contains("shard 1 on n3"));

          cluster.node(1).wipe();
          cluster.node(1).start();

          awaitSettled(cluster, status -> node(status, "n3").getReplicas() == 0);
        });
  }

  @Test
  void aShardOfCompressiblePropsRefillsADiskThatHoldsItManyTimesOver() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          // 4.8 MB, which deflate to under 50 kB.
          Map<String, Object> props = Map.of("series", "0.0,".repeat(100_000));
          for (int i = 0; i < 12; i++) {
            String id = "series" + i;
            cluster.client().branch("main").write(tx -> tx.create(id, "T", props));
          }
          SimNode joiner = addJoiner(world, cluster);
          joiner.host().folder().setUsableBytes(2_000_000);

          beginMove(cluster, joiner);
          world.sleep(8000);

          assertThat(cluster.status().getProblemsList())
              .noneMatch(problem -> problem.contains("no room"));
          awaitSettled(cluster, status -> node(status, "n3").getReplicas() > 0);
          assertThat(
                  joiner
                      .host()
                      .store()
                      .approximateBytes(KeyRange.ofPositions(Column.GRAPH, 0, Long.MAX_VALUE)))
              .isGreaterThan(4_800_000);
        });
  }

  /** A parcel needs no more room once it has arrived. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeStartsThoughItHasNoRoomToFinishLoadingACopy(boolean byParcel) {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = byParcel ? SimCluster.start(world, SPEC) : beforeParcels(world);
          SimNode joiner = addJoiner(world, cluster);
          // Several chunks, since a crash may come too late for the one that is being loaded.
          for (int i = 0; i < 4; i++) {
            String id = "large" + i;
            cluster
                .client()
                .branch("main")
                .write(tx -> tx.create(id, "T", Map.of("text", "x".repeat(600_000))));
          }
          joiner.host().setDiskMillis(200);
          beginMove(cluster, joiner);
          world.await(
              "the load",
              30_000,
              () ->
                  joiner
                          .host()
                          .store()
                          .approximateBytes(KeyRange.ofPositions(Column.GRAPH, 0, Long.MAX_VALUE))
                      > 0);
          joiner.crash();
          joiner.host().folder().setUsableBytes(1000);

          joiner.start();
          assertThat(joiner.host().store().hasDamageMark(1)).isEqualTo(!byParcel);
          joiner.host().folder().setUsableBytes(Long.MAX_VALUE);

          awaitSettled(cluster, status -> true);
          assertThat(entities(cluster.client().branch("main"))).isEqualTo(205);
        });
  }

  @Test
  void theSpaceOfAReplicaThatHasLeftIsFreedEvenAfterARestart() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimNode leaving = cluster.node(2);
          beginMove(cluster, addJoiner(world, cluster));
          world.await(
              "the removal", 30_000, () -> StoredShards.all(leaving.host().store()).size() == 1);
          leaving.stop();
          leaving.start();

          world.await(
              "the space",
              30_000,
              () ->
                  leaving.host().store().reclaimed().stream()
                      .anyMatch(range -> range.column() == Column.CONTENT));
        });
  }

  @Test
  void aDamagedStoreMakesWayOnlyForAStateThatAPeerIsSending() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          create(cluster.client().branch("main"), "e", 200);
          SimNode node = cluster.node(2);
          node.rot(range -> range.column() == Column.CONTENT);
          node.host().folder().setUsableBytes(10);
          assertThat(Salvage.needsDamagedStore(node.host().store(), List.of(2))).isTrue();

          node.start();
          world.sleep(10_000);

          assertThat(cluster.status().getProblemsList())
              .anyMatch(
                  problem ->
                      problem.contains("no room")
                          && problem.contains("shard 1 on n2, shard 2 on n2"));
          assertThat(Salvage.needsDamagedStore(node.host().store(), List.of(1, 2))).isFalse();
          assertThat(node.host().store().reclaimed()).isNotEmpty();
          node.host().folder().setUsableBytes(Long.MAX_VALUE);
          cluster.awaitHealthy();
        });
  }

  @Test
  void distrustedDataIsKeptThoughTheRefillHasNoRoomBesideIt() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          create(cluster.client().branch("main"), "e", 200);
          SimNode node = cluster.node(2);
          node.host().distrust();
          node.host().folder().setUsableBytes(10);
          node.start();

          world.await(
              "`status` to say why",
              30_000,
              () ->
                  cluster.status().getProblemsList().stream()
                      .anyMatch(problem -> problem.contains("no room") && problem.contains("n2")));
          world.sleep(60_000);
          create(cluster.client().branch("main"), "later", 1);
          assertThat(node.host().setAside().holdsDistrustedData()).isTrue();
          assertThat(cluster.status().getHealthy()).isFalse();

          node.host().folder().setUsableBytes(Long.MAX_VALUE);

          awaitSettled(cluster, status -> node(status, "n2").getReplicas() > 0);
          assertThat(entities(cluster.client(node).branch("main"))).isEqualTo(202);
        });
  }

  @Test
  @KnownIssue(
      cause = "nothing shows that the cluster holds all that the distrusted data holds",
      failsWith = "in vain for: room")
  void distrustedDataThatAHealthyMajorityHoldsMakesWayForTheRefill() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          create(cluster.client().branch("main"), "e", 200);
          SimNode node = cluster.node(2);
          node.host().distrust();
          node.host().folder().setUsableBytes(10);
          node.start();

          world.await("room", 60_000, () -> !node.host().setAside().holdsDistrustedData());
          node.host().folder().setUsableBytes(Long.MAX_VALUE);

          awaitSettled(cluster, status -> node(status, "n2").getReplicas() > 0);
        });
  }

  private static SimCluster beforeParcels(World world) {
    SimCluster cluster = SimCluster.empty(world, SPEC);
    for (int i = 0; i < SPEC.nodes(); i++) {
      SimNode node = cluster.addNode();
      node.crash();
      node.install(new ClusterVersion("0.5.0", 1, ClusterVersion.SINCE_0_5_0));
      node.start();
    }
    cluster.awaitHealthy();
    return cluster;
  }

  private static SimNode addJoiner(World world, SimCluster cluster) {
    create(cluster.client().branch("main"), "e", 200);
    SimNode joiner = cluster.addNode();
    world.await("the joiner", 30_000, joiner::isReady);
    world.sleep(2000);
    return joiner;
  }

  private static void beginMove(SimCluster cluster, SimNode to) {
    MoveRequest move = MoveRequest.newBuilder().setShard(1).setFrom("n2").setTo(to.name()).build();
    cluster
        .world()
        .start(
            () ->
                ClientError.codeOf(
                    () -> cluster.client().callOnce(ClusterGrpc.getMoveReplicaMethod(), move)));
  }
}
