package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  private final AtomicInteger trials = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({"100, 5000", "90000, 5000", "3000, 2000", "40000, 600000", "250000, 260000"})
  void theEstimateIsJustBelowTheLimitFromEitherSide(double guess, double limit) {
    assertThat(RateSearch.estimate(guess, rate -> rate <= limit)).isBetween(0.92 * limit, limit);
  }

  @Test
  void theSearchEndsIfNothingHolds() {
    assertThat(RateSearch.estimate(100, rate -> false)).isEqualTo(RateSearch.RATE_MIN);
  }

  @Test
  void theSearchReturnsToRatesThatFailedWhileTheNodesWereCold() {
    DoublePredicate warming = rate -> rate <= (trials.incrementAndGet() <= 4 ? 40_000 : 100_000);
    assertThat(RateSearch.estimate(50_000, warming)).isBetween(92_000.0, 100_000.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void oneSpoiltTrialDoesNotLowerTheEstimate(int spoilt) {
    DoublePredicate pausing = rate -> trials.incrementAndGet() != spoilt && rate <= 100_000;
    assertThat(RateSearch.estimate(50_000, pausing)).isBetween(92_000.0, 100_000.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {60_000, 70_000, 80_000, 90_000, 100_000, 110_000, 120_000, 135_000})
  void theLastAttemptHoldsAndIsNearTheLimit(double estimate) {
    double limit = 100_000;
    var approach = new Approach(estimate);
    for (int attempt = 1; ; attempt++) {
      assertThat(attempt).isLessThanOrEqualTo(Approach.ATTEMPTS_MAX);
      if (approach.rate() > limit) {
        approach.missed(approach.rate() > 1.1 * limit ? 0.1 : 0.8);
      } else if (!approach.risesAfterHolding()) {
        break;
      }
    }
    assertThat(approach.rate()).isBetween(0.88 * limit, limit);
  }
}
