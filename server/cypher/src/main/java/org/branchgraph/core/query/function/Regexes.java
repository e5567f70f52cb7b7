package org.branchgraph.core.query.function;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.HashMap;
import java.util.Map;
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
    if (expression.length() > CHARS_MAX) {
      throw tooLarge();
    }
    RegexSource source = new RegexSource(expression);
    // Counts beyond a double give NaN, which this puts above every number.
    if (Double.compare(source.writtenOutSize(), ESTIMATE_MAX) > 0) {
      throw tooLarge();
    } else if (source.foldsWhatCannotBeFolded()) {
      throw new QueryError(
          "a regular expression with (?i) cannot have U+1C80 to U+1C88, or a range that includes them; use toLower()");
    }
    try {
      // The empty groups would make some malformed expressions sound.
      Pattern pattern = Pattern.compile(expression);
      if (source.mayMixCases()) {
        pattern = Pattern.compile(source.withAlternativesApart());
      }
      if (pattern.programSize() > INSTRUCTIONS_MAX) {
        throw tooLarge();
      }
      return pattern;
    } catch (PatternSyntaxException malformed) {
      throw new QueryError("the regular expression is malformed: " + malformed.getDescription());
    }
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
