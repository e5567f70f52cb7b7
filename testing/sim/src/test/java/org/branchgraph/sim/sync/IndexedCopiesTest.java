package org.branchgraph.sim.sync;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.query.Searches;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Indexes follow what merges, syncs and restores write, and outlast pruning. */
class IndexedCopiesTest {
  @Test
  void searchesEqualScansInEveryCopy() {
    History.play(
        4,
        home -> {
          World world = home.site.world;
          Searches searches = new Searches(world);
          History lab = home.another("lab");
          searches.setUp(home.site.branch("main"));
          Searches.define(lab.site.branch("main"));
          home.fork("main", "wet");
          home.sync("wet", lab, "basin");
          lab.fork("basin/wet", "study");
          for (int round = 0; round < 5; round++) {
            for (SimBranch branch :
                List.of(
                    home.site.branch("main"), home.site.branch("wet"), lab.site.branch("study"))) {
              branch.write(tx -> IntStream.range(0, 30).forEach(_ -> searches.edit(tx)));
            }
            new Merges(home.site).merge("main", "wet", MergeRequest.Side.SOURCE);
            home.sync("wet", lab, "basin");
            new Merges(lab.site).merge("basin/wet", "study", MergeRequest.Side.SOURCE);
            if (world.chance(0.3)) {
              home.age();
            }
            compareAll(searches, home.site);
            compareAll(searches, lab.site);
          }
          Site heir = home.site.restoredAs("heir");
          Searches.define(heir.branch("main"));
          compareAll(searches, heir);
        });
  }

  private static void compareAll(Searches searches, Site site) {
    for (String name : site.branchNames()) {
      SimTransaction tx = site.branch(name).strong();
      IntStream.range(0, 10).forEach(_ -> searches.compare(tx));
      tx.rollback();
    }
  }
}
