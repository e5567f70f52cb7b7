package org.branchgraph.core.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadTimesTest {
  private static final String LANE = "lane";

  private final OverloadTimes<String> times = new OverloadTimes<>();
  private long nanos;

  @Test
  void slowRoundsDoNotStretchThePatience() {
    assertThat(roundsUntil(9, 1, 1)).isEqualTo(9);
    assertThat(roundsUntil(9, 2, 1)).isEqualTo(5);
  }

  @Test
  void hasteShortensIt() {
    assertThat(roundsUntil(9, 1, 2)).isEqualTo(5);
  }

  @Test
  void oneRoundIsNeverEnoughAndALongGapCountsLittle() {
    assertThat(roundsUntil(2, 60, 2)).isEqualTo(2);
    assertThat(roundsUntil(9, 60, 1)).isEqualTo(4);
  }

  @Test
  void oneCalmRoundDoesNotEndAnOverloadButManyDo() {
    roundsUntil(3, 1, 1);
    beginRound(1);
    beginRound(1);
    assertThat(times.extend(LANE, 1)).isEqualTo(4);
    for (int round = 0; round < 8; round++) {
      beginRound(2);
    }
    assertThat(times.extend(LANE, 1)).isLessThan(2);
  }

  private int roundsUntil(int patience, long roundSeconds, double haste) {
    times.forget(any -> true);
    for (int rounds = 1; ; rounds++) {
      beginRound(roundSeconds);
      if (times.extend(LANE, haste) >= patience) {
        return rounds;
      }
    }
  }

  private void beginRound(long afterSeconds) {
    nanos += afterSeconds * 1_000_000_000;
    times.beginRound(nanos);
  }
}
