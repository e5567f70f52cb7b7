package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.branchgraph.bench.Tally.Kind;
import org.branchgraph.bench.Tally.Max;
import org.junit.jupiter.api.Test;

/** The period under test has the seconds from 10 to 20 of a run, on a made-up clock. */
class PeriodTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;

  private final Tally tally = new Tally(0, 30 * SECOND, SECOND);

  @Test
  void aPeriodHasOnlyItsOwnSecondsAndSettlesAfterItsFault() {
    LongStream.range(0, 30).forEach(i -> edits(i, i == 11 || i == 12 ? 200 : i < 20 ? 5 : 900));
    tally.refused(13 * SECOND, "busy");
    tally.refused(9 * SECOND, "busy");
    tally.raise(Max.COMMIT_GAP_NANOS, 11 * SECOND, 180 * MILLISECOND);
    tally.raise(Max.COMMIT_GAP_NANOS, 20 * SECOND, 900 * MILLISECOND);
    assertThat(figures())
        .containsEntry("commits_per_second", 100L)
        .containsEntry("errors", 1L)
        .containsEntry("longest_commit_gap_ms", 180L)
        .containsEntry("limits_hold_from_second", 4);
    assertThat(ofEdits("p50_ms")).isEqualTo(5);
    assertThat(ofEdits("p99_ms")).isEqualTo(200);
    assertThat(ofEdits("settled_p99_ms")).isEqualTo(5);
    assertThat(ofEdits("worst_second_p99_ms")).isEqualTo(200);
    assertThat(ofEdits("slowest_ms")).isEqualTo(200);
    assertThat(ofEdits("seconds_over_limit")).isEqualTo(2);
  }

  @Test
  void onlyAsLongAStallOfTheMachineExplainsASlowSecond() {
    LongStream.range(10, 20).forEach(i -> edits(i, i == 12 || i == 15 || i == 18 ? 100 : 5));
    tally.raise(Max.PROBE_SYNC_NANOS, 13 * SECOND, 98 * MILLISECOND);
    tally.raise(Max.PROBE_PAUSE_NANOS, 15 * SECOND, 60 * MILLISECOND);
    assertThat(ofEdits("seconds_over_limit")).isEqualTo(3);
    assertThat(ofEdits("unexplained_seconds")).isEqualTo(2);
  }

  @Test
  void onlyItsOwnPeriodIsOverloaded() {
    var periods =
        List.of(Period.parse("overload=5"), Period.parse("none"), Period.parse("overload"));
    assertThat(
            LongStream.of(-1, 0, 4, 5, 24, 25, 44, 45)
                .mapToInt(second -> Period.loadFactor(periods, second * SECOND)))
        .containsExactly(1, 3, 3, 1, 1, 3, 3, 1);
  }

  @Test
  void aBranchThatOnlyRefusesStandsStill() {
    var scenario = new Scenario(List.of());
    assertThat(scenario.committed(0, SECOND)).isEqualTo(SECOND);
    assertThat(scenario.refused(2 * SECOND, 3 * SECOND)).isEqualTo(SECOND);
    assertThat(scenario.refused(4 * SECOND, 5 * SECOND)).isEqualTo(3 * SECOND);
  }

  private void edits(long second, long millis) {
    for (int i = 0; i < 100; i++) {
      tally.answered(Kind.WEAK_EDIT, second * SECOND, second * SECOND + millis * MILLISECOND);
    }
  }

  private Map<String, Object> figures() {
    return PeriodFigures.of(tally.span(10, 20));
  }

  private long ofEdits(String name) {
    return ((Number) ((Map<?, ?>) figures().get(name)).get("weak_edit")).longValue();
  }
}
