package org.branchgraph.sim.query;

import java.util.List;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** A table that a node keeps must not make a query need more of the cluster. */
class CutOffQueriesTest {
  private static final String COUNT = "MATCH (r:Reach) RETURN count(*), max(r.n)";

  @Test
  void aWeakScanGoesOnAtANodeThatIsCutOff() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          cluster.awaitHealthy();
          SimNode far = world.pick(cluster.nodes());
          SimBranch main = cluster.client(far).withTimeout(10_000).branch("main");
          main.write(tx -> tx.query("UNWIND range(1, 3000) AS n CREATE (:Reach {n: n})"));
          world.sleep(6000);
          for (int i = 0; i < 10; i++) {
            main.weak().query(COUNT);
          }
          main.write(tx -> tx.query("CREATE (:Reach {n: 4000})"));
          world.sleep(6000);

          cluster.isolate(List.of(far));
          for (long pause : List.of(0, 3000, 30_000)) {
            world.sleep(pause);
            SmallRiver.expect(main.weak(), COUNT, "[[3001, 4000]]");
          }
        });
  }
}
