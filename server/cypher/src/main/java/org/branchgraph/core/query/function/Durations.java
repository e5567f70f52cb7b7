package org.branchgraph.core.query.function;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalQueries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Kind;

/** Makes durations, and calculates with them. */
final class Durations {
  private static final Map<String, BigDecimal> MONTHS =
      Map.of(
          "years",
          BigDecimal.valueOf(12),
          "quarters",
          BigDecimal.valueOf(3),
          "months",
          BigDecimal.ONE);
  private static final Map<String, BigDecimal> DAYS =
      Map.of("weeks", BigDecimal.valueOf(7), "days", BigDecimal.ONE);
  private static final Map<String, BigDecimal> SECONDS =
      Map.of(
          "hours",
          BigDecimal.valueOf(3600),
          "minutes",
          BigDecimal.valueOf(60),
          "seconds",
          BigDecimal.ONE,
          "milliseconds",
          new BigDecimal("1e-3"),
          "microseconds",
          new BigDecimal("1e-6"),
          "nanoseconds",
          new BigDecimal("1e-9"));

  private Durations() {}

  /** Takes the units in lower case. */
  static CalendarDuration of(Map<String, BigDecimal> counts) {
    for (String unit : counts.keySet()) {
      if (!MONTHS.containsKey(unit) && !DAYS.containsKey(unit) && !SECONDS.containsKey(unit)) {
        throw new QueryError("a duration has no unit " + QueryError.quote(unit));
      }
    }
    return CalendarDuration.of(total(counts, MONTHS), total(counts, DAYS), total(counts, SECONDS));
  }

  private static BigDecimal total(Map<String, BigDecimal> counts, Map<String, BigDecimal> sizes) {
    return counts.entrySet().stream()
        .map(each -> each.getValue().multiply(sizes.getOrDefault(each.getKey(), BigDecimal.ZERO)))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** The value of {@code duration(given)}. */
  static CalendarDuration from(Object given) {
    if (!(given instanceof Map<?, ?> map)) {
      return given instanceof String text ? IsoText.duration(text) : (CalendarDuration) given;
    }
    Map<String, BigDecimal> counts = new LinkedHashMap<>();
    map.forEach((unit, count) -> counts.put(Ascii.toLowerCase((String) unit), decimal(count)));
    return of(counts);
  }

  private static BigDecimal decimal(Object number) {
    return switch (number) {
      case Long whole -> BigDecimal.valueOf(whole);
      case Double real when Double.isFinite(real) -> BigDecimal.valueOf(real);
      case Double _ -> throw new QueryError("a duration must be finite");
      default -> throw Kind.of(number).refusedBy("a duration", Signature.NUMBER);
    };
  }

  /**
   * Each end takes from the other the date or the zone that it lacks.
   *
   * @param units some of months, days and seconds
   */
  static CalendarDuration between(Temporal first, Temporal second, Set<ChronoUnit> units) {
    ZonedDateTime from = completed(first, second);
    ZonedDateTime to = completed(second, first);
    long months = units.contains(ChronoUnit.MONTHS) ? from.until(to, ChronoUnit.MONTHS) : 0;
    from = from.plusMonths(months);
    long days = units.contains(ChronoUnit.DAYS) ? from.until(to, ChronoUnit.DAYS) : 0;
    from = from.plusDays(days);
    return new CalendarDuration(
        months,
        days,
        units.contains(ChronoUnit.SECONDS) ? Duration.between(from, to) : Duration.ZERO);
  }

  private static ZonedDateTime completed(Temporal own, Temporal other) {
    if (own instanceof ZonedDateTime whole) {
      return whole;
    }
    LocalDate date = LocalDate.EPOCH;
    ZoneId zone = ZoneOffset.UTC;
    for (Temporal each : List.of(other, own)) {
      date = Objects.requireNonNullElse(each.query(TemporalQueries.localDate()), date);
      zone = Objects.requireNonNullElse(each.query(TemporalQueries.zone()), zone);
    }
    return ZonedDateTime.of(
        date, own instanceof LocalDate ? LocalTime.MIDNIGHT : LocalTime.from(own), zone);
  }

  /** One of {@code + - * /}, with a date, a time or a duration on some side. */
  static Object calculate(Object left, String operator, Object right) {
    boolean adds = operator.equals("+") || operator.equals("-");
    boolean commutes = operator.equals("+") || operator.equals("*");
    if (adds && right instanceof CalendarDuration amount) {
      CalendarDuration signed = commutes ? amount : amount.negated();
      if (left instanceof Temporal start) {
        return signed.addTo(start);
      } else if (left instanceof CalendarDuration other) {
        return other.plus(signed);
      }
    } else if (!adds && left instanceof CalendarDuration amount && right instanceof Number) {
      if (!commutes && decimal(right).signum() == 0) {
        throw new QueryError("a duration cannot be divided by zero");
      }
      return commutes ? amount.times(decimal(right)) : amount.dividedBy(decimal(right));
    } else if (commutes
        && adds
        && left instanceof CalendarDuration amount
        && right instanceof Temporal start) {
      return amount.addTo(start);
    } else if (commutes && left instanceof Number && right instanceof CalendarDuration amount) {
      return amount.times(decimal(left));
    }
    throw new QueryError(
        "'%s' does not take %s and %s"
            .formatted(operator, Kind.of(left).noun(), Kind.of(right).noun()));
  }
}
