package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.primitives.Longs;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Infers the type of a column from all its cells, so that one "007" keeps every code as text. */
final class Survey {
  /** What R, spreadsheets and databases write for a missing number. */
  private static final Set<String> GAPS =
      Set.of("NA", "N/A", "n/a", "#N/A", "NULL", "null", "None", "\\N");

  private static final Pattern COMMA_NUMBER = Pattern.compile("-?\\d+,\\d+([eE][-+]?\\d+)?");
  private static final Pattern THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}([,.]\\d{3})+");
  private static final Pattern GROUPED =
      Pattern.compile("-?[1-9]\\d{0,2}([,.'\u00A0\u202F]\\d{3})+([,.]\\d+)?");
  private static final Pattern SCIENTIFIC = Pattern.compile("-?\\d[eE][-+]?\\d{1,3}");
  private static final long EXACT_IN_A_DOUBLE = 1L << 53;

  private enum Shape {
    INTEGER,
    /** An integer that a double would round. */
    LARGE_INTEGER,
    REAL,
    NON_FINITE,
    /** Such as 0,5 or 12,25. */
    DECIMAL_COMMA,
    /** Such as 1,234, which is either more than a thousand or less than two. */
    AMBIGUOUS_COMMA,
    /** Such as 1,234.5. */
    GROUPED,
    FLAG,
    GAP,
    /** Digits that are no quantity: with leading zeros, or more than 64 bits hold. */
    CODE,
    TEXT
  }

  /** A cell and its line. */
  record Example(String cell, long line) {}

  private final boolean decimalComma;
  private final Map<Shape, Example> first = new EnumMap<>(Shape.class);
  private long cells;
  private long textCells;

  Survey(boolean decimalComma) {
    this.decimalComma = decimalComma;
  }

  static boolean isGap(String cell) {
    return GAPS.contains(cell);
  }

  void add(String cell, long line) {
    Shape shape = shape(cell);
    cells++;
    textCells += shape == Shape.TEXT ? 1 : 0;
    if (!first.containsKey(shape)) {
      first.put(shape, new Example(cell, line));
    }
  }

  CellType type() {
    boolean integers = saw(Shape.INTEGER) || saw(Shape.LARGE_INTEGER);
    boolean reals = saw(Shape.REAL) || saw(Shape.NON_FINITE) || withComma() != null;
    if (saw(Shape.TEXT) || saw(Shape.CODE) || (reals && saw(Shape.LARGE_INTEGER))) {
      return CellType.TEXT;
    }
    if (saw(Shape.FLAG)) {
      return integers || reals ? CellType.TEXT : CellType.FLAG;
    }
    return reals ? CellType.REAL : integers ? CellType.INTEGER : CellType.TEXT;
  }

  /**
   * A number whose comma could mean more than one thing, or null.
   *
   * @param semicolons whether they part the cells, as they do where commas are decimal marks
   */
  @Nullable Example ambiguity(boolean semicolons) {
    boolean decimal = decimalComma || (semicolons && saw(Shape.DECIMAL_COMMA));
    boolean clear = decimal && !saw(Shape.GROUPED) && !saw(Shape.REAL);
    return clear || type() != CellType.REAL ? null : withComma();
  }

  /** The first cell that a numeric column leaves out as missing, or null. */
  @Nullable Example gap() {
    return type() == CellType.TEXT ? null : first.get(Shape.GAP);
  }

  /** Says why a column of mostly numbers is text all the same, or null. */
  @Nullable String surprise() {
    Example text = first.get(Shape.TEXT);
    boolean numbers = (saw(Shape.INTEGER) || saw(Shape.REAL)) && !saw(Shape.CODE);
    return text == null || !numbers || textCells * 2 > cells
        ? null
        : "is text because line %d holds %s; pass that to --null if it means nothing"
            .formatted(text.line(), quote(text.cell()));
  }

  /** Whether all other cells are numbers. */
  boolean isTextOnlyFor(long line) {
    Example text = first.get(Shape.TEXT);
    return text != null
        && text.line() == line
        && textCells == 1
        && (saw(Shape.INTEGER) || saw(Shape.REAL));
  }

  private @Nullable Example withComma() {
    Example found = first.getOrDefault(Shape.GROUPED, first.get(Shape.AMBIGUOUS_COMMA));
    return found != null ? found : first.get(Shape.DECIMAL_COMMA);
  }

  private boolean saw(Shape shape) {
    return first.containsKey(shape);
  }

  private Shape shape(String cell) {
    char start = cell.charAt(cell.length() > 1 && cell.charAt(0) == '-' ? 1 : 0);
    if ((start >= '0' && start <= '9') || start == '.') {
      return numericShape(cell);
    }
    if (CellType.nonFinite(cell) != null) {
      return Shape.NON_FINITE;
    }
    return CellType.isFlag(cell) ? Shape.FLAG : isGap(cell) ? Shape.GAP : Shape.TEXT;
  }

  private Shape numericShape(String cell) {
    int sign = cell.charAt(0) == '-' ? 1 : 0;
    if (cell.length() > sign + 1
        && cell.charAt(sign) == '0'
        && Character.isDigit(cell.charAt(sign + 1))) {
      return Shape.CODE;
    }
    Long integer = Longs.tryParse(cell);
    if (integer != null) {
      boolean exact = -EXACT_IN_A_DOUBLE <= integer && integer <= EXACT_IN_A_DOUBLE;
      return exact ? Shape.INTEGER : Shape.LARGE_INTEGER;
    }
    if (CellType.isNumber(cell)) {
      // Without a point, it is too long for an integer, or a code such as 12E456.
      if (cell.indexOf('.') < 0 && !SCIENTIFIC.matcher(cell).matches()) {
        return Shape.CODE;
      }
      return decimalComma && THOUSANDS.matcher(cell).matches() ? Shape.GROUPED : Shape.REAL;
    }
    if (COMMA_NUMBER.matcher(cell).matches()) {
      return THOUSANDS.matcher(cell).matches() ? Shape.AMBIGUOUS_COMMA : Shape.DECIMAL_COMMA;
    }
    return GROUPED.matcher(cell).matches() ? Shape.GROUPED : Shape.TEXT;
  }
}
