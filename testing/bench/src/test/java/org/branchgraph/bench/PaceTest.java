package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.branchgraph.bench.Tally.Max;
import org.branchgraph.bench.Tally.Sum;
import org.junit.jupiter.api.Test;

/** A caller that owes 100 operations a second, for 10 s after 5 of warm-up, on a made-up clock. */
class PaceTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long FROM = 5_000 * MILLISECOND;

  private final Tally tally = new Tally(FROM, FROM + 10_000 * MILLISECOND);

  @Test
  void aFastCallerMakesItsShareAndNoMore() {
    assertThat(play(at -> 1, at -> true)).isEqualTo(1_000);
    assertThat(tally.get(Sum.SCENARIOS_ON_PACE)).isOne();
    assertThat(tally.misses()).isEmpty();
  }

  @Test
  void answersThatAreALittleTooSlowLoseThePace() {
    play(at -> 11, at -> true);
    assertThat(tally.misses()).containsExactly("1 of 1 scenarios fell behind");
    assertThat(tally.get(Max.BEHIND_PACE_NANOS) / MILLISECOND).isBetween(900L, 920L);
  }

  @Test
  void aCallerWithTimeToSpareMakesUpForAStall() {
    assertThat(play(at -> at == 7_005 ? 2_000 : 5, at -> true)).isEqualTo(1_000);
    assertThat(tally.get(Sum.SCENARIOS_ON_PACE)).isOne();
    assertThat(tally.get(Max.BEHIND_PACE_NANOS)).isEqualTo(1_990 * MILLISECOND);
  }

  @Test
  void aSlowWarmUpIsForgiven() {
    play(at -> at < 4_900 ? 50 : 10, at -> true);
    assertThat(tally.get(Sum.SCENARIOS_ON_PACE)).isOne();
  }

  @Test
  void refusalsAreNoProgress() {
    play(at -> 1, at -> at < 14_800);
    assertThat(tally.get(Sum.SCENARIOS_ON_PACE)).isZero();
  }

  /** Both functions take the millisecond of a call. Returns the calls of the measured period. */
  private int play(LongUnaryOperator millisToAnswer, LongPredicate succeeds) {
    var pace = new Pace(tally, 100, 0.5);
    int calls = 0;
    for (long now = 0; (now = Math.max(now, pace.next(now, 1))) < tally.to(); ) {
      calls += tally.covers(now) ? 1 : 0;
      if (succeeds.test(now / MILLISECOND)) {
        pace.answered();
      }
      now += millisToAnswer.applyAsLong(now / MILLISECOND) * MILLISECOND;
    }
    pace.judge();
    return calls;
  }
}
