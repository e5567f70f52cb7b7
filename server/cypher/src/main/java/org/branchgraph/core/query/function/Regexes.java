package org.branchgraph.core.query.function;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.MatchResult;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.value.Meter;

/**
 * Matches regular expressions for one query, with RE2/J, whose time is linear in the text. Java's
 * own engine can backtrack for years without reading a character, so nothing could stop it.
 */
public final class Regexes {
  private static final int CHARS_MAX = 1000;

  /** A match recurses up to once for each instruction. */
  private static final int INSTRUCTIONS_MAX = 2500;

  private static final int ESTIMATE_MAX = 200_000;
  private static final int INSTRUCTIONS_PER_TICK = 16;

  /** A repeat count, and what shows that it may apply to more than one character. */
  private static final java.util.regex.Pattern COUNT =
      java.util.regex.Pattern.compile("(?:(?<=([)}E?*+]))|)\\{(?:\\d*,)?(\\d+),?}");

  /** RE2/J 1.8 loops forever when it folds the case of U+1C80 to U+1C88, also within a range. */
  private static final java.util.regex.Pattern MAY_NOT_FOLD =
      java.util.regex.Pattern.compile("\\\\x\\{|[\\x{1c80}-\\x{1c88}]|-\\\\?[^\\x00-\\x{1c7f}]");

  private static final java.util.regex.Pattern IGNORES_CASE =
      java.util.regex.Pattern.compile("\\(\\?[a-zA-Z]*i");

  private static final int KEPT_MAX = 8;

  private final Map<String, Pattern> compiled = new HashMap<>();

  boolean matches(String text, String expression, Meter meter) {
    Pattern pattern = compiled.get(expression);
    if (pattern == null) {
      pattern = compile(expression);
      meter.tick(10L * pattern.programSize());
      if (compiled.size() == KEPT_MAX) {
        compiled.clear();
      }
      compiled.put(expression, pattern);
    }
    return pattern
        .matcher(new MeteredText(text, 1 + pattern.programSize() / INSTRUCTIONS_PER_TICK, meter))
        .matches();
  }

  private static Pattern compile(String expression) {
    if (expression.length() > CHARS_MAX || estimateSize(expression) > ESTIMATE_MAX) {
      throw tooLarge();
    } else if (IGNORES_CASE.matcher(expression).find() && MAY_NOT_FOLD.matcher(expression).find()) {
      throw new QueryError(
          "a regular expression with (?i) cannot have \\x{...}, U+1C80 to U+1C88, or a range that ends past them; use toLower()");
    }
    try {
      Pattern pattern = Pattern.compile(expression);
      if (pattern.programSize() > INSTRUCTIONS_MAX) {
        throw tooLarge();
      }
      return pattern;
    } catch (PatternSyntaxException malformed) {
      throw new QueryError("the regular expression is malformed: " + malformed.getDescription());
    }
  }

  /** Compiling writes out each repetition. This assumes that all repeated groups nest. */
  private static double estimateSize(String expression) {
    double ofGroups = 1;
    double ofCharacters = 1;
    for (MatchResult count : COUNT.matcher(expression).results().toList()) {
      double times = Math.max(1, Double.parseDouble(count.group(2)));
      ofGroups *= count.group(1) == null ? 1 : times;
      ofCharacters = Math.max(ofCharacters, count.group(1) == null ? times : 1);
    }
    return expression.length() * ofGroups * ofCharacters;
  }

  private static QueryError tooLarge() {
    return new QueryError("the regular expression is too long, or its repeat counts are too high");
  }

  /** Makes a long match give way, and end with its query. */
  private record MeteredText(String text, int ticksPerChar, Meter meter) implements CharSequence {
    @Override
    public char charAt(int index) {
      meter.tick(ticksPerChar);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
