package org.branchgraph.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private static final long GIB = 1L << 30;

  private final HeapBudget budget = new HeapBudget(8 * GIB);
  private final HeapBudget.Account first = budget.open(2 * GIB);
  private final HeapBudget.Account second = budget.open(2 * GIB);

  @Test
  void anAccountKeepsToItsOwnLimit() {
    assertThat(first.tryAdd(2 * GIB + 1)).isFalse();
    assertThat(first.tryAdd(2 * GIB)).isTrue();
    assertThat(first.held()).isEqualTo(2 * GIB);
  }

  @Test
  void accountsWithinTheirLimitsCannotTogetherPassTheBudget() {
    first.add(2 * GIB);

    assertThat(second.tryAdd(GIB + 1)).isFalse();
    assertThat(second.tryAdd(GIB)).isTrue();
    assertThat(first.isOver()).isFalse();
    second.add(1);
    assertThat(first.isOver()).isTrue();
    first.add(-GIB);
    assertThat(second.tryAdd(GIB - 1)).isTrue();
  }
}
