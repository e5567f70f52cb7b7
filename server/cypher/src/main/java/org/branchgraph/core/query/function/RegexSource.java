package org.branchgraph.core.query.function;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A regular expression in RE2's syntax, cut into tokens to keep RE2/J 1.8 from its faults. */
final class RegexSource {
  private static final String ESCAPE = "\\\\(?:[xpP]\\{[^}]*+}|x..|[pP].|.)";
  private static final String NAMED_CLASS =
      "\\[:\\^?[a-z]++:]|\\\\[pP](?:\\{[^}]*+}|.)|\\\\[dDsSwW]";
  private static final Pattern MEMBER =
      Pattern.compile("(?s)" + NAMED_CLASS + "|(" + ESCAPE + "|.)(?:-(" + ESCAPE + "|[^]]))?+");
  private static final Pattern COUNT = Pattern.compile("\\{(?:\\d++,)?(\\d++),?}");
  private static final Pattern NO_OPERAND =
      Pattern.compile("\\(\\?[a-zA-Z-]*+\\)|\\\\Q\\\\E|[*+?]");
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "(?s)\\\\Q.*?(?:\\\\E|\\z)",
              ESCAPE,
              "\\[\\^?+(?>%1$s)(?>(?!])(?:%1$s))*+]".formatted(MEMBER),
              COUNT.pattern(),
              NO_OPERAND.pattern(),
              "."));
  private static final Pattern IGNORES_CASE = Pattern.compile("\\(\\?[a-zA-Z]*i");
  private static final Pattern HIDES_LETTERS = Pattern.compile("\\\\[x0-7Q]|\\[\\^");
  private static final Pattern HEX_LETTER = Pattern.compile("\\\\x\\{0*(\\p{XDigit}{1,6})}");

  /** The library loops forever when it folds the case of one of these, also within a range. */
  private static final int UNFOLDABLE_FIRST = 0x1c80;

  private static final int UNFOLDABLE_LAST = 0x1c88;

  private final String text;
  private final List<String> tokens;

  RegexSource(String text) {
    this.text = text;
    tokens = TOKEN.matcher(text).results().map(MatchResult::group).toList();
  }

  /** About how many tokens it has once its counts are written out, as compiling does. */
  double writtenOutSize() {
    Deque<Double> enclosing = new ArrayDeque<>();
    double size = 0;
    double last = 0;
    for (String token : tokens) {
      Matcher count = COUNT.matcher(token);
      if (count.matches()) {
        double copies = last * Math.max(0, Double.parseDouble(count.group(1)) - 1);
        size += copies;
        last += copies;
      } else if (token.equals("(")) {
        enclosing.push(size);
        size = 1;
      } else if (token.equals(")") && !enclosing.isEmpty()) {
        last = size;
        size += enclosing.pop();
      } else {
        last = NO_OPERAND.matcher(token).matches() ? last + 1 : 1;
        size += token.startsWith("\\Q") ? token.length() : 1;
      }
    }
    return size;
  }

  boolean foldsWhatCannotBeFolded() {
    return IGNORES_CASE.matcher(text).find()
        && tokens.stream().anyMatch(RegexSource::hasUnfoldable);
  }

  private static boolean hasUnfoldable(String token) {
    if (token.startsWith("\\Q")) {
      return token.codePoints().anyMatch(letter -> spansUnfoldable(letter, letter));
    }
    return MEMBER
        .matcher(token.replaceFirst("^\\[\\^?", ""))
        .results()
        .filter(member -> member.group(1) != null)
        .anyMatch(
            member ->
                spansUnfoldable(
                    letter(member.group(1)),
                    letter(member.group(member.group(2) == null ? 1 : 2))));
  }

  private static boolean spansUnfoldable(int first, int last) {
    return first <= UNFOLDABLE_LAST && last >= UNFOLDABLE_FIRST;
  }

  /** Exact from U+0100 on. The other escapes give some letter below that. */
  private static int letter(String spelt) {
    Matcher hex = HEX_LETTER.matcher(spelt);
    return hex.matches()
        ? HexFormat.fromHexDigits(hex.group(1))
        : spelt.codePointBefore(spelt.length());
  }

  /**
   * Whether it may have alternatives, and a letter that ignores case. The library also makes such a
   * letter of its two cases, in a class or as alternatives.
   */
  boolean mayMixCases() {
    Set<Integer> letters = text.codePoints().boxed().collect(Collectors.toSet());
    long folded =
        letters.stream()
            .map(letter -> Character.toLowerCase(Character.toUpperCase(letter)))
            .distinct()
            .count();
    return tokens.contains("|")
        && (folded < letters.size()
            || HIDES_LETTERS.matcher(text).find()
            || IGNORES_CASE.matcher(text).find());
  }

  /**
   * The library factors out the common start of alternatives without asking whether each ignores
   * case. An empty group in front of them leaves it none.
   */
  String withAlternativesApart() {
    return tokens.stream()
        .map(token -> token.equals("|") ? "|(?:)" : token)
        .collect(Collectors.joining());
  }
}
