package org.branchgraph.core.query.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Comparator;
import java.util.function.UnaryOperator;

/** Cypher's duration. Months, days and time stay apart, since months and days vary in length. */
public record CalendarDuration(long months, long days, Duration time)
    implements Comparable<CalendarDuration> {
  private static final BigDecimal DAYS_PER_MONTH = new BigDecimal("30.436875");
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
  private static final int NANO_DIGITS = 9;

  /** Seconds are rounded to so many digits first, so that a third of a day is eight hours. */
  private static final int EXACT_DIGITS = 18;

  private static final Comparator<CalendarDuration> ORDER =
      Comparator.comparing(CalendarDuration::averageSeconds)
          .thenComparingLong(CalendarDuration::months)
          .thenComparingLong(CalendarDuration::days);

  /** A fraction of a month goes into the days, and one of a day into the seconds. */
  public static CalendarDuration of(BigDecimal months, BigDecimal days, BigDecimal seconds) {
    BigDecimal allDays = days.add(fraction(months).multiply(DAYS_PER_MONTH));
    BigDecimal allSeconds =
        seconds
            .add(fraction(allDays).multiply(SECONDS_PER_DAY))
            .setScale(EXACT_DIGITS, RoundingMode.HALF_EVEN);
    long nanos = whole(fraction(allSeconds).movePointRight(NANO_DIGITS));
    return new CalendarDuration(
        whole(months), whole(allDays), Duration.ofSeconds(whole(allSeconds), nanos));
  }

  private static long whole(BigDecimal number) {
    return number.toBigInteger().longValueExact();
  }

  private static BigDecimal fraction(BigDecimal number) {
    return number.subtract(BigDecimal.valueOf(whole(number)));
  }

  public CalendarDuration plus(CalendarDuration other) {
    return new CalendarDuration(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        time.plus(other.time));
  }

  public CalendarDuration negated() {
    return new CalendarDuration(Math.negateExact(months), Math.negateExact(days), time.negated());
  }

  public CalendarDuration times(BigDecimal factor) {
    return scaled(factor::multiply);
  }

  public CalendarDuration dividedBy(BigDecimal divisor) {
    return scaled(part -> part.divide(divisor, 2 * EXACT_DIGITS, RoundingMode.HALF_EVEN));
  }

  private CalendarDuration scaled(UnaryOperator<BigDecimal> scale) {
    return of(
        scale.apply(BigDecimal.valueOf(months)),
        scale.apply(BigDecimal.valueOf(days)),
        scale.apply(seconds()));
  }

  /** A date takes only the whole days of the time, and a time of day only the time. */
  public Temporal addTo(Temporal start) {
    if (!start.isSupported(ChronoUnit.MONTHS)) {
      return start.plus(time);
    }
    Temporal day = start.plus(months, ChronoUnit.MONTHS).plus(days, ChronoUnit.DAYS);
    return day instanceof LocalDate date
        ? date.plusDays(whole(seconds()) / SECONDS_PER_DAY.longValue())
        : day.plus(time);
  }

  private BigDecimal seconds() {
    return BigDecimal.valueOf(time.getSeconds())
        .add(BigDecimal.valueOf(time.getNano(), NANO_DIGITS));
  }

  private BigDecimal averageSeconds() {
    BigDecimal allDays =
        DAYS_PER_MONTH.multiply(BigDecimal.valueOf(months)).add(BigDecimal.valueOf(days));
    return allDays.multiply(SECONDS_PER_DAY).add(seconds());
  }

  @Override
  public int compareTo(CalendarDuration other) {
    return ORDER.compare(this, other);
  }

  /** As ISO 8601 has it, with a sign on each negative part. */
  @Override
  public String toString() {
    long minutes = whole(seconds()) / 60;
    BigDecimal rest = seconds().subtract(BigDecimal.valueOf(60 * minutes)).stripTrailingZeros();
    String date = part(months / 12, "Y") + part(months % 12, "M") + part(days, "D");
    String clock = part(minutes / 60, "H") + part(minutes % 60, "M");
    if (rest.signum() != 0 || (date.isEmpty() && clock.isEmpty())) {
      clock += rest.toPlainString() + "S";
    }
    return "P" + date + (clock.isEmpty() ? "" : "T" + clock);
  }

  private static String part(long count, String unit) {
    return count == 0 ? "" : count + unit;
  }
}
