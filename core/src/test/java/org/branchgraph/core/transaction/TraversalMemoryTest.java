package org.branchgraph.core.transaction;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.branchgraph.core.runtime.HeapBudget;
import org.junit.jupiter.api.Test;

class TraversalMemoryTest {
  private final TraversalMemory memory = new TraversalMemory(new HeapBudget(300));

  @Test
  void aTraversalThatCouldNeverFitIsToldToNarrow() {
    memory.take(0, 60);

    assertThatThrownBy(() -> memory.take(60, 60)).hasMessageContaining("narrow it");
  }

  @Test
  void onlyALargeOneGivesWayToTheHeapsOtherUsers() {
    HeapBudget heap = new HeapBudget(1L << 30);
    TraversalMemory shared = new TraversalMemory(heap);
    heap.open(Long.MAX_VALUE).add(1L << 29);

    assertThatCode(() -> shared.take(0, 1000)).doesNotThrowAnyException();
    assertThatThrownBy(() -> shared.take(1000, 1 << 20)).hasMessageContaining("try again");
  }

  @Test
  void oneThatIsCrowdedOutFitsOnceTheOthersHaveEnded() {
    memory.take(0, 60);
    assertThatThrownBy(() -> memory.take(0, 60)).hasMessageContaining("try again");

    memory.giveBack(60);

    assertThatCode(() -> memory.take(0, 100)).doesNotThrowAnyException();
  }
}
