package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.branchgraph.bench.Tally.Kind;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final long MILLISECOND = 1_000_000;

  private final Tally tally = new Tally(0, 1_000 * MILLISECOND);

  @Test
  void lateWorkCountsAgainstLatencyAndNotForThroughput() {
    tally.answered(Kind.WEAK_EDIT, 900 * MILLISECOND, 1_100 * MILLISECOND);
    assertThat(tally.get(Tally.Sum.COMMITS)).isZero();
    assertThat(tally.millis(Kind.WEAK_EDIT, 50)).isBetween(200.0, 202.0);
  }

  @Test
  void oneSlowOperationInAHundredIsWithinTheLimits() {
    IntStream.range(0, 99).forEach(i -> tally.answered(Kind.STRONG, 0, MILLISECOND));
    tally.answered(Kind.STRONG, 0, 60 * MILLISECOND);
    assertThat(tally.misses()).isEmpty();
    tally.answered(Kind.STRONG, 0, 60 * MILLISECOND);
    tally.refused(0, "busy");
    assertThat(tally.misses()).containsExactly("strong p99 60 ms", "1 refused (busy)");
  }
}
