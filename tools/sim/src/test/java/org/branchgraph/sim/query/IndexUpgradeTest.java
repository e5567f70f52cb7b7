package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.api.IndexesGrpc;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Index commands before {@code upgrade finish}. */
class IndexUpgradeTest {
  @Test
  void onlyBoltIsHandedTheChangeToMakeAtItsCommit() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.empty(world, SimSpec.of(1));
          SimNode node = cluster.addNode();
          for (ClusterVersion release :
              List.of(new ClusterVersion("0.4.0", 1, 1), ClusterVersion.SPOKEN)) {
            node.crash();
            node.install(release);
            node.start();
            cluster.awaitHealthy();
          }
          SimBranch main = cluster.client().branch("main");
          Query.Builder create =
              Query.newBuilder()
                  .setText("CREATE INDEX FOR (r:Reach) ON (r.code)")
                  .setSendsIndexChanges(true);

          QueryPage deferred = main.weak().queryPage(create.clone().setOverBolt(true));
          assertThat(main.weak().query("SHOW INDEXES")).isEmpty();
          cluster.client().call(IndexesGrpc.getChangeIndexMethod(), deferred.getIndexChange());
          main.weak().queryPage(create.setText("CREATE INDEX FOR (l:Lake) ON (l.code)"));
          assertThat(main.weak().query("SHOW INDEXES")).hasSize(2);
        });
  }
}
