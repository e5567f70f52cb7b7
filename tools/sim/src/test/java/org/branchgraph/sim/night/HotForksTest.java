package org.branchgraph.sim.night;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A small night, with forks as busy as the first, third and sixth of 3,000 from its start. */
class HotForksTest {
  @Test
  @KnownIssue(
      cause = "a late machine's hot shards all go to one successor, which is then late in turn",
      failsWith = "the settled edit p99")
  void placementSettlesSoonAndDividesOnlyTheForkThatNoLaneCanCarry() {
    Night.play(
        "hot forks",
        new Night.Shape(60, 5, 2),
        1,
        night -> {
          night.scenarios.offer(0.8 * night.commitsPerSecond);
          night.scenarios.heat(0, 700);
          night.scenarios.heat(1, 280);
          night.scenarios.heat(2, 240);
          night.run(15);
          Period settled = night.run(30);
          night.run(1);
          assertThat(settled.refusals()).isEmpty();
          assertThat(night.scenarios.shardsOfForks().stream().skip(1))
              .allMatch(shards -> shards.size() == 1);
          assertThat(settled.p99Millis(Operation.Kind.EDIT))
              .as("the settled edit p99 in %s", settled)
              .isLessThan(100);
        });
  }
}
