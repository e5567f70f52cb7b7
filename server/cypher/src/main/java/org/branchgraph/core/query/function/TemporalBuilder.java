package org.branchgraph.core.query.function;

import com.google.common.base.Ascii;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Makes a date or a time of a map of components, such as {@code {year: 2030, week: 12}}. The
 * components {@code date}, {@code time} and {@code datetime} give a value that the others change.
 */
final class TemporalBuilder {
  /** The ways to name a day within its year. The first is the usual one. */
  private static final List<List<String>> CALENDARS =
      List.of(
          List.of("month", "day"),
          List.of("week", "dayofweek"),
          List.of("quarter", "dayofquarter"),
          List.of("ordinalday"));

  private static final List<String> CLOCK = List.of("hour", "minute", "second");
  private static final List<String> FRACTIONS = List.of("millisecond", "microsecond", "nanosecond");

  /** By their names in lower case. Each is removed when it is used. */
  private final Map<String, Object> given = new LinkedHashMap<>();

  private final Supplier<Instant> now;

  TemporalBuilder(Map<?, ?> components, Supplier<Instant> now) {
    components.forEach((name, value) -> given.put(Ascii.toLowerCase((String) name), value));
    this.now = now;
  }

  boolean has(String name) {
    return given.containsKey(name);
  }

  /** Unless the component has been given. */
  void assume(String name, Object value) {
    given.putIfAbsent(name, value);
  }

  Temporal build(Kind kind) {
    ZoneId zone = has("timezone") ? ZoneId.of((String) take("timezone", Signature.STRING)) : null;
    ZoneId zoneOrUtc = Objects.requireNonNullElse(zone, ZoneOffset.UTC);
    if (zone != null && given.isEmpty()) {
      assume("datetime", now.get().atZone(zone));
    } else if (zone != null && kind != Kind.DATETIME && kind != Kind.TIME) {
      throw new QueryError(kind.noun() + " has no time zone");
    } else if (has("epochseconds")) {
      assume("datetime", Instant.ofEpochSecond(integer("epochseconds")).atZone(zoneOrUtc));
    } else if (has("epochmillis")) {
      assume("datetime", Instant.ofEpochMilli(integer("epochmillis")).atZone(zoneOrUtc));
    }
    Temporal both = base("datetime", null);
    Temporal clock = kind == Kind.DATE ? null : base("time", both);
    Temporal built =
        switch (kind) {
          case DATE -> date(both);
          case LOCAL_TIME -> time(clock, true);
          case TIME -> withOffset(time(clock, true), clock, zone);
          case LOCAL_DATETIME -> date(both).atTime(time(clock, false));
          default -> withZone(date(both).atTime(time(clock, false)), clock, zone);
        };
    if (!given.isEmpty()) {
      String name = QueryError.quote(given.keySet().iterator().next());
      throw new QueryError(name + " does not go with the other components of " + kind.noun());
    }
    return built;
  }

  private LocalDate date(@Nullable Temporal both) {
    Temporal base = base("date", both);
    List<String> calendar =
        CALENDARS.stream()
            .filter(names -> names.stream().anyMatch(this::has))
            .findFirst()
            .orElse(CALENDARS.getFirst());
    // This day begins its week, its year, and its year of weeks.
    Temporal date = base == null ? LocalDate.of(2001, 1, 1) : dateOf(base);
    if (base != null && calendar.contains("day") && !has("day")) {
      // The year alone must not shorten the 29th of February, since the month may change too.
      Temporal first = dateOf(base).withDayOfMonth(1);
      LocalDate month = (LocalDate) withAll(first, List.of("year", "month"), true);
      return month.withDayOfMonth(Math.min(dateOf(base).getDayOfMonth(), month.lengthOfMonth()));
    } else if (base == null || has("year")) {
      date = with(date, calendar.contains("week") ? "weekyear" : "year", integer("year"));
    }
    return (LocalDate) withAll(date, calendar, base != null);
  }

  private LocalTime time(@Nullable Temporal base, boolean isRequired) {
    if (isRequired && base == null && !has("hour")) {
      throw missing("hour");
    }
    Temporal time = withAll(base == null ? LocalTime.MIDNIGHT : timeOf(base), CLOCK, base != null);
    return FRACTIONS.stream().anyMatch(this::has)
        ? ((LocalTime) time).withNano(nanos())
        : (LocalTime) time;
  }

  /** Each part of a second must be less than the next larger one that is given. */
  private int nanos() {
    int nanos = 0;
    int bound = 1_000_000_000;
    int unit = bound;
    for (String name : FRACTIONS) {
      unit /= 1000;
      if (has(name)) {
        long count = integer(name);
        if (count < 0 || count >= bound / unit) {
          throw new QueryError("'" + name + "' must be from 0 to " + (bound / unit - 1));
        }
        nanos += unit * (int) count;
        bound = unit;
      }
    }
    return nanos;
  }

  private Temporal withAll(Temporal start, List<String> largestFirst, boolean mayHaveGaps) {
    Temporal changed = start;
    String gap = null;
    for (String name : largestFirst) {
      if (!has(name)) {
        gap = name;
      } else if (gap != null && !mayHaveGaps) {
        throw missing(gap);
      } else {
        changed = with(changed, name, integer(name));
      }
    }
    return changed;
  }

  private static Temporal with(Temporal start, String name, long value) {
    TemporalField field = TemporalComponents.field(name, start);
    return start.with(field, start.range(field).checkValidValue(value, field));
  }

  /** A time that has an offset already keeps its instant. */
  private OffsetTime withOffset(LocalTime time, @Nullable Temporal base, @Nullable ZoneId zone) {
    ZoneOffset old = base == null ? null : base.query(TemporalQueries.offset());
    ZoneOffset wanted =
        switch (zone) {
          case null -> Objects.requireNonNullElse(old, ZoneOffset.UTC);
          case ZoneOffset offset -> offset;
          default -> zone.getRules().getOffset(now.get());
        };
    return time.atOffset(old == null ? wanted : old).withOffsetSameInstant(wanted);
  }

  /** The same for a zone. */
  private static ZonedDateTime withZone(
      LocalDateTime local, @Nullable Temporal base, @Nullable ZoneId zone) {
    if (base == null || !(base.query(TemporalQueries.zone()) instanceof ZoneId old)) {
      return local.atZone(Objects.requireNonNullElse(zone, ZoneOffset.UTC));
    }
    return ZonedDateTime.ofLocal(local, old, ZoneOffset.from(base))
        .withZoneSameInstant(Objects.requireNonNullElse(zone, old));
  }

  static LocalDate dateOf(Temporal value) {
    if (value.query(TemporalQueries.localDate()) instanceof LocalDate date) {
      return date;
    }
    throw new QueryError(Kind.of(value).noun() + " has no date");
  }

  static LocalTime timeOf(Temporal value) {
    if (value.query(TemporalQueries.localTime()) instanceof LocalTime time) {
      return time;
    }
    throw new QueryError("a date has no time of day; give it as {date: ...}");
  }

  private @Nullable Temporal base(String name, @Nullable Temporal otherwise) {
    return has(name) ? (Temporal) take(name, Signature.TEMPORAL) : otherwise;
  }

  private long integer(String name) {
    return (Long) take(name, Signature.INTEGER);
  }

  private Object take(String name, Set<Kind> wanted) {
    Object value = given.remove(name);
    if (value == null) {
      throw missing(name);
    } else if (!wanted.contains(Kind.of(value))) {
      throw Kind.of(value).refusedBy("'" + name + "'", wanted);
    }
    return value;
  }

  private static QueryError missing(String name) {
    return new QueryError("the component '" + name + "' is missing");
  }
}
