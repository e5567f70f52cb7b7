package org.branchgraph.sim.sync;

import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Files and arrays merge as plain values do, and neither lose a chunk nor leak one. */
class FileHistoryTest {
  private static final int STEPS = 80;

  @Test
  void equalsAPlainStore() {
    Seeds.run(3, world -> play(world, false));
  }

  @Test
  void writersThatKnowNothingOfFilesLeaveThemWhole() {
    Seeds.run(3, world -> play(world, world.seed() % 3 == 0, true));
  }

  @Test
  void whatIsCollectedComesBackWholeOrNotAtAll() {
    Seeds.run(3, world -> play(world, true));
  }

  @Test
  void theRemainsOfAChunkCountThoughItWasMadeAgain() {
    World.run(64, world -> play(world, true));
  }

  private static void play(World world, boolean releases) {
    play(world, releases, false);
  }

  private static void play(World world, boolean releases, boolean blindly) {
    FileHistory history = new FileHistory(world, releases);
    try {
      for (int step = 0; step < STEPS; step++) {
        history.takeRandomStep();
        if (blindly) {
          history.writeBlindly();
        }
      }
      history.deleteAll();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(String.join("\n", history.steps), e);
    }
  }
}
