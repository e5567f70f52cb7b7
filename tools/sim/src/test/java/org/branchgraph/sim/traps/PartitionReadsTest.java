package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class PartitionReadsTest {
  @Test
  void aNodeThatRestartsWhileCutOffServesWeakReadsAsStale() {
    Stage.play(
        stage -> {
          SimBranch reader = stage.via(2);
          stage.node(2).host().store().flush();
          stage.cluster.isolate(List.of(stage.node(2)));
          stage.node(2).crash();
          stage.node(2).start();
          stage.world.sleep(10_000);
          SimTransaction read = reader.weak();

          assertThat(read.get(stage.left)).isNotNull();
          assertThat(read.snapshotAgeMillis()).isGreaterThan(5000);
        });
  }
}
