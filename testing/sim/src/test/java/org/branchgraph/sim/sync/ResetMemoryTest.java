package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** The simulation fails a run in which a node holds much outside its budget. */
class ResetMemoryTest {
  private static final int REACHES = 3000;
  private static final int REACHES_PER_COMMIT = 100;
  private static final int LINKS_PER_REACH = 20;

  @Test
  void aResetTakesBackEntitiesWithManyIncomingLinks() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withShards(1, 1));
          SimNode node = site.cluster.node(0);
          node.crash();
          node.setHeapBytes(128 << 20);
          node.start();
          site.cluster.awaitHealthy();
          SimBranch main = site.branch("main");
          long before = main.write(tx -> tx.create("hub", "Basin", Map.of()));
          for (int first = 0; first < REACHES; first += REACHES_PER_COMMIT) {
            addReaches(main, first);
          }

          var reset = MergeRequest.newBuilder().setSource("main").setTarget("main").setRequestId(1);

          assertThat(new Merges(site).run(reset.setResetTo(before)).getLinks())
              .isEqualTo(REACHES * LINKS_PER_REACH);
        });
  }

  private static void addReaches(SimBranch main, int first) {
    main.write(
        tx -> {
          for (int i = first; i < first + REACHES_PER_COMMIT; i++) {
            tx.create("r/" + i, "Reach", Map.of());
            for (int link = 0; link < LINKS_PER_REACH; link++) {
              tx.link("hub", "has-" + link, "r/" + i);
            }
          }
        });
  }
}
