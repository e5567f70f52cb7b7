package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;
import static org.branchgraph.sim.control.Checks.node;

import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.Entity;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

class FoundingTest {
  @Test
  void aNewClusterHasRootOnMainAndSpreadsItsLeaders() {
    Seeds.run(
        6,
        world -> {
          int nodes = world.pick(List.of(1, 3, 5));
          SimCluster cluster = SimCluster.start(world, SimSpec.of(nodes));

          Entity root = cluster.client().branch("main").read(tx -> tx.get("root"));
          assertThat(root.getType()).isEqualTo("Root");
          awaitSettled(
              cluster,
              status -> status.getNodesList().stream().allMatch(node -> node.getLeaders() >= 2));
        });
  }

  @Test
  void nodesThatStoppedBeforeTheFoundingAreNoFounders() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.empty(world, SimSpec.of(3));
          List<SimNode> seeds = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
          seeds.subList(1, 3).forEach(SimNode::crash);
          List<SimNode> trials = List.of(cluster.addNode(), cluster.addNode());
          world.sleep(2000);
          trials.forEach(SimNode::wipe);
          world.sleep(world.random().nextLong(3000));

          seeds.forEach(SimNode::start);

          cluster.awaitHealthy();
          assertThat(cluster.status().getNodesCount()).isEqualTo(3);
        });
  }

  @Test
  void statusIsNotStaleAfterANodeDies() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode victim = world.pick(cluster.nodes());

          victim.crash();
          ClusterStatus status = cluster.status();

          assertThat(status.getHealthy()).isFalse();
          assertThat(status.getProblemsList()).contains("Not answering: " + victim.name() + ".");
          victim.start();
          cluster.awaitHealthy();
        });
  }

  @Test
  void aClusterRestartsWithAMinorityMissing() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          create(cluster.client().branch("main").fork("wet"), "e", 20);

          cluster.nodes().forEach(SimNode::crash);
          SimNode missing = world.pick(cluster.nodes());
          cluster.nodes().stream().filter(node -> !node.equals(missing)).forEach(SimNode::start);

          assertThat(entities(cluster.client().branch("wet").fork("wetter"))).isEqualTo(21);
        });
  }

  @Test
  void commitsGoOnWhileTheCatalogIsDown() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          cluster.client().branch("main").fork("wet");
          world.sleep(100);
          cluster.nodes().forEach(node -> cluster.replication().hold(0, node.address()));

          for (int second = 0; second < 70; second++) {
            create(cluster.client().branch("wet"), second + "/", 1);
            world.sleep(1000);
          }

          SimBranch wet = cluster.client().branch("wet");
          assertThat(entities(wet)).isEqualTo(71);
          assertThatThrownBy(() -> wet.fork("refused")).isInstanceOf(ClientError.class);
          cluster.replication().releaseAll();
          assertThat(entities(wet.fork("wetter"))).isEqualTo(71);
        });
  }

  @Test
  void aClockThatIsHoursOffDoesNotMoveTheClusters() {
    Seeds.run(
        8,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode skewed = world.pick(cluster.nodes());
          skewed.host().setClockError((world.chance(0.5) ? 5 : -5) * 3_600_000L);
          List<SimNode> restarted = world.chance(0.5) ? List.of(skewed) : cluster.nodes();

          restarted.forEach(SimNode::crash);
          restarted.forEach(SimNode::start);
          cluster.awaitHealthy();
          world.sleep(10_000);

          ClusterStatus status =
              cluster
                  .client(skewed)
                  .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
          long errorMicros = Stamps.toUnixMicros(status.getNow()) - world.unixMicros();
          assertThat(errorMicros).isBetween(-100_000L, 100_000L);
          assertThat(status.getProblemsList()).singleElement().asString().contains("clock");
        });
  }
}
