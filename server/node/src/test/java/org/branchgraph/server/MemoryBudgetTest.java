package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 30, 40, 50, 60})
  void leavesAFifthOfTheMachineWhateverTheHeap(int heapPercent) {
    MemoryBudget budget = new MemoryBudget(heapPercent * GIB, 100 * GIB);

    assertThat(
            budget.heapBytes()
                + budget.runtimeBytes()
                + budget.storeBytes()
                + budget.inheritedBytes())
        .isLessThanOrEqualTo(80 * GIB);
  }

  @Test
  void theCachesFollowTheHeapWhereThereIsRoom() {
    MemoryBudget budget = new MemoryBudget(4 * GIB, 100 * GIB);

    assertThat(budget.storeBytes()).isEqualTo(3 * GIB);
    assertThat(budget.inheritedBytes()).isEqualTo(2 * GIB);
  }

  @Test
  void aHeapThatFillsTheMachineStillLeavesAStoreThatWorks() {
    assertThat(new MemoryBudget(GIB, GIB).storeBytes()).isEqualTo(24 << 20);
  }
}
