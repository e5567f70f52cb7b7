package org.branchgraph.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownIssueTest {
  @Test
  void onlyTheFailureThatIsNamedIsExcused() {
    assertThatThrownBy(() -> KnownIssue.Judge.judge("", "stays", () -> fail("the cycle stays")))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> KnownIssue.Judge.judge("", "stays", () -> fail("no leader")))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> KnownIssue.Judge.judge("", "stays", () -> {}))
        .isInstanceOf(AssertionError.class);
  }
}
