package org.branchgraph.cli.common;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.TypeConversionException;

/** Lengths of time as options take them: a whole number and a unit, such as 10s, 30m, 24h or 7d. */
public final class Durations {
  private record Unit(String suffix, long millis) {}

  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", 86_400_000),
          new Unit("h", 3_600_000),
          new Unit("m", 60_000),
          new Unit("s", 1_000),
          new Unit("ms", 1));

  /** Stamps span some 70 years, and a duration is subtracted from them and added to them. */
  private static final Duration LONGEST = Duration.ofDays(3650);

  private Durations() {}

  public static Duration parse(String text) {
    for (Unit unit : UNITS) {
      if (text.matches("\\d{1,9}" + unit.suffix())) {
        long count = Long.parseLong(text.substring(0, text.length() - unit.suffix().length()));
        Duration duration = Duration.ofMillis(count * unit.millis());
        if (duration.isPositive() && duration.compareTo(LONGEST) <= 0) {
          return duration;
        }
      }
    }
    throw new TypeConversionException(
        "'%s' is no length of time from 1ms to %s; write it like 10s, 30m, 24h or 7d"
            .formatted(text, format(LONGEST)));
  }

  /** In the largest unit that divides it, except that a single day reads as 24h. */
  public static String format(Duration duration) {
    long millis = duration.toMillis();
    for (Unit unit : UNITS) {
      if (millis % unit.millis() == 0 && !(unit.suffix().equals("d") && millis == unit.millis())) {
        return millis / unit.millis() + unit.suffix();
      }
    }
    throw new AssertionError("a millisecond divides every duration");
  }
}
