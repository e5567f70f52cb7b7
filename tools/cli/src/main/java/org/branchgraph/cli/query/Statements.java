package org.branchgraph.cli.query;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.branchgraph.files.values.JsonValues;

/**
 * What has been typed, cut at each semicolon that is in no string, quoted name or comment. A line
 * that begins a statement with a colon is a command of the shell, and needs no semicolon.
 *
 * @param rest a statement that has begun, or empty
 */
public record Statements(List<String> whole, String rest) {
  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");

  /** A semicolon before the last word of a line, which can be neither a query nor a command. */
  private static final Pattern WITHIN_TEXT =
      Pattern.compile(";[^\\s:/(;][^\\s(]*+\\h*(//|/\\*|\\R|$)");

  public static Statements of(String text) {
    List<String> whole = new ArrayList<>();
    int start = -1;
    for (int at = 0; at < text.length(); ) {
      char first = text.charAt(at);
      int end = first == ':' && start < 0 ? endOfCommand(text, at) : endOfToken(text, at);
      boolean blank =
          Character.isWhitespace(first) || text.startsWith("//", at) || text.startsWith("/*", at);
      if (first == ':' && start < 0) {
        whole.add(text.substring(at, end).strip());
      } else if (first == ';' && start >= 0) {
        whole.add(text.substring(start, at));
        start = -1;
      } else if (start < 0 && first != ';' && !(blank && isClosed(text, at, end))) {
        start = at;
      }
      at = end;
    }
    return new Statements(whole, start < 0 ? "" : text.substring(start));
  }

  /** In {@code http://x} and {@code 5"}, no comment or string begins. */
  private static int endOfCommand(String text, int from) {
    int at = from;
    while (at < text.length()
        && !LINE_END.matches(text.charAt(at))
        && (text.charAt(at) != ';'
            || WITHIN_TEXT.matcher(text).region(at, text.length()).lookingAt())
        && !beginsRemark(text, from, at)) {
      int end = text.charAt(at) == '"' ? endOfToken(text, at) : at + 1;
      at =
          text.substring(at, end).lines().count() > 1 || text.charAt(end - 1) != '"' ? at + 1 : end;
    }
    return at;
  }

  private static boolean beginsRemark(String text, int command, int at) {
    return (text.startsWith("//", at) || text.startsWith("/*", at))
        && (Character.isWhitespace(text.charAt(at - 1))
            || JsonValues.isJson(text.substring(command, at).replaceFirst("^[^=]*=", "")));
  }

  private static boolean isClosed(String text, int at, int end) {
    return !text.startsWith("/*", at) || (end >= at + 4 && text.startsWith("*/", end - 2));
  }

  private static int endOfToken(String text, int at) {
    char quote = text.charAt(at);
    if (text.startsWith("//", at)) {
      int end = LINE_END.indexIn(text, at);
      return end < 0 ? text.length() : end;
    } else if (text.startsWith("/*", at)) {
      return after(text, "*/", at + 2);
    } else if (quote == '`') {
      return after(text, "`", at + 1);
    } else if (quote != '\'' && quote != '"') {
      return at + 1;
    }
    int end = at + 1;
    while (end < text.length() && text.charAt(end) != quote) {
      end += text.charAt(end) == '\\' ? 2 : 1;
    }
    return Math.min(end + 1, text.length());
  }

  private static int after(String text, String mark, int from) {
    int found = text.indexOf(mark, from);
    return found < 0 ? text.length() : found + mark.length();
  }
}
