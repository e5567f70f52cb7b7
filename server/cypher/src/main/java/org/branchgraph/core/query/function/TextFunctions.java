package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.function.Signature.ANY;
import static org.branchgraph.core.query.function.Signature.INTEGER;
import static org.branchgraph.core.query.function.Signature.STRING;
import static org.branchgraph.core.query.value.Null.NULL;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Type;

/** Functions of strings. Positions and lengths count code points. */
final class TextFunctions {

  /** A search that compares no more characters than this, at worst, need not give way. */
  private static final int SHORT_SEARCH = 1 << 20;

  private TextFunctions() {}

  static void defineIn(Functions table) {
    casing(table, "toUpper", LetterCase::upper);
    casing(table, "upper", LetterCase::upper);
    casing(table, "toLower", LetterCase::lower);
    casing(table, "lower", LetterCase::lower);
    mapping(table, "trim", String::strip);
    mapping(table, "ltrim", String::stripLeading);
    mapping(table, "rtrim", String::stripTrailing);
    table.define(
        "left", Type.STRING, List.of(STRING, INTEGER), it -> substring(it, 0, it.integer(1)));
    table.define(
        "right",
        Type.STRING,
        List.of(STRING, INTEGER),
        it -> substring(it, Math.max(0, length(it.text(0)) - it.integer(1)), it.integer(1)));
    table
        .define(
            "substring",
            Type.STRING,
            List.of(STRING, INTEGER, INTEGER),
            it -> substring(it, it.integer(1), it.has(2) ? it.integer(2) : Long.MAX_VALUE))
        .taking(2, 3);
    table.define("split", Type.STRING.list(), List.of(STRING, STRING), TextFunctions::split);
    table.define("replace", Type.STRING, List.of(STRING, STRING, STRING), TextFunctions::replace);
    test(table, "STARTS WITH", it -> it.text(0).startsWith(it.text(1)));
    test(table, "ENDS WITH", it -> it.text(0).endsWith(it.text(1)));
    test(table, "CONTAINS", it -> indexOf(it.text(0), it.text(1), 0, it.meter()) >= 0);
    test(table, "=~", it -> it.environment().regexes().matches(it.text(0), it.text(1), it.meter()));
  }

  static long length(String text) {
    return text.codePointCount(0, text.length());
  }

  private static void mapping(Functions table, String name, UnaryOperator<String> function) {
    table.define(
        name,
        Type.STRING,
        STRING,
        it -> {
          it.meter().allocateChars(it.text(0).length());
          return function.apply(it.text(0));
        });
  }

  private static void casing(
      Functions table, String name, BiFunction<String, Meter, String> function) {
    table.define(name, Type.STRING, STRING, it -> function.apply(it.text(0), it.meter()));
  }

  /** These operators give null for what is no string. */
  private static void test(Functions table, String name, Predicate<Arguments> test) {
    table.define(
        name,
        Type.BOOLEAN,
        List.of(ANY, ANY),
        it -> it.get(0) instanceof String && it.get(1) instanceof String ? test.test(it) : NULL);
  }

  private static String substring(Arguments it, long start, long length) {
    if (start < 0 || length < 0) {
      throw new QueryError("a position or length in a string cannot be negative");
    }
    String text = it.text(0);
    long first = Math.min(start, length(text));
    int from = text.offsetByCodePoints(0, (int) first);
    int to = text.offsetByCodePoints(from, (int) Math.min(length, length(text) - first));
    it.meter().allocateChars(to - from);
    return text.substring(from, to);
  }

  private static List<String> split(Arguments it) {
    String text = it.text(0);
    String separator = it.text(1);
    it.meter().allocateChars(text.length());
    List<String> parts = new ArrayList<>();
    for (int from = 0; from < text.length() + Math.min(1, separator.length()); ) {
      int found =
          separator.isEmpty()
              ? text.offsetByCodePoints(from, 1)
              : indexOf(text, separator, from, it.meter());
      int to = found < 0 ? text.length() : found;
      it.meter().allocateItems(2);
      parts.add(text.substring(from, to));
      from = to + separator.length();
    }
    return parts;
  }

  private static String replace(Arguments it) {
    List<String> parts = split(it);
    if (it.text(1).isEmpty()) {
      parts.addFirst("");
      parts.addLast("");
    }
    it.meter().allocateChars(it.text(0).length() + (long) parts.size() * it.text(2).length());
    return String.join(it.text(2), parts);
  }

  private static int indexOf(String text, String part, int from, Meter meter) {
    if ((long) (text.length() - from) * part.length() <= SHORT_SEARCH) {
      return text.indexOf(part, from);
    }
    for (int at = from; at <= text.length() - part.length(); at++) {
      meter.pass(part.length());
      if (text.startsWith(part, at)) {
        return at;
      }
    }
    return -1;
  }
}
