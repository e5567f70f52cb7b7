package org.branchgraph.sim.sync;

import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class NamesakeTwinsTest {
  @Test
  void idsThatWereCollectedLongAgoBehaveLikeUnusedOnes() {
    Seeds.run(48, world -> play(world, world.seed()));
  }

  @Test
  @KnownIssue(
      cause = "a pick passes on the deletion of a namesake as that of the collected entity",
      failsWith = "the conflicts. expected: .. but was: ..entity c ")
  void soDoesOneThatAPickedCommitCreatesAndDeletes() {
    Seeds.run(1, world -> play(world, 182));
  }

  private static void play(World world, long history) {
    NamesakeTwins twins = new NamesakeTwins(world);
    try {
      // Each step has its own choices, so that a failing history can be cut down.
      for (int step = 0; step < 30; step++) {
        twins.takeStep(new Choices(history * 100 + step));
      }
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(failure + "\nafter\n" + String.join("\n", twins.steps()), failure);
    }
  }
}
