package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.World;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "1133,true",
    "2047,true",
    "2075,true",
    "2089,true",
    "8186,true",
    "22037,false",
    "32016,true"
  })
  void historiesThatOnceDiffered(long seed, boolean replays) {
    World.run(seed, world -> play(new Twins(world, true, false), replays, replays));
  }

  @Test
  void pickOfAnEditFindsWhatAnEarlierPickBroughtThoughItWasCollected() {
    historiesThatOnceDiffered(2201, true);
  }

  @Test
  void linkThatAPickBroughtIsMergedOnThoughItWasCollected() {
    historiesThatOnceDiffered(2399, true);
  }

  @Test
  void rebaseAfterARestoreDoubtsNoDeletion() {
    historiesThatOnceDiffered(2227, true);
  }

  @Test
  void rebaseAfterTwoRestoresFindsBothBases() {
    historiesThatOnceDiffered(9154, true);
  }

  @Test
  @KnownIssue(
      cause = "none of the snapshots has a record of it",
      failsWith = "that only the twin has, kind: .entity.\\sid: .e11.")
  void garbageThatWasPrunedUnseenMakesItsConflictAllTheSame() {
    historiesThatOnceDiffered(40_078, true);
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
          play(twins, replays, resets);
          merges.add(twins.merges());
          compared.add(twins.mergesCompared());
        });

    assertThat(compared.sum()).as("merges compared").isGreaterThan(merges.sum() * 97 / 100);
  }

  private static void play(Twins twins, boolean replays, boolean resets) {
    try {
      for (int step = 0; step < 100; step++) {
        if (replays && twins.choices().chance(0.3)) {
          twins.takeRandomReplay(resets);
        } else {
          twins.takeRandomStep();
        }
      }
      twins.assertAlike();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(failure + "\nafter\n" + String.join("\n", twins.steps()), failure);
    }
  }
}
