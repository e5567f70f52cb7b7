package org.branchgraph.sim.night;

import static org.assertj.core.api.Assertions.assertThat;

import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A small night, with forks as busy as the first, third and sixth of 3,000 from its start. */
class HotForksTest {
  /** The fork fills its machine's network card, and would fill that of any successor. */
  @Test
  void aMachineThatIsLateThroughItsOwnForkIsRelievedAndNotShunned() {
    Night.play(
        "a hot fork",
        new Night.Shape(12, 2, 2),
        1,
        night -> {
          night.scenarios.offer(night.commitsPerSecond / 2);
          night.machines.forEach(
              machine -> machine.setPacketsPerSecond(Night.PACKETS_PER_SECOND / 2));
          night.scenarios.heat(0, 600);

          for (int second = 0; night.scenarios.shardsOfForks().getFirst().size() == 1; second++) {
            assertThat(second).as("seconds until the fork is divided").isLessThan(15);
            night.run(1);
            assertThat(NodeRoster.all(night.scenarios.map())).noneMatch(NodeRow::getSlow);
          }
        });
  }

  @Test
  @KnownIssue(
      cause = "on about half of the seeds, the hot fork's parts are still slow after 15 s",
      failsWith = "the settled edit p99")
  void placementSettlesSoonAndDividesOnlyTheForkThatNoLaneCanCarry() {
    Night.playUntilOneFails(
        "hot forks",
        new Night.Shape(60, 5, 2),
        12,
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
              .as("the other forks' shards")
              .allMatch(shards -> shards.size() == 1);
          assertThat(settled.p99Millis(Operation.Kind.EDIT))
              .as("the settled edit p99 in %s", settled)
              .isLessThan(100);
        });
  }
}
