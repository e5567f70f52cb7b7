package org.branchgraph.core.query.function;

import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Kind;

/** Splits the texts of ISO 8601 into the components that a map would give. */
final class IsoText {
  private static final int CHARS_MAX = 200;

  private static final String DATE =
      "(?<year>\\d{4}|[+-]\\d{4,9})(?:-?(?:(?<month>\\d\\d)(?:-?(?<day>\\d\\d))?"
          + "|W(?<week>\\d\\d)(?:-?(?<dayofweek>\\d))?|(?<ordinalday>\\d{3})))?";
  private static final String TIME =
      "(?<hour>\\d\\d)(?::?(?<minute>\\d\\d)(?::?(?<second>\\d\\d)"
          + "(?:[.,](?<nanosecond>\\d{1,9}))?)?)?";
  private static final String OFFSET = "(?<timezone>Z|[+-][\\d:]{2,8})?";
  private static final String REGION = "(?:\\[(?<region>[^]]+)])?";

  private static final Map<Kind, Pattern> FORMS =
      Map.of(
          Kind.DATE, Pattern.compile(DATE),
          Kind.LOCAL_TIME, Pattern.compile("T?" + TIME),
          Kind.TIME, Pattern.compile("T?" + TIME + OFFSET),
          Kind.LOCAL_DATETIME, Pattern.compile(DATE + "(?:[T ]" + TIME + ")?"),
          Kind.DATETIME, Pattern.compile(DATE + "(?:[T ]" + TIME + OFFSET + REGION + ")?"));

  /** {@code P1Y2.5D}, and {@code P0001-00-02T12:00:00}. */
  private static final List<Pattern> DURATIONS =
      List.of(
          Pattern.compile(
              ("P(?=.)(?:(?<years>#)Y)?(?:(?<months>#)M)?(?:(?<weeks>#)W)?(?:(?<days>#)D)?"
                      + "(?:T(?=.)(?:(?<hours>#)H)?(?:(?<minutes>#)M)?(?:(?<seconds>#)S)?)?")
                  .replace("#", "[+-]?\\d++(?:\\.\\d++)?")),
          Pattern.compile(
              "P(?<years>\\d{4})-?(?<months>\\d\\d)-?(?<days>\\d\\d)"
                  + "T(?<hours>\\d\\d):?(?<minutes>\\d\\d):?(?<seconds>\\d\\d(?:\\.\\d+)?)"));

  private IsoText() {}

  static Temporal temporal(Kind kind, String text, Supplier<Instant> now) {
    Map<String, String> parts = parts(text, List.of(Objects.requireNonNull(FORMS.get(kind))), kind);
    String region = parts.remove("region");
    parts.computeIfPresent("nanosecond", (_, digits) -> Strings.padEnd(digits, 9, '0'));
    Map<String, Object> components = new LinkedHashMap<>();
    parts.forEach(
        (name, part) -> components.put(name, name.equals("timezone") ? part : Long.valueOf(part)));
    if (region == null) {
      return new TemporalBuilder(components, now).build(kind);
    }
    components.putIfAbsent("timezone", region);
    ZonedDateTime read = (ZonedDateTime) new TemporalBuilder(components, now).build(kind);
    return ZonedDateTime.ofStrict(read.toLocalDateTime(), read.getOffset(), ZoneId.of(region));
  }

  static CalendarDuration duration(String text) {
    boolean isNegative = text.startsWith("-");
    Map<String, BigDecimal> counts = new LinkedHashMap<>();
    parts(isNegative ? text.substring(1) : text, DURATIONS, Kind.DURATION)
        .forEach((unit, count) -> counts.put(unit, new BigDecimal(count)));
    return isNegative ? Durations.of(counts).negated() : Durations.of(counts);
  }

  private static Map<String, String> parts(String text, List<Pattern> forms, Kind kind) {
    for (Pattern form : forms) {
      Matcher match = form.matcher(text);
      if (text.length() <= CHARS_MAX && match.matches()) {
        Map<String, String> parts = new LinkedHashMap<>();
        form.namedGroups()
            .forEach((name, group) -> parts.compute(name, (_, _) -> match.group(group)));
        return parts;
      }
    }
    throw new QueryError(
        QueryError.quote(text) + " is not " + kind.noun() + " in the form of ISO 8601");
  }
}
