package org.branchgraph.sim.campaign;

import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

class LateCopiesTest {
  private static final int STEPS = 200;

  private static LateCopies on(SimCluster cluster) {
    SimClient client = cluster.client().withTimeout(3000);
    return new LateCopies(cluster.world(), client, client.branch("main"), true);
  }

  @Test
  void theCatalogFollowsTheModelAtEveryStep() {
    Seeds.run(
        8,
        world -> {
          LateCopies lateCopies = on(SimCluster.start(world, SimSpec.of(3)));
          for (int i = 0; i < STEPS; i++) {
            lateCopies.step();
            lateCopies.compare();
            world.sleep(world.random().nextLong(200));
          }
          lateCopies.finish();
        });
  }

  @Test
  void changesActOnceUnderFaults() {
    Seeds.run(
        16,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          LateCopies lateCopies = on(cluster);
          Nemesis nemesis = Nemesis.start(cluster, Nemesis.someFaults(world), 3000);
          long end = world.millis() + 60_000;
          var user =
              world.start(
                  () -> {
                    while (world.millis() < end) {
                      lateCopies.step();
                      world.sleep(world.random().nextLong(200));
                    }
                  });
          world.sleep(end - world.millis());
          nemesis.stop();
          user.await();
          lateCopies.finish();
        });
  }
}
