package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

/** Once a deletion has returned, no node that is connected takes the branch for alive. */
class DeletedNamesTest {
  private static final int NODES = 6;

  @Test
  void aNodeThatMissedTheDeletionShowsNothingOfTheBranchWhenItIsBack() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          for (int round = 0; round < 12; round++) {
            SimNode away = world.pick(cluster.nodes());
            SimClient owner = cluster.client(other(cluster, away)).withTimeout(30_000);
            SimBranch fork = owner.branch("main").fork("study");
            long past = fork.latestStamp();
            SimBranch handle = cluster.client(away).withTimeout(30_000).branch("study");
            assertThat(handle.weak().get(Keys.ROOT)).isNotNull();

            away.pause();
            owner.deleteBranch("study");
            away.resume();

            Runnable weak = () -> handle.weak().get(Keys.ROOT);
            Runnable old = () -> handle.at(past).get(Keys.ROOT);
            Checks.assertRefused(ErrorCode.NOT_FOUND, (round % 2 == 0 ? weak : old)::run);
            cluster.awaitHealthy();
          }
        });
  }

  @Test
  void withoutTheCatalogANameMeansItsPresentBranchOrIsUnavailable() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          SimClient owner = cluster.client().withTimeout(30_000);
          owner.branch("main").fork("kept");

          for (int i = 0; i < 30; i++) {
            owner.branch("main").fork("study");
            owner.deleteBranch("study");
          }
          owner.branch("main").fork("study");
          world.sleep(1000);
          owner.deleteBranch("study");
          SimBranch second = owner.branch("main").fork("study");
          cluster.nodes().forEach(node -> cluster.replication().hold(0, node.address()));
          cluster.nodes().forEach(SimNode::pause);
          world.sleep(4000);
          cluster.nodes().forEach(SimNode::resume);

          for (SimNode node : cluster.nodes()) {
            SimClient client = cluster.client(node).withTimeout(10_000);
            assertThat(client.branch("kept").weak().get(Keys.ROOT)).isNotNull();
            try {
              assertThat(client.branch("study").id()).isEqualTo(second.id());
            } catch (ClientError refused) {
              assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            }
          }
        });
  }

  @Test
  void aNodeThatNobodyAnswersRefusesNamesUnlessItIsCutOff() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES));
          SimNode bystander = cluster.node(NODES - 1);
          SimClient client = cluster.client(bystander).withTimeout(10_000);
          client.branch("main").fork("study");
          List<SimNode> others = cluster.nodes().subList(0, NODES - 1);

          others.forEach(SimNode::pause);
          world.sleep(5000);
          Checks.assertRefused(ErrorCode.UNAVAILABLE, () -> client.branch("study"));
          Checks.assertRefused(ErrorCode.UNAVAILABLE, client::branches);

          others.forEach(SimNode::resume);
          cluster.isolate(List.of(bystander));
          assertThat(client.branch("study").name()).isEqualTo("study");
          Checks.assertRefused(ErrorCode.UNAVAILABLE, client::branches);
        });
  }

  private static SimNode other(SimCluster cluster, SimNode node) {
    return cluster
        .world()
        .pick(cluster.nodes().stream().filter(each -> !each.equals(node)).toList());
  }
}
