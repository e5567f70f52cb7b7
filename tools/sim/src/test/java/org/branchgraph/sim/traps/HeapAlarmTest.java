package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** What a node does while its heap is nearly full. */
class HeapAlarmTest {
  private static final int LARGE_BYTES = 1 << 20;

  @Test
  void aLargeIdleTransactionGivesUpItsMemoryAndASmallOneGoesOn() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimBranch main = cluster.client().branch("main");
          HeapBudget heap = cluster.node(0).gateway().heap();
          SimTransaction small = idleWith(main, "small", 10);
          SimTransaction large = idleWith(main, "large", LARGE_BYTES);
          world.sleep(6000);
          long held = heap.heldBytes();

          heap.raiseAlarm(LARGE_BYTES / 2);
          world.sleep(6000);
          heap.endAlarm();

          assertThat(held - heap.heldBytes()).as("bytes freed").isGreaterThan(LARGE_BYTES / 2);
          assertThatThrownBy(large::commit).hasMessageContaining("heap was nearly full");
          small.commit();
          assertThat(main.strong().get("small")).isNotNull();
          assertThat(main.strong().get("large")).isNull();
        });
  }

  private static SimTransaction idleWith(SimBranch branch, String id, int bytes) {
    SimTransaction open = branch.weak();
    open.create(id, "Note", Map.of("text", "x".repeat(bytes)));
    // The read takes the edit to the node.
    open.get("root");
    return open;
  }
}
