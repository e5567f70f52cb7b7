package org.branchgraph.sim.sync;

import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

/** Files and arrays merge as plain values do, and neither lose a chunk nor leak one. */
class FileHistoryTest {
  private static final int STEPS = 80;

  @Test
  void equalsAPlainStore() {
    play(false);
  }

  @Test
  void whatIsCollectedComesBackWholeOrNotAtAll() {
    play(true);
  }

  private static void play(boolean releases) {
    Seeds.run(
        3,
        world -> {
          FileHistory history = new FileHistory(world, releases);
          try {
            for (int step = 0; step < STEPS; step++) {
              history.takeRandomStep();
            }
            history.deleteAll();
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(String.join("\n", history.steps), e);
          }
        });
  }
}
