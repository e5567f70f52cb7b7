package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

/** Collection, syncs and restores have no bearing on what a history merges to. */
class MergeTwinsTest {
  @Test
  void onOneCluster() {
    play(false, false);
  }

  @Test
  void withAPartner() {
    play(true, false);
  }

  @Test
  void variedOnOneCluster() {
    play(false, true);
  }

  @Test
  void variedWithAPartner() {
    play(true, true);
  }

  @Test
  void withRevertsPicksAndRebases() {
    play(true, false, true, false);
  }

  @Test
  void withResets() {
    play(true, false, true, true);
  }

  private static void play(boolean withPartner, boolean varied) {
    play(withPartner, varied, false, false);
  }

  private static void play(boolean withPartner, boolean varied, boolean replays, boolean resets) {
    LongAdder merges = new LongAdder();
    LongAdder compared = new LongAdder();
    Seeds.run(
        24,
        world -> {
          Twins twins = new Twins(world, withPartner, varied);
          try {
            for (int step = 0; step < 100; step++) {
              if (replays && world.chance(0.3)) {
                twins.takeRandomReplay(resets);
              } else {
                twins.takeRandomStep();
              }
            }
            twins.assertAlike();
            merges.add(twins.merges());
            compared.add(twins.mergesCompared());
          } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(
                failure + "\nafter\n" + String.join("\n", twins.steps()), failure);
          }
        });

    assertThat(compared.sum()).as("merges compared").isGreaterThan(merges.sum() * 97 / 100);
  }
}
