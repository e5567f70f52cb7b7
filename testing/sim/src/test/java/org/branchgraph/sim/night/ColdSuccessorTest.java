package org.branchgraph.sim.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.branchgraph.sim.SimNode;
import org.junit.jupiter.api.Test;

/** A node that has only followed is slow when it first leads, so a remedy can be the worse ill. */
class ColdSuccessorTest {
  @Test
  void forksAreNotCopiedOnFromANodeThatIsOnlyCold() {
    Night.play(
        "a cold successor",
        new Night.Shape(12, 1, 2),
        1,
        night -> {
          night.machines.forEach(machine -> machine.setProcessorShare(0.78));
          night.scenarios.heat(0, 210);
          night.run(10);
          night.scenarios.chillOtherNodes();
          SimNode leader = night.scenarios.gateways().getFirst();
          List<SimNode> followers =
              new ArrayList<>(night.nodesOf(night.scenarios.shardsOfForks().getFirst().getFirst()));
          followers.remove(leader);
          // That leaves the successor nobody to share with.
          for (SimNode node : List.of(leader, followers.getFirst())) {
            Objects.requireNonNull(node.host().machine()).setLoss(0.04);
          }

          night.run(5);
          Period cold = night.run(25);
          night.run(1);

          assertThat(night.scenarios.gateways().getFirst()).isEqualTo(followers.getLast());
          assertThat(cold.refusals()).isEmpty();
        });
  }
}
