package org.branchgraph.core.transaction;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TraversalMemoryTest {
  private final TraversalMemory memory = new TraversalMemory(100);

  @Test
  void aTraversalThatCouldNeverFitIsToldToNarrow() {
    memory.take(0, 60);

    assertThatThrownBy(() -> memory.take(60, 60)).hasMessageContaining("narrow it");
  }

  @Test
  void oneThatIsCrowdedOutFitsOnceTheOthersHaveEnded() {
    memory.take(0, 60);
    assertThatThrownBy(() -> memory.take(0, 60)).hasMessageContaining("try again");

    memory.giveBack(60);

    assertThatCode(() -> memory.take(0, 100)).doesNotThrowAnyException();
  }
}
