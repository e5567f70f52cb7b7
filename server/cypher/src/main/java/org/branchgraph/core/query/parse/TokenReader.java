package org.branchgraph.core.query.parse;

import java.util.HexFormat;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.syntax.VariableNames;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NumberLiteralContext;

/** Reads positions, names, strings and numbers. */
final class TokenReader {
  private static final int HEX = 16;
  private static final int OCTAL = 8;

  private TokenReader() {}

  static Position at(Token token) {
    return new Position(token.getLine(), token.getCharPositionInLine() + 1);
  }

  static Position at(ParserRuleContext rule) {
    return at(rule.getStart());
  }

  /** As it was written, with its spaces. */
  static String source(ParserRuleContext rule) {
    Interval all = Interval.of(rule.getStart().getStartIndex(), rule.getStop().getStopIndex());
    return rule.getStart().getInputStream().getText(all);
  }

  static QueryError unsupported(ParserRuleContext rule) {
    return at(rule).error(QueryError.quote(source(rule)) + " is not supported");
  }

  /** Refuses a part of a rule, if it is there. */
  static void refuse(@Nullable ParserRuleContext rule) {
    if (rule != null) {
      throw unsupported(rule);
    }
  }

  static String name(ParserRuleContext rule) {
    String text = rule.getText();
    String name =
        text.startsWith("`") ? text.substring(1, text.length() - 1).replace("``", "`") : text;
    if (VariableNames.isHidden(name)) {
      throw at(rule).error("a name cannot begin with the character U+0000");
    }
    return name;
  }

  static Object number(NumberLiteralContext literal) {
    String text = literal.getText().replace("_", "");
    try {
      if (literal.DECIMAL_DOUBLE() != null) {
        double real = Double.parseDouble(text);
        if (Double.isFinite(real) && !Character.isLetter(text.charAt(text.length() - 1))) {
          return real;
        }
      } else if (literal.UNSIGNED_HEX_INTEGER() != null) {
        return Long.parseLong(text.replaceFirst("0[xX]", ""), HEX);
      } else if (literal.UNSIGNED_OCTAL_INTEGER() != null) {
        return Long.parseLong(text.replaceFirst("0o", ""), OCTAL);
      } else {
        return Long.parseLong(text);
      }
    } catch (NumberFormatException malformed) {
      throw noNumber(literal);
    }
    throw noNumber(literal);
  }

  private static QueryError noNumber(ParserRuleContext literal) {
    return at(literal).error(QueryError.quote(literal.getText()) + " is no number of 64 bits");
  }

  /** A number of repetitions, or of paths. */
  static int count(Token digits) {
    try {
      return Integer.parseInt(digits.getText().replace("_", ""));
    } catch (NumberFormatException malformed) {
      throw at(digits).error(QueryError.quote(digits.getText()) + " is no number of 32 bits");
    }
  }

  static String string(ParserRuleContext literal) {
    String quoted = literal.getText();
    StringBuilder text = new StringBuilder();
    for (int i = 1; i < quoted.length() - 1; i++) {
      char next = quoted.charAt(i);
      if (next != '\\') {
        text.append(next);
        continue;
      }
      char escaped = quoted.charAt(++i);
      int known = "tbnrf'\"`\\".indexOf(escaped);
      if (known >= 0) {
        text.append("\t\b\n\r\f'\"`\\".charAt(known));
      } else if (escaped != 'u') {
        // Regular expressions rely on this.
        text.append(next).append(escaped);
      } else if (i + 4 < quoted.length()
          && quoted.substring(i + 1, i + 5).chars().allMatch(HexFormat::isHexDigit)) {
        text.append((char) HexFormat.fromHexDigits(quoted, i + 1, i + 5));
        i += 4;
      } else {
        throw at(literal).error("\\u needs four hexadecimal digits");
      }
    }
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw at(literal).error("the string holds a lone surrogate; give valid Unicode");
    }
    return text.toString();
  }
}
