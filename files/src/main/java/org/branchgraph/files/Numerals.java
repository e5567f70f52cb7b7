package org.branchgraph.files;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/** The ways in which people and programs spell numbers. */
final class Numerals {
  /** What a cell's spelling says about it. */
  enum Shape {
    INTEGER,
    /** An integer that a double would round. */
    LARGE_INTEGER,
    /** Such as 1e-3, which has no decimal mark. */
    EXPONENT,
    /** Such as 12E4, which may as well be a code. */
    EXPONENT_OR_CODE,
    NON_FINITE,
    /** Such as 0.5 or 1,234.5. */
    POINT,
    /** Such as 0,5 or 1.234,5. */
    COMMA,
    /** Such as 1.240, which is either more than a thousand or less than two. */
    POINT_OR_THOUSANDS,
    COMMA_OR_THOUSANDS,
    /** Such as 1.234.567. */
    THOUSANDS_POINTS,
    THOUSANDS_COMMAS,
    FLAG,
    /** What R, spreadsheets and databases write for a missing value. */
    GAP,
    /** Digits that are no quantity: with leading zeros, or more than a number holds. */
    CODE,
    TEXT
  }

  static final long EXACT_IN_A_DOUBLE = 1L << 53;

  private static final Set<String> GAPS =
      Set.of("NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "\\N");

  private static final Pattern SCIENTIFIC =
      Pattern.compile("(?<mantissa>\\d+[.,]?\\d*|[.,]\\d+)(?<exponent>[eE][-+]?\\d+)");

  /** A plain space parts thousands only before a fraction, since "101 102" may be two numbers. */
  private static final Pattern GROUPED =
      Pattern.compile(
          "[1-9]\\d{0,2}(?<group>[,.'\u2019\u00A0\u202F\u2009]| (?=.*[.,]))\\d{3}(\\k<group>\\d{3})*"
              + "((?!\\k<group>)(?<mark>[.,])\\d+)?");

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher GROUP_MARK = CharMatcher.anyOf(",.'\u2019\u00A0\u202F\u2009 ");

  /** With a plus, this many digits are a telephone number. */
  private static final int PHONE_DIGITS = 7;

  private Numerals() {}

  static boolean isGap(String cell) {
    return cell.length() <= 4 && GAPS.contains(cell);
  }

  static boolean isDigits(String cell) {
    return !cell.isEmpty() && DIGIT.matchesAllOf(cell);
  }

  /** Whether it is a number in any spelling, or a code of digits. */
  static boolean isNumeric(String cell) {
    return switch (shape(cell)) {
      case TEXT, GAP, FLAG, NON_FINITE -> false;
      default -> true;
    };
  }

  static Shape shape(String cell) {
    int from = signLength(cell);
    if (from == cell.length()) {
      return Shape.TEXT;
    }
    char first = cell.charAt(from);
    if (DIGIT.matches(first) || first == '.' || first == ',') {
      return unsigned(cell.substring(from), cell.charAt(0));
    }
    if (CellType.nonFinite(cell) != null) {
      return Shape.NON_FINITE;
    }
    return CellType.isFlag(cell) ? Shape.FLAG : isGap(cell) ? Shape.GAP : Shape.TEXT;
  }

  /** The cell as Java parses numbers, if it is a number with this decimal mark. Else as it is. */
  static String plain(String cell, DecimalMark mark) {
    int from = signLength(cell);
    String digits = cell.substring(from);
    char decimal = mark == DecimalMark.COMMA ? ',' : '.';
    for (int i = 0; i < digits.length(); i++) {
      char c = digits.charAt(i);
      if (!DIGIT.matches(c) && c != decimal && GROUP_MARK.matches(c)) {
        Matcher grouped = GROUPED.matcher(digits);
        if (grouped.matches() && grouped.group("group").charAt(0) == c) {
          digits = digits.replace(grouped.group("group"), "");
        }
        break;
      }
    }
    digits = digits.replace(decimal, '.');
    return from == 0 || cell.charAt(0) == '+' ? digits : "-" + digits;
  }

  /** The value of a cell that is a number and has no thousands marks, or else null. */
  static @Nullable BigDecimal value(String cell) {
    DecimalMark mark =
        switch (shape(cell)) {
          case INTEGER, LARGE_INTEGER, EXPONENT, EXPONENT_OR_CODE, POINT, POINT_OR_THOUSANDS ->
              DecimalMark.POINT;
          case COMMA, COMMA_OR_THOUSANDS -> DecimalMark.COMMA;
          default -> null;
        };
    try {
      return mark == null ? null : new BigDecimal(plain(cell, mark));
    } catch (NumberFormatException e) {
      return null; // Zero, with an exponent beyond 32 bits.
    }
  }

  private static int signLength(String cell) {
    return !cell.isEmpty() && "-+\u2212".indexOf(cell.charAt(0)) >= 0 ? 1 : 0;
  }

  private static Shape unsigned(String digits, char sign) {
    int mark = DIGIT.negate().indexIn(digits);
    boolean padded = digits.charAt(0) == '0' && (mark < 0 ? digits.length() : mark) > 1;
    if (mark < 0) {
      return padded || (sign == '+' && digits.length() >= PHONE_DIGITS)
          ? Shape.CODE
          : integer(digits, sign);
    }
    boolean point = digits.charAt(mark) == '.';
    if ((point || digits.charAt(mark) == ',') && DIGIT.negate().indexIn(digits, mark + 1) < 0) {
      if (padded || digits.length() == 1) {
        return padded ? Shape.CODE : Shape.TEXT;
      }
      if (mark >= 1 && mark <= 3 && digits.length() == mark + 4 && digits.charAt(0) != '0') {
        return point ? Shape.POINT_OR_THOUSANDS : Shape.COMMA_OR_THOUSANDS;
      }
      return point ? Shape.POINT : digits.endsWith(",") ? Shape.TEXT : Shape.COMMA;
    }
    Matcher scientific = SCIENTIFIC.matcher(digits);
    if (scientific.matches()) {
      return padded ? Shape.CODE : scientific(scientific);
    }
    Matcher grouped = GROUPED.matcher(digits);
    return grouped.matches() ? grouped(grouped, sign) : Shape.TEXT;
  }

  private static Shape integer(String digits, char sign) {
    if (digits.length() < 16) {
      return Shape.INTEGER;
    }
    Long value = Longs.tryParse(sign == '-' ? "-" + digits : digits);
    if (value == null) {
      return Shape.CODE;
    }
    boolean exact = -EXACT_IN_A_DOUBLE <= value && value <= EXACT_IN_A_DOUBLE;
    return exact ? Shape.INTEGER : Shape.LARGE_INTEGER;
  }

  private static Shape scientific(Matcher number) {
    String mantissa = number.group("mantissa");
    if (Double.isInfinite(Double.parseDouble(number.group().replace(',', '.')))) {
      return Shape.CODE;
    }
    if (!isDigits(mantissa)) {
      return mantissa.contains(".") ? Shape.POINT : Shape.COMMA;
    }
    String exponent = number.group("exponent");
    boolean signed = !DIGIT.matches(exponent.charAt(1));
    return signed ? Shape.EXPONENT : Shape.EXPONENT_OR_CODE;
  }

  private static Shape grouped(Matcher number, char sign) {
    if (number.group("mark") != null) {
      return number.group("mark").equals(".") ? Shape.POINT : Shape.COMMA;
    }
    return switch (number.group("group")) {
      case "." -> Shape.THOUSANDS_POINTS;
      case "," -> Shape.THOUSANDS_COMMAS;
      case " " -> Shape.TEXT;
      default -> integer(DIGIT.retainFrom(number.group()), sign);
    };
  }
}
