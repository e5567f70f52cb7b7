package org.branchgraph.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.stream.Stream;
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

  @Test
  void oneSeedsExpectedFailureDoesNotExcuseAnothers() {
    assertThatThrownBy(() -> judgeSeeds("the cycle stays", "it stays too"))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> judgeSeeds("the cycle stays", "no leader"))
        .isInstanceOf(AssertionError.class)
        .hasMessageEndingWith("no leader");
  }

  private static void judgeSeeds(String... messages) {
    KnownIssue.Judge.judge(
        "",
        "stays",
        () -> {
          throw new SeedFailures(Stream.of(messages).map(AssertionError::new).toList(), 3);
        });
  }
}
