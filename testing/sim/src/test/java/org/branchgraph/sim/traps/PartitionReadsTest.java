package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class PartitionReadsTest {
  @Test
  void twoNodesThatRestartOnTheSmallerSideServeAnOldSnapshot() {
    Seeds.run(
        3,
        world -> {
          SimSpec spec = SimSpec.of(5).withShards(1, 1).withRules(rules -> rules.setBalance(false));
          SimCluster cluster = SimCluster.start(world, spec);
          SimBranch main = cluster.client().branch("main");
          main.write(tx -> tx.set("root", Map.of("level", 1)));
          world.sleep(5000);
          List<String> replicas = cluster.shardOf(main, "root").getReplicasList();
          List<SimNode> side =
              cluster.nodes().stream().filter(it -> replicas.contains(it.name())).limit(2).toList();
          cluster.isolate(side);
          world.sleep(10_000);
          side.forEach(SimNode::crash);
          side.forEach(SimNode::start);
          world.sleep(20_000);

          for (SimNode node : side) {
            SimTransaction tx = cluster.client(node).branch(main).weak();
            assertThat(tx.number("root", "level")).isOne();
            assertThat(tx.snapshotAgeMillis()).isGreaterThan(5000);
          }
        });
  }

  @Test
  void aNodeThatRestartsWhileCutOffServesWeakReadsAsStale() {
    Stage.play(
        stage -> {
          SimBranch reader = stage.via(2);
          stage.node(2).host().store().flush();
          stage.cluster.isolate(List.of(stage.node(2)));
          stage.node(2).crash();
          stage.node(2).start();
          stage.world.sleep(10_000);
          SimTransaction read = reader.weak();

          assertThat(read.get(stage.left)).isNotNull();
          assertThat(read.snapshotAgeMillis()).isGreaterThan(5000);
        });
  }

  @Test
  void aNodeThatIsCutOffReadsAShardWhoseSplitItsCatalogHasMissed() {
    Stage.play(
        stage -> {
          SimNode node = stage.cluster.bystander();
          SimBranch reader = stage.cluster.client(node).branch(stage.main);
          SimBranch fork = stage.cluster.client(node).branch(stage.main.fork("fork"));
          stage.world.sleep(1000);
          stage.cluster.starveOfCatalog(node);
          stage.world.sleep(3000);
          List<SimNode> others = new ArrayList<>(stage.cluster.nodes());
          others.remove(node);
          SimClient admin = stage.cluster.client(others.toArray(SimNode[]::new));
          long position = Keys.position(stage.main.id(), Keys.header(stage.left));
          for (long at : List.of(position, position - 1)) {
            var split = SplitRequest.newBuilder().setShard(stage.leftShard).setAt(at);
            admin.call(ClusterGrpc.getSplitShardMethod(), split.build());
            stage.world.sleep(3000);
          }
          stage.cluster.isolate(List.of(node));
          stage.world.sleep(10_000);

          assertThat(node.gateway().catalog().view().shardAt(position).getId())
              .isEqualTo(stage.leftShard);
          assertThat(fork.weak().get(stage.left)).isNotNull();
          assertThat(reader.weak().get(stage.left)).isNotNull();
        });
  }

  @Test
  void aNewClientReadsBesideAFrozenCatalogThatSharesNoShard() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster =
              SimCluster.start(
                  world, SimSpec.of(3).withRules(rules -> rules.setReplicas(1).setBalance(false)));
          SimBranch main = cluster.client().branch("main");
          SimNode keeper = cluster.leaderOf(CatalogMachine.GROUP);
          String id =
              IntStream.range(0, 100)
                  .mapToObj(i -> "gauge/" + i)
                  .filter(each -> cluster.leaderOf(cluster.shardOf(main, each).getId()) != keeper)
                  .findFirst()
                  .orElseThrow();
          SimNode holder = cluster.leaderOf(cluster.shardOf(main, id).getId());
          main.write(tx -> tx.create(id, "Gauge", Map.of()));
          freeze(keeper);
          world.sleep(1000);

          assertThat(cluster.client(holder).branch(main).weak().get(id)).isNotNull();
        });
  }

  @Test
  void aNewClientReadsOnTheSmallerSideOfACutWhoseOtherNodeIsFrozen() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(5));
          SimBranch main = cluster.client().branch("main");
          world.sleep(3000);
          SimNode holder = cluster.leaderOf(cluster.shardOf(main, Keys.ROOT).getId());
          List<String> members =
              holder.gateway().router().members(cluster.shardOf(main, Keys.ROOT).getId());
          SimNode other =
              cluster.nodes().stream()
                  .filter(node -> !members.contains(node.address()))
                  .findFirst()
                  .orElseThrow();
          cluster.isolate(List.of(holder, other));
          freeze(other);
          world.sleep(10_000);
          SimTransaction read = cluster.client(holder).branch(main).weak();

          assertThat(read.get(Keys.ROOT)).isNotNull();
          assertThat(read.snapshotAgeMillis()).isGreaterThan(5000);
        });
  }

  private static void freeze(SimNode node) {
    Objects.requireNonNull(node.host().process()).pause();
  }
}
