package org.branchgraph.cli.print;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Escapes, as JSON does, what a terminal would obey and not show. */
public final class Printable {
  private static final String CONTROLS = "\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069";
  private static final Pattern IN_A_LINE = Pattern.compile("[" + CONTROLS + "]");
  private static final Pattern IN_LINES = Pattern.compile("[" + CONTROLS + "&&[^\\n\\t]]");

  private Printable() {}

  /** For text with users' names in it, which must not pass for several lines. */
  public static String line(String text) {
    return escape(IN_A_LINE, text);
  }

  public static String lines(String text) {
    return escape(IN_LINES, text);
  }

  private static String escape(Pattern controls, String text) {
    return controls
        .matcher(text)
        .replaceAll(
            found -> {
              char control = found.group().charAt(0);
              String code = control == '\n' ? "n" : "u" + HexFormat.of().toHexDigits(control);
              return Matcher.quoteReplacement("\\" + code);
            });
  }
}
