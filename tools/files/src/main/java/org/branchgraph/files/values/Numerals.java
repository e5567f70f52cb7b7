package org.branchgraph.files.values;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.Set;
import java.util.regex.Pattern;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/** The ways in which people and programs spell numbers. */
public final class Numerals {
  private static final String EXP = "([eE][-+]?\\d+)";

  /**
   * These mark thousands. A plain space does only before a fraction: "101 102" may be two numbers.
   */
  private static final String SPACERS = "'\u2019\u00A0\u202F\u2009";

  /**
   * What a cell's spelling says about it. A number has the first shape that matches after its sign.
   */
  public enum Shape {
    /** Digits that are no quantity: with leading zeros, or more than a number holds. */
    CODE("0\\d+([.,]\\d*)?" + EXP + "?"),
    INTEGER("\\d+|" + thousands(SPACERS)),
    /** Such as 1.240, which is either more than a thousand or less than two. */
    POINT_OR_THOUSANDS("[1-9]\\d{0,2}\\.\\d{3}"),
    COMMA_OR_THOUSANDS("[1-9]\\d{0,2},\\d{3}"),
    POINT("(?:\\d+\\.\\d*|\\.\\d+)" + EXP + "?|" + thousands(", " + SPACERS) + "\\.\\d+"),
    COMMA("\\d*,\\d+" + EXP + "?|" + thousands(". " + SPACERS) + ",\\d+"),
    EXPONENT("\\d+[eE][-+]\\d+"),
    /** Such as 12E4, which may as well be a code. */
    EXPONENT_OR_CODE("\\d+[eE]\\d+"),
    THOUSANDS_POINTS(thousands(".")),
    THOUSANDS_COMMAS(thousands(",")),
    /** An integer that a double would round. */
    LARGE_INTEGER(""),
    NON_FINITE(""),
    FLAG(""),
    /** What R, spreadsheets and databases write for a missing value. */
    GAP(""),
    TEXT(".*");

    private final Pattern pattern;

    Shape(String pattern) {
      this.pattern = Pattern.compile(pattern, Pattern.DOTALL);
    }

    private static Shape of(String unsigned) {
      return Iterators.find(
          Iterators.forArray(values()), shape -> shape.pattern.matcher(unsigned).matches());
    }
  }

  public static final long EXACT_IN_A_DOUBLE = 1L << 53;

  private static final Set<String> GAPS =
      Set.of("NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "\\N");

  private static final Pattern GROUPED_BEFORE_POINT =
      Pattern.compile(thousands(", " + SPACERS) + "(\\.\\d+)?");
  private static final Pattern GROUPED_BEFORE_COMMA =
      Pattern.compile(thousands(". " + SPACERS) + "(,\\d+)?");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** With a plus, this many digits are a telephone number. */
  private static final int PHONE_DIGITS = 7;

  private Numerals() {}

  public static boolean isGap(String cell) {
    return cell.length() <= 4 && GAPS.contains(cell);
  }

  public static boolean isDigits(String cell) {
    return !cell.isEmpty() && DIGIT.matchesAllOf(cell);
  }

  /** Whether it is a number in any spelling, or a code of digits. */
  public static boolean isNumeric(String cell) {
    return switch (shape(cell)) {
      case TEXT, GAP, FLAG, NON_FINITE -> false;
      default -> true;
    };
  }

  public static Shape shape(String cell) {
    String unsigned = cell.substring(signLength(cell));
    if (unsigned.isEmpty() || "0123456789.,".indexOf(unsigned.charAt(0)) < 0) {
      Shape word = CellType.isFlag(cell) ? Shape.FLAG : isGap(cell) ? Shape.GAP : Shape.TEXT;
      return CellType.nonFinite(cell) == null ? word : Shape.NON_FINITE;
    }
    Shape shape =
        isDigits(unsigned) && unsigned.charAt(0) != '0' ? Shape.INTEGER : Shape.of(unsigned);
    if (shape == Shape.INTEGER && cell.length() > PHONE_DIGITS) {
      Long value = Longs.tryParse(DIGIT.or(CharMatcher.is('-')).retainFrom(cell));
      if (value == null || (cell.startsWith("+") && isDigits(unsigned))) {
        return Shape.CODE;
      }
      return -EXACT_IN_A_DOUBLE <= value && value <= EXACT_IN_A_DOUBLE
          ? shape
          : Shape.LARGE_INTEGER;
    }
    boolean exponent = shape != Shape.TEXT && CharMatcher.anyOf("eE").matchesAnyOf(unsigned);
    return exponent && Double.isInfinite(Double.parseDouble(unsigned.replace(',', '.')))
        ? Shape.CODE
        : shape;
  }

  /** The cell as Java parses numbers, if it is a number with this decimal mark. */
  static String plain(String cell, DecimalMark mark) {
    String digits = cell.substring(signLength(cell));
    boolean comma = mark == DecimalMark.COMMA;
    if ((comma ? GROUPED_BEFORE_COMMA : GROUPED_BEFORE_POINT).matcher(digits).matches()) {
      digits = DIGIT.or(CharMatcher.is(comma ? ',' : '.')).retainFrom(digits);
    }
    digits = comma ? digits.replace(',', '.') : digits;
    return signLength(cell) == 0 || cell.charAt(0) == '+' ? digits : "-" + digits;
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

  private static String thousands(String marks) {
    return "[1-9]\\d{0,2}(?:[" + marks + "]\\d{3})+";
  }
}
