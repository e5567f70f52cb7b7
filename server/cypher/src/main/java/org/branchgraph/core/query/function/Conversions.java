package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/** {@code toString} and its kin. A string that means no such value gives null. */
final class Conversions {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d++)?+");
  private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  /** Longer numerals take quadratic time to read exactly. */
  private static final int NUMERAL_CHARS_MAX = 1100;

  private static final double BEYOND_LONG = 1e19;

  private Conversions() {}

  static void defineIn(Functions table) {
    Set<Kind> scalars = EnumSet.of(Kind.BOOLEAN, Kind.INTEGER, Kind.FLOAT, Kind.STRING);
    Set<Kind> printable = Signature.either(Sets.union(scalars, Signature.TEMPORAL), Kind.DURATION);
    define(table, "toString", Type.STRING, printable, Conversions::text);
    define(table, "toInteger", Type.INTEGER, scalars, Conversions::integer);
    define(
        table,
        "toFloat",
        Type.FLOAT,
        EnumSet.of(Kind.INTEGER, Kind.FLOAT, Kind.STRING),
        Conversions::real);
    define(
        table,
        "toBoolean",
        Type.BOOLEAN,
        EnumSet.of(Kind.BOOLEAN, Kind.INTEGER, Kind.STRING),
        Conversions::flag);
  }

  /**
   * Also the forms that give null for what they cannot convert, and that convert a list's items.
   */
  private static void define(
      Functions table, String name, Type result, Set<Kind> from, UnaryOperator<Object> convert) {
    table.define(name, result, from, it -> convert.apply(it.get(0)));
    table.define(name + "OrNull", result, Signature.ANY, it -> orNull(convert, it.get(0)));
    table.define(
        name + "List",
        result.list(),
        Signature.LIST,
        it -> {
          it.meter().allocateItems(2L * it.list(0).size());
          List<Object> items = new ArrayList<>();
          for (Object item : it.list(0)) {
            it.meter().tick(2);
            it.meter().pass(item instanceof String text ? text.length() : 0);
            items.add(orNull(convert, item));
          }
          return items;
        });
  }

  private static Object orNull(UnaryOperator<Object> convert, Object value) {
    try {
      return convert.apply(value);
    } catch (ArithmeticException tooLarge) {
      return NULL;
    }
  }

  static Object text(Object value) {
    return value instanceof String
            || value instanceof Number
            || value instanceof Boolean
            || value instanceof Temporal
            || value instanceof CalendarDuration
        ? value.toString()
        : NULL;
  }

  private static Object integer(Object value) {
    return switch (value) {
      case Long whole -> whole;
      case Boolean flag -> flag ? 1L : 0L;
      case Double real when real.isNaN() -> NULL;
      case Double real when real.isInfinite() -> throw new ArithmeticException();
      case Double real -> new BigDecimal(real).toBigInteger().longValueExact();
      case String text when isDecimal(text) -> truncated(text.strip());
      default -> NULL;
    };
  }

  private static long truncated(String numeral) {
    double size = Math.abs(Double.parseDouble(numeral));
    if (size < 1) {
      return 0;
    } else if (size > BEYOND_LONG) {
      throw new ArithmeticException();
    } else if (numeral.length() > NUMERAL_CHARS_MAX) {
      throw new QueryError(
          "a numeral for an integer may have " + NUMERAL_CHARS_MAX + " characters at most");
    }
    return new BigDecimal(numeral).toBigInteger().longValueExact();
  }

  private static Object real(Object value) {
    return switch (value) {
      case Number number -> number.doubleValue();
      case String text when isDecimal(text) || NOT_FINITE.contains(text) ->
          Double.parseDouble(text.strip());
      default -> NULL;
    };
  }

  private static boolean isDecimal(String text) {
    return DECIMAL.matcher(text.strip()).matches();
  }

  private static Object flag(Object value) {
    return switch (value) {
      case Boolean flag -> flag;
      case Long whole -> whole != 0;
      case String text when Ascii.equalsIgnoreCase(text.strip(), "true") -> true;
      case String text when Ascii.equalsIgnoreCase(text.strip(), "false") -> false;
      default -> NULL;
    };
  }
}
