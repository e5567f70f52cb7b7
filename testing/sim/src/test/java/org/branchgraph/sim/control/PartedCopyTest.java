package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

class PartedCopyTest {
  @Test
  void aCopyThatIsAheadOfARolledBackCatalogIsMendedWithoutAUsersChange() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          List<SimNode> voters = cluster.nodes();
          SimNode holder = Outages.addSpare(cluster);
          List<Runnable> restores = voters.stream().map(node -> node.host().backUp()).toList();
          SimBranch main = cluster.client(holder).branch("main");
          IntStream.range(0, 100).forEach(i -> main.fork("forgotten" + i));
          cluster.isolate(List.of(holder));
          restores.forEach(Runnable::run);
          cluster.replication().forgetHistory();
          voters.forEach(SimNode::start);
          world.sleep(20_000);
          cluster.client(voters.getFirst()).branch("main").fork("new");
          world.network().heal();
          world.sleep(5000);
          assertThat(cluster.client(holder).branches())
              .extracting(BranchInfo::getName)
              .containsExactly("main", "new");
        });
  }
}
