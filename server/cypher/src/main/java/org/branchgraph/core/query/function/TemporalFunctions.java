package org.branchgraph.core.query.function;

import com.google.common.base.Ascii;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/**
 * Dates, times and durations. They exist only within a query: props and results hold their texts.
 */
public final class TemporalFunctions {
  /** The parameter that holds the datetime at which the query began. */
  public static final String NOW = VariableNames.hidden("now");

  private static final Map<String, Kind> KINDS =
      Map.of(
          "date", Kind.DATE,
          "localtime", Kind.LOCAL_TIME,
          "time", Kind.TIME,
          "localdatetime", Kind.LOCAL_DATETIME,
          "datetime", Kind.DATETIME);

  private static final Map<String, ChronoUnit> UNITS_OF_TIME =
      Map.of(
          "day", ChronoUnit.DAYS,
          "hour", ChronoUnit.HOURS,
          "minute", ChronoUnit.MINUTES,
          "second", ChronoUnit.SECONDS,
          "millisecond", ChronoUnit.MILLIS,
          "microsecond", ChronoUnit.MICROS);

  private static final Set<Kind> MAP = EnumSet.of(Kind.MAP);

  /** Reading or making one value takes a few microseconds. */
  private static final int TICKS = 16;

  private TemporalFunctions() {}

  static void defineIn(Functions table) {
    KINDS.forEach((name, kind) -> defineKind(table, name, kind));
    define(
        table,
        "datetime.fromEpoch",
        Kind.DATETIME,
        List.of(Signature.INTEGER, Signature.INTEGER),
        it -> Instant.ofEpochSecond(it.integer(0), it.integer(1)).atZone(ZoneOffset.UTC));
    define(
        table,
        "datetime.fromEpochMillis",
        Kind.DATETIME,
        List.of(Signature.INTEGER),
        it -> Instant.ofEpochMilli(it.integer(0)).atZone(ZoneOffset.UTC));
    define(
        table,
        "duration",
        Kind.DURATION,
        List.of(EnumSet.of(Kind.STRING, Kind.MAP, Kind.DURATION)),
        it -> Durations.from(it.get(0)));
    defineDistance(table, "between", ChronoUnit.MONTHS, ChronoUnit.DAYS, ChronoUnit.SECONDS);
    defineDistance(table, "inMonths", ChronoUnit.MONTHS);
    defineDistance(table, "inDays", ChronoUnit.DAYS);
    defineDistance(table, "inSeconds", ChronoUnit.SECONDS);
  }

  private static void defineKind(Functions table, String name, Kind kind) {
    Set<Kind> sources = Signature.either(Signature.TEMPORAL, Kind.STRING, Kind.MAP);
    define(
            table,
            name,
            kind,
            List.of(sources),
            it -> make(kind, it.has(0) ? it.get(0) : inZone("Z"), it.environment().now()))
        .taking(0, 1);
    for (String clock : List.of(".statement", ".transaction", ".realtime")) {
      define(
              table,
              name + clock,
              kind,
              List.of(Signature.STRING),
              it ->
                  make(
                      kind,
                      inZone(it.has(0) ? it.text(0) : "Z"),
                      clock.equals(".transaction")
                          ? it.environment().transactionTime()
                          : it.environment().now()))
          .taking(0, 1);
    }
    define(
            table,
            name + ".truncate",
            kind,
            List.of(Signature.STRING, Signature.TEMPORAL, MAP),
            it -> truncate(kind, it))
        .taking(2, 3);
  }

  private static void defineDistance(Functions table, String name, ChronoUnit... units) {
    Set<ChronoUnit> counted = Set.of(units);
    define(
        table,
        "duration." + name,
        Kind.DURATION,
        List.of(Signature.TEMPORAL, Signature.TEMPORAL),
        it -> Durations.between((Temporal) it.get(0), (Temporal) it.get(1), counted));
  }

  private static Builtin define(
      Functions table,
      String name,
      Kind result,
      List<Set<Kind>> parameters,
      Function<Arguments, Object> body) {
    return table.define(
        name,
        Type.of(result),
        parameters,
        it -> {
          it.meter().tick(TICKS);
          it.meter().pass(it.meter().weigh(it.all()));
          return checked(() -> body.apply(it));
        });
  }

  /** Turns the complaints of {@code java.time} into the query's error. */
  static Object checked(Supplier<Object> calculation) {
    try {
      return calculation.get();
    } catch (DateTimeException | ArithmeticException error) {
      throw new QueryError(
          "no such date, time or duration: "
              + Ascii.truncate(String.valueOf(error.getMessage()), 200, "..."));
    }
  }

  /**
   * Whether it is {@code date()} or its kin, which mean the same with {@link #NOW} as their
   * argument.
   */
  public static boolean impliesNow(Expr.Call call) {
    return call.arguments().isEmpty() && KINDS.containsKey(call.name());
  }

  private static Map<String, String> inZone(String zone) {
    return Map.of("timezone", zone);
  }

  private static Temporal make(Kind kind, Object source, Supplier<Instant> now) {
    return source instanceof String text
        ? IsoText.temporal(kind, text, now)
        : new TemporalBuilder(
                source instanceof Map<?, ?> map ? map : Map.of("datetime", source), now)
            .build(kind);
  }

  /** A zone among the components replaces the value's own, and leaves its time of day as it is. */
  private static Temporal truncate(Kind kind, Arguments it) {
    String unit = Ascii.toLowerCase(it.text(0));
    Temporal whole =
        it.get(1) instanceof LocalDate date ? date.atStartOfDay() : (Temporal) it.get(1);
    TemporalBuilder builder =
        new TemporalBuilder(it.has(2) ? (Map<?, ?>) it.get(2) : Map.of(), it.environment().now());
    if (builder.has("timezone")) {
      whole =
          whole.isSupported(ChronoField.YEAR) ? LocalDateTime.from(whole) : LocalTime.from(whole);
    }
    Temporal cut =
        UNITS_OF_TIME.get(unit) instanceof ChronoUnit length
            ? whole.with(LocalTime.from(whole).truncatedTo(length))
            : whole.with(firstDayOf(unit, TemporalBuilder.dateOf(whole)).atStartOfDay());
    builder.assume("datetime", cut);
    if (kind != Kind.DATE && (unit.equals("millisecond") || unit.equals("microsecond"))) {
      builder.assume(unit, TemporalComponents.of(cut, unit));
    }
    return builder.build(kind);
  }

  private static LocalDate firstDayOf(String unit, LocalDate date) {
    return switch (unit) {
      case "millennium" -> firstDayOfYears(1000, date);
      case "century" -> firstDayOfYears(100, date);
      case "decade" -> firstDayOfYears(10, date);
      case "year" -> firstDayOfYears(1, date);
      case "weekyear" -> firstDayOf("week", date.with(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 1));
      case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1);
      case "month" -> date.withDayOfMonth(1);
      case "week" -> date.with(ChronoField.DAY_OF_WEEK, 1);
      default ->
          throw new QueryError("there is no unit " + QueryError.quote(unit) + " to truncate to");
    };
  }

  private static LocalDate firstDayOfYears(int years, LocalDate date) {
    return LocalDate.of(Math.floorDiv(date.getYear(), years) * years, 1, 1);
  }
}
