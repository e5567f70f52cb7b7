package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import java.math.BigDecimal;
import org.branchgraph.files.Numerals.Shape;

/**
 * Gives the whole numbers in a column of ids one spelling. Data frames write 17 as 17.0 once its
 * column has a gap, and R writes 400000 as 4e+05.
 */
final class IdSpelling {
  /** C's %g and spreadsheets cut a number to six digits, or to five and a zero. */
  private static final int DIGITS_OF_A_ROUNDED_NUMBER = 5;

  private static final int DIGITS_MAX = 19;

  private final String column;
  private final boolean numeric;
  private final boolean semicolons;
  private boolean words;
  private boolean fractions;
  private boolean wholeNumbers;
  private boolean allPointZero = true;

  IdSpelling(String column, boolean numeric, boolean semicolons) {
    this.column = column;
    this.numeric = numeric;
    this.semicolons = semicolons;
  }

  /** Whether the id is what the cell says, whatever else its column holds. 12'104 is not. */
  static boolean isPlain(String cell) {
    return switch (Numerals.shape(cell)) {
      case INTEGER, LARGE_INTEGER ->
          cell.length() < 5 || Character.isDigit(cell.charAt(cell.length() - 4));
      case CODE, TEXT, FLAG -> true;
      default -> false;
    };
  }

  /** Takes note of one of the column's cells. */
  void add(String cell) {
    BigDecimal number = Numerals.value(cell);
    Shape shape = Numerals.shape(cell);
    words |= shape == Shape.TEXT && !cell.equals(Outline.ROOT);
    allPointZero &= cell.endsWith(".0");
    fractions |= number != null && !isWhole(number);
    wholeNumbers |= shape == Shape.CODE || (number != null && isWhole(number));
  }

  /** Whether no import has ever kept such a column's spelling, as all its ids end in ".0". */
  boolean isAllPointZero() {
    return allPointZero;
  }

  /** The id that a cell stands for, once all were added. Empty if it stands for none. */
  String id(String cell) {
    Shape shape = Numerals.shape(cell);
    if (shape == Shape.GAP || cell.equalsIgnoreCase("nan")) {
      return wholeNumbers && !words ? "" : cell;
    }
    if (!words && hasThousands(shape)) {
      return numeric ? cell.replaceAll("[.,]", "") : refuse(cell, "may have thousands marks");
    }
    BigDecimal number = Numerals.value(cell);
    if (number == null || !isWhole(number) || number.precision() - number.scale() > DIGITS_MAX) {
      return cell;
    }
    String whole = number.toBigInteger().toString();
    if (numeric) {
      return whole;
    } else if (fractions || (words && shape == Shape.EXPONENT_OR_CODE)) {
      return cell; // Sections 1.0 and 1.5, or hexadecimal codes.
    } else if (words || shape == Shape.EXPONENT_OR_CODE) {
      return refuse(cell, "may be a code or the number " + whole);
    }
    return isRounded(cell, number) ? refuse(cell, "may have lost digits") : whole;
  }

  private boolean hasThousands(Shape shape) {
    return switch (shape) {
      case THOUSANDS_COMMAS, COMMA_OR_THOUSANDS -> true;
      case THOUSANDS_POINTS, POINT_OR_THOUSANDS -> semicolons;
      default -> false;
    };
  }

  /** R and Java write every digit that is not zero. Spreadsheets, which write E+, do not. */
  private static boolean isRounded(String cell, BigDecimal number) {
    boolean cut = cell.contains("e+") && number.precision() >= DIGITS_OF_A_ROUNDED_NUMBER;
    return (number.scale() < 0 && (cut || cell.contains("E+")))
        || Math.abs(number.doubleValue()) >= Numerals.EXACT_IN_A_DOUBLE;
  }

  private static boolean isWhole(BigDecimal number) {
    return number.stripTrailingZeros().scale() <= 0;
  }

  private String refuse(String cell, String doubt) {
    throw new BadValue(
        "the id %s in column %s %s; write it in full, or pass --text-column to keep it as it is"
            + " spelled, or --number-column to read it as a number",
        quote(cell), quote(column), doubt);
  }
}
