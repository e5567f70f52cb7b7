package org.branchgraph.sim.sync;

import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

class NamesakeTwinsTest {
  @Test
  void idsThatWereCollectedLongAgoBehaveLikeUnusedOnes() {
    Seeds.run(
        48,
        world -> {
          NamesakeTwins twins = new NamesakeTwins(world);
          try {
            // Each step has its own choices, so that a failing history can be cut down.
            for (int step = 0; step < 30; step++) {
              twins.takeStep(new Choices(world.seed() * 100 + step));
            }
          } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(
                failure + "\nafter\n" + String.join("\n", twins.steps()), failure);
          }
        });
  }
}
