package org.branchgraph.core.query.function;

import com.google.common.base.Ascii;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalField;
import java.util.Map;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Kind;

/** Reads a component of a date, a time or a duration, as in {@code d.year}. */
final class TemporalComponents {
  private static final Map<String, TemporalField> FIELDS =
      Map.ofEntries(
          Map.entry("year", ChronoField.YEAR),
          Map.entry("quarter", IsoFields.QUARTER_OF_YEAR),
          Map.entry("month", ChronoField.MONTH_OF_YEAR),
          Map.entry("week", IsoFields.WEEK_OF_WEEK_BASED_YEAR),
          Map.entry("weekyear", IsoFields.WEEK_BASED_YEAR),
          Map.entry("day", ChronoField.DAY_OF_MONTH),
          Map.entry("ordinalday", ChronoField.DAY_OF_YEAR),
          Map.entry("dayofquarter", IsoFields.DAY_OF_QUARTER),
          Map.entry("dayofweek", ChronoField.DAY_OF_WEEK),
          Map.entry("weekday", ChronoField.DAY_OF_WEEK),
          Map.entry("hour", ChronoField.HOUR_OF_DAY),
          Map.entry("minute", ChronoField.MINUTE_OF_HOUR),
          Map.entry("second", ChronoField.SECOND_OF_MINUTE),
          Map.entry("millisecond", ChronoField.MILLI_OF_SECOND),
          Map.entry("microsecond", ChronoField.MICRO_OF_SECOND),
          Map.entry("nanosecond", ChronoField.NANO_OF_SECOND),
          Map.entry("offsetseconds", ChronoField.OFFSET_SECONDS),
          Map.entry("epochseconds", ChronoField.INSTANT_SECONDS));

  private TemporalComponents() {}

  static TemporalField field(String name, Temporal value) {
    if (FIELDS.get(Ascii.toLowerCase(name)) instanceof TemporalField field
        && value.isSupported(field)) {
      return field;
    }
    throw lacking(value, name);
  }

  static Object of(Temporal value, String name) {
    String lower = Ascii.toLowerCase(name);
    if (lower.equals("epochmillis") && value instanceof ZonedDateTime instant) {
      return instant.toInstant().toEpochMilli();
    } else if (!value.isSupported(ChronoField.OFFSET_SECONDS)) {
      return value.getLong(field(name, value));
    }
    return switch (lower) {
      case "timezone" -> ZoneId.from(value).getId();
      case "offset" -> ZoneOffset.from(value).getId();
      case "offsetminutes" -> value.getLong(ChronoField.OFFSET_SECONDS) / 60;
      default -> value.getLong(field(name, value));
    };
  }

  static long of(CalendarDuration duration, String name) {
    long months = duration.months();
    long seconds = duration.time().getSeconds();
    long nanos = duration.time().getNano();
    return switch (Ascii.toLowerCase(name)) {
      case "years" -> months / 12;
      case "quarters" -> months / 3;
      case "months" -> months;
      case "weeks" -> duration.days() / 7;
      case "days" -> duration.days();
      case "hours" -> seconds / 3600;
      case "minutes" -> seconds / 60;
      case "seconds" -> seconds;
      case "milliseconds" -> total(seconds, nanos, 1000);
      case "microseconds" -> total(seconds, nanos, 1_000_000);
      case "nanoseconds" -> total(seconds, nanos, 1_000_000_000);
      case "quartersofyear" -> months / 3 % 4;
      case "monthsofyear" -> months % 12;
      case "monthsofquarter" -> months % 3;
      case "daysofweek" -> duration.days() % 7;
      case "minutesofhour" -> seconds / 60 % 60;
      case "secondsofminute" -> seconds % 60;
      case "millisecondsofsecond" -> nanos / 1_000_000;
      case "microsecondsofsecond" -> nanos / 1000;
      case "nanosecondsofsecond" -> nanos;
      default -> throw lacking(duration, name);
    };
  }

  private static long total(long seconds, long nanos, long perSecond) {
    return Math.addExact(Math.multiplyExact(seconds, perSecond), nanos * perSecond / 1_000_000_000);
  }

  private static QueryError lacking(Object value, String name) {
    return new QueryError(Kind.of(value).noun() + " has no component " + QueryError.quote(name));
  }
}
