package org.branchgraph.bench;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.bench.Tally.Kind;
import org.branchgraph.bench.Tally.Max;
import org.branchgraph.bench.Tally.Sum;

/** What the clients felt in one period, from a tally that has a slice for each second. */
final class PeriodFigures {
  private final Tally period;
  private final List<Tally> seconds;

  private PeriodFigures(Tally period) {
    this.period = period;
    this.seconds = period.slices();
  }

  static Map<String, Object> of(Tally period) {
    return new PeriodFigures(period).all();
  }

  private Map<String, Object> all() {
    Tally settled =
        period.span(
            Period.QUIET_SECONDS + Period.SETTLING_SECONDS, seconds.size() - Period.QUIET_SECONDS);
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("commits_per_second", Math.round(period.perSecond(Sum.COMMITS)));
    figures.put("errors", period.get(Sum.REFUSED));
    figures.put("p50_ms", byKind(kind -> period.millis(kind, 50)));
    figures.put("p99_ms", byKind(kind -> period.millis(kind, 99)));
    figures.put("settled_p99_ms", byKind(kind -> settled.millis(kind, 99)));
    figures.put("worst_second_p99_ms", byKind(this::worstSecondMillis));
    figures.put("slowest_ms", byKind(kind -> period.millis(kind, 100)));
    figures.put("longest_commit_gap_ms", Math.round(period.get(Max.COMMIT_GAP_NANOS) / 1e6));
    figures.put("seconds_over_limit", byKind(kind -> secondsOverLimit(kind).count()));
    figures.put(
        "unexplained_seconds",
        byKind(kind -> secondsOverLimit(kind).filter(i -> !isExplained(kind, i)).count()));
    figures.put("limits_hold_from_second", limitsHoldFrom());
    figures.put("machine", MachineProbe.figures(period));
    return figures;
  }

  private static Map<String, Object> byKind(Function<Kind, Object> figure) {
    Map<String, Object> figures = new LinkedHashMap<>();
    Tally.LIMITED.forEach(kind -> figures.put(Tally.nameOf(kind), figure.apply(kind)));
    return figures;
  }

  private double worstSecondMillis(Kind kind) {
    return seconds.stream().mapToDouble(second -> second.millis(kind, 99)).max().orElseThrow();
  }

  private IntStream secondsOverLimit(Kind kind) {
    return IntStream.range(0, seconds.size()).filter(i -> seconds.get(i).isOverLimit(kind));
  }

  /** Work that was due late in a second meets a stall that begins in the next. */
  private boolean isExplained(Kind kind, int second) {
    long stall =
        seconds.subList(second, Math.min(second + 2, seconds.size())).stream()
            .mapToLong(MachineProbe::longestStallNanos)
            .max()
            .orElseThrow();
    double usual = Math.min(period.millis(kind, 50), Tally.LATENCY_LIMIT_NANOS / 1e6);
    return usual + stall / 1e6 >= seconds.get(second).millis(kind, 99);
  }

  /**
   * The first second from which the rest of the period, taken together, keeps the limits, and which
   * keeps them itself. One slow transaction in a later second is thus no relapse.
   */
  private int limitsHoldFrom() {
    var rest = new Tally(period.from(), period.to());
    int first = seconds.size();
    for (int i = seconds.size() - 1; i >= 0; i--) {
      rest.addCounts(seconds.get(i));
      if (seconds.get(i).misses().isEmpty() && rest.misses().isEmpty()) {
        first = i;
      }
    }
    return first;
  }
}
