package org.branchgraph.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A pattern for branch names: {@code *} is any text, {@code ?} any character, {@code [a-f]} one.
 */
public final class Glob {
  /** Matches every name and is none. A branch may be called "*", which then means it alone. */
  public static final String ALL = "[!@]*";

  /** One test for each character, or null for a star. */
  private final List<@Nullable IntPredicate> tokens = new ArrayList<>();

  private final String start;

  public Glob(String pattern) {
    start = pattern.split("[*?\\[]", 2)[0];
    int[] text = pattern.codePoints().toArray();
    for (int i = 0; i < text.length; i++) {
      int character = text[i];
      int close = character == '[' ? closingBracket(text, i) : -1;
      if (close > 0) {
        tokens.add(anyOf(Arrays.copyOfRange(text, i + 1, close)));
        i = close;
      } else {
        tokens.add(character == '*' ? null : each -> character == '?' || each == character);
      }
    }
  }

  public static boolean isAll(String pattern) {
    return pattern.equals("*") || pattern.equals(ALL);
  }

  /** What every name that matches starts with. */
  public String start() {
    return start;
  }

  /** Goes back only to the last star, so no pattern takes more than quadratic time. */
  public boolean matches(String name) {
    int[] text = name.codePoints().toArray();
    int token = 0;
    int afterStar = -1;
    int starEnd = 0;
    for (int at = 0; at < text.length; ) {
      IntPredicate test = token < tokens.size() ? tokens.get(token) : each -> false;
      if (test == null) {
        afterStar = ++token;
        starEnd = at;
      } else if (test.test(text[at])) {
        token++;
        at++;
      } else if (afterStar >= 0) {
        token = afterStar;
        at = ++starEnd;
      } else {
        return false;
      }
    }
    return tokens.subList(token, tokens.size()).stream().allMatch(Objects::isNull);
  }

  private static int closingBracket(int[] text, int open) {
    return IntStream.range(open + 2, text.length)
        .filter(i -> text[i] == ']')
        .findFirst()
        .orElse(-1);
  }

  private static IntPredicate anyOf(int[] set) {
    if (set[0] == '!') {
      return anyOfListed(set, 1).negate();
    }
    return anyOfListed(set, 0);
  }

  private static IntPredicate anyOfListed(int[] set, int first) {
    return character -> {
      for (int i = first; i < set.length; i++) {
        int low = set[i];
        i += i + 2 < set.length && set[i + 1] == '-' ? 2 : 0;
        if (low <= character && character <= set[i]) {
          return true;
        }
      }
      return false;
    };
  }
}
