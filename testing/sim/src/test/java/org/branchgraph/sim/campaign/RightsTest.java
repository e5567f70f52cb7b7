package org.branchgraph.sim.campaign;

import java.util.List;
import java.util.Set;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

class RightsTest {
  private static final Set<Nemesis.Fault> CUTS_PAUSES_AND_DELAYS =
      Set.of(
          Nemesis.Fault.PARTITION,
          Nemesis.Fault.ONE_WAY_CUTS,
          Nemesis.Fault.PAUSE,
          Nemesis.Fault.DELAY);

  @Test
  void aRightThatWasTakenAwayIsGoneOnEveryNode() {
    Seeds.run(
        24,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(world.pick(List.of(3, 6))));
          Rights rights = new Rights(cluster);
          Nemesis nemesis =
              Nemesis.start(
                  cluster,
                  world.seed() % 2 == 0 ? CUTS_PAUSES_AND_DELAYS : Nemesis.someFaults(world),
                  4000);
          long end = world.millis() + 90_000;
          Promise<Done> user =
              world.start(
                  () -> {
                    while (world.millis() < end) {
                      rights.step();
                      world.sleep(world.random().nextLong(500));
                    }
                  });
          world.sleep(end - world.millis());
          nemesis.stop();
          user.await();
          rights.finish();
        });
  }
}
