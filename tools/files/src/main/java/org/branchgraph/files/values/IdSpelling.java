package org.branchgraph.files.values;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.Graph.ROOT;
import static org.branchgraph.files.values.BadValue.quote;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.files.read.Column;
import org.branchgraph.files.read.Row.Cell;
import org.branchgraph.files.values.Numerals.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Gives a whole number one spelling as an id. Data frames write 17 as 17.0 once its column has a
 * gap, and R writes 400000 as 4e+05. The spelling that the branch has decides, and else all the
 * import's columns of ids together, so that one cell never stands for two entities.
 */
public final class IdSpelling {
  /** C's %g and spreadsheets cut a number to six digits, or to five and a zero. */
  private static final int DIGITS_OF_A_ROUNDED_NUMBER = 5;

  private static final int DIGITS_MAX = 19;

  private final Column column;
  private final boolean mayGroupByPoints;

  // What the column has.
  private boolean words;
  private boolean codes;
  private boolean integers;
  private boolean respellings;
  private boolean fractions;

  /** Whether some other column, which may name the same entities, has only integers. */
  private boolean besideIntegers;

  public IdSpelling(Column column, boolean mayGroupByPoints) {
    this.column = column;
    this.mayGroupByPoints = mayGroupByPoints;
  }

  /** Whether the id is what the cell says, whatever else there is. 12'104 is not. */
  public static boolean isPlain(String cell) {
    return switch (Numerals.shape(cell)) {
      case INTEGER, LARGE_INTEGER ->
          cell.length() < 5 || Character.isDigit(cell.charAt(cell.length() - 4));
      case CODE, TEXT, FLAG -> true;
      default -> false;
    };
  }

  /** The digits of the whole number that a cell spells, or else null. */
  static @Nullable String whole(String cell) {
    BigDecimal number = Numerals.value(cell);
    return number == null
            || number.stripTrailingZeros().scale() > 0
            || number.precision() - number.scale() > DIGITS_MAX
        ? null
        : number.toBigInteger().toString();
  }

  /** The ids that a prop names, if they are spelled as usual. */
  public static Set<String> named(@Nullable Object prop) {
    return (prop instanceof List<?> list ? list.stream() : Stream.ofNullable(prop))
        .map(Object::toString)
        .map(text -> isPlain(text) ? text : canonical(text))
        .collect(Collectors.toSet());
  }

  /** Whether the cell is a fraction that a double would spell otherwise. */
  public static boolean isRespelledByDouble(String cell) {
    BigDecimal number = Numerals.value(cell);
    return number != null
        && number.stripTrailingZeros().scale() > 0
        && !(Double.isFinite(number.doubleValue())
            && BigDecimal.valueOf(number.doubleValue()).toPlainString().equals(cell));
  }

  /** The same for all spellings of one whole number. */
  public static String canonical(String text) {
    return requireNonNullElse(whole(text), text);
  }

  /** The ids that a cell may stand for. */
  public static Stream<String> candidates(Cell cell) {
    List<String> texts =
        cell.spellings().isEmpty() ? List.of(String.valueOf(cell.value())) : cell.spellings();
    return texts.stream()
        .flatMap(text -> Stream.of(text, canonical(text)))
        .map(cell.column().space::concat)
        .filter(Names::isValid);
  }

  /** Lets the columns that name entities know of each other, once all cells are added. */
  public static void pool(List<IdSpelling> all) {
    List<IdSpelling> ids = all.stream().filter(each -> each.column.holdsIds()).toList();
    boolean fractions = ids.stream().anyMatch(each -> each.fractions && !each.words);
    boolean integers = ids.stream().anyMatch(each -> each.integers && !each.respellings);
    for (IdSpelling each : ids) {
      each.fractions |= fractions;
      each.besideIntegers = integers;
    }
  }

  /** Takes note of one of the column's cells. */
  public void add(String cell) {
    switch (Numerals.shape(cell)) {
      case TEXT -> words |= !cell.equals(ROOT);
      case CODE -> codes = true;
      case INTEGER, LARGE_INTEGER -> integers = true;
      default -> {
        respellings |= whole(cell) != null;
        fractions |= whole(cell) == null && Numerals.value(cell) != null;
      }
    }
  }

  /** The id that a cell stands for, or an empty text if it stands for none. */
  public String id(String cell, Predicate<String> isOnBranch) {
    Shape shape = Numerals.shape(cell);
    if (shape == Shape.GAP || cell.equalsIgnoreCase("nan")) {
      // A correction may have no other id in a column than the NA of its one outlet.
      boolean outlet = column.isEnd() && besideIntegers && !isOnBranch.test(cell);
      return !words && (codes || integers || respellings || fractions || outlet) ? "" : cell;
    }
    String whole = whole(cell);
    if (!words && hasThousands(shape) && (column.numeric || !isOnBranch.test(cell))) {
      return column.numeric
          ? cell.replaceAll("[.,]", "")
          : refuse(cell, "may have thousands marks");
    } else if (whole == null || column.numeric) {
      return requireNonNullElse(whole, cell);
    }
    boolean rounded = isRounded(cell);
    boolean spelledSo = isOnBranch.test(cell);
    if (spelledSo != (isOnBranch.test(whole) && !rounded && shape != Shape.EXPONENT_OR_CODE)) {
      return spelledSo ? cell : whole;
    } else if ((fractions && !besideIntegers) || (words && shape == Shape.EXPONENT_OR_CODE)) {
      return cell; // Sections 1.0 and 1.5, or hexadecimal codes.
    } else if (words || fractions || shape == Shape.EXPONENT_OR_CODE) {
      return refuse(cell, "may be a code or the number " + whole);
    }
    return rounded ? refuse(cell, "may have lost digits") : whole;
  }

  private boolean hasThousands(Shape shape) {
    return switch (shape) {
      case THOUSANDS_COMMAS, COMMA_OR_THOUSANDS -> true;
      case THOUSANDS_POINTS, POINT_OR_THOUSANDS -> mayGroupByPoints;
      default -> false;
    };
  }

  /** R and Java write every digit that is not zero. Spreadsheets, which write E+, do not. */
  private static boolean isRounded(String cell) {
    BigDecimal number = requireNonNull(Numerals.value(cell));
    boolean cut = cell.contains("e+") && number.precision() >= DIGITS_OF_A_ROUNDED_NUMBER;
    return (number.scale() < 0 && (cut || cell.contains("E+")))
        || Math.abs(number.doubleValue()) >= Numerals.EXACT_IN_A_DOUBLE;
  }

  private String refuse(String cell, String doubt) {
    throw new BadValue(
        "the id %s in column %s %s; write it in full, or pass --text-column to keep it as it is"
            + " spelled, or --number-column to read it as a number",
        quote(cell), quote(column.title), doubt);
  }
}
