package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.core.shard.witness.PanelCalls;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Commits need two witnesses, so a revival must end a panel that has lost the others. */
class RevivalWithWitnessesTest {
  @Test
  void theLastNodeCommitsAgain() {
    Seeds.run(
        2,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3).withShards(18, 1));
          SimNode left = world.pick(cluster.nodes());
          SimBranch main = cluster.client(left).branch("main");
          Checks.create(main, "old", 50);
          main.read(tx -> tx.get("root"));
          world.sleep(5000);
          assertThat(left.gateway().catalog().view().get(PanelCalls.PANEL, "")).isNotNull();

          List<SimNode> lost = cluster.nodes().stream().filter(node -> node != left).toList();
          lost.forEach(SimNode::crash);
          world.sleep(10_000);
          Admin.at(cluster, left).reviveAndAccept(lost);
          world.sleep(15_000);
          long stamp = main.write(tx -> tx.create("new", "Gauge", Map.of()));
          assertThat(main.latestStamp()).isGreaterThanOrEqualTo(stamp);
        });
  }
}
