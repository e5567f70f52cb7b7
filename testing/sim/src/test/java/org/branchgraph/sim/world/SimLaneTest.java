package org.branchgraph.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

class SimLaneTest {
  private static final long PERIOD_MILLIS = 125;

  @Test
  void aTimerNeverFiresBeforeItsMultipleWhateverTheSignOfTheClock() {
    Seeds.run(
        20,
        world -> {
          Lane lane = world.lane();
          long began = period(lane);
          Promise<Long> fired = new Promise<>();

          lane.onMultipleOf(PERIOD_MILLIS, () -> fired.complete(period(lane)));

          assertThat(fired.await()).isEqualTo(began + 1);
        });
  }

  private static long period(Lane lane) {
    return Math.floorDiv(lane.nanos(), PERIOD_MILLIS * 1_000_000);
  }
}
