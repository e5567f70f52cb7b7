package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.branchgraph.api.Value;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.Numerals.Shape;
import org.jspecify.annotations.Nullable;

/** Infers the type of a column from all its cells, and refuses one that has two readings. */
final class Survey {
  /** Which cells such as NA are left out. */
  enum Gaps {
    ALL,
    /** R puts all text in quotes, and a missing value in none. */
    UNQUOTED,
    NONE
  }

  /** How a column's cells become values. */
  record Reading(CellType type, DecimalMark mark, Gaps gaps) {
    /** The cell's value, or null if it is a gap. */
    @Nullable Value parse(String cell, boolean quoted) {
      boolean dropsGap = gaps == Gaps.ALL || (gaps == Gaps.UNQUOTED && !quoted);
      return dropsGap && Numerals.isGap(cell) ? null : type.parse(cell, mark);
    }
  }

  private record Example(Path file, long line, String cell) {}

  private static final Shape[] FRACTIONS = {
    Shape.POINT, Shape.COMMA, Shape.POINT_OR_THOUSANDS, Shape.COMMA_OR_THOUSANDS, Shape.EXPONENT
  };

  private final String column;
  private final boolean numeric;
  private final Map<Shape, Example> first = new EnumMap<>(Shape.class);
  private final long[] counts = new long[Shape.values().length];
  private boolean variedText;
  private boolean unquotedText;

  /** The user may have said that the column is numeric. */
  Survey(String column, boolean numeric) {
    this.column = column;
    this.numeric = numeric;
  }

  void add(String cell, boolean quoted, Path file, long line) {
    Shape shape = Numerals.shape(cell);
    if (counts[shape.ordinal()]++ == 0) {
      first.put(shape, new Example(file, line, cell));
    } else if (shape == Shape.TEXT && !variedText) {
      variedText = !example(Shape.TEXT).cell().equals(cell);
    }
    unquotedText |= !quoted && shape == Shape.TEXT;
  }

  /** The survey of this one's cells and another's together. */
  Survey plus(Survey other) {
    var sum = new Survey(column, numeric);
    sum.first.putAll(other.first);
    sum.first.putAll(first);
    Arrays.setAll(sum.counts, i -> counts[i] + other.counts[i]);
    sum.unquotedText = unquotedText || other.unquotedText;
    sum.variedText =
        variedText
            || other.variedText
            || (other.saw(Shape.TEXT)
                && !other.example(Shape.TEXT).cell().equals(sum.example(Shape.TEXT).cell()));
    return sum;
  }

  boolean saw(Shape... shapes) {
    return count(shapes) > 0;
  }

  /**
   * Settles how to read the column.
   *
   * @param table what the file's delimiter and its other columns say of the decimal mark
   * @param ids whether the cells are ids, among which words and numbers may mix
   */
  Reading reading(Clues table, boolean ids) {
    if (saw(Shape.TEXT)) {
      return words(ids);
    }
    if (saw(Shape.FLAG)) {
      if (numbers() > 0 || saw(Shape.NON_FINITE)) {
        throw odd(Shape.FLAG, "is no number, unlike other cells");
      }
      return new Reading(CellType.FLAG, DecimalMark.POINT, Gaps.ALL);
    }
    if (!numeric && isCodes(ids)) {
      return new Reading(CellType.TEXT, DecimalMark.POINT, Gaps.ALL);
    }
    DecimalMark mark = mark(table);
    boolean reals =
        saw(Shape.POINT, Shape.COMMA, Shape.EXPONENT, Shape.EXPONENT_OR_CODE, Shape.NON_FINITE)
            || saw(mark == DecimalMark.POINT ? Shape.POINT_OR_THOUSANDS : Shape.COMMA_OR_THOUSANDS);
    if (reals && saw(Shape.LARGE_INTEGER) && !numeric) {
      if (ids) {
        return new Reading(CellType.TEXT, DecimalMark.POINT, Gaps.ALL);
      }
      throw unclear(Shape.LARGE_INTEGER, "would be rounded, as other cells are doubles");
    }
    return new Reading(reals ? CellType.REAL : CellType.INTEGER, mark, Gaps.ALL);
  }

  /** Says what a reading does to these cells that their writer may not expect. */
  void explain(Reading reading, Consumer<String> notes) {
    if (saw(Shape.GAP)) {
      note(
          notes,
          Shape.GAP,
          switch (reading.gaps()) {
            case ALL -> "is taken as missing";
            case UNQUOTED -> "is taken as missing where it has no quotes";
            case NONE -> "is kept as text; pass it to --null if it means nothing";
          });
    }
    if (reading.type() == CellType.TEXT && saw(Shape.INTEGER) && !saw(Shape.TEXT)) {
      note(notes, Shape.INTEGER, "is text, since other cells are codes");
    }
  }

  /**
   * What is known of a file's decimal mark beyond one column.
   *
   * @param chosen by an option
   * @param points whether any column has a clear decimal point
   * @param commas whether any has a clear decimal comma
   */
  record Clues(@Nullable DecimalMark chosen, char delimiter, boolean points, boolean commas) {}

  private Reading words(boolean ids) {
    long typed = numbers() + count(Shape.FLAG);
    boolean few = typed >= count(Shape.TEXT) || (typed > 0 && !variedText);
    if (numeric || (few && !ids && (saw(FRACTIONS) || !saw(Shape.CODE)))) {
      throw odd(
          Shape.TEXT,
          saw(Shape.FLAG)
              ? "is not true or false, unlike other cells"
              : "is no number, unlike other cells");
    }
    Gaps gaps = unquotedText ? Gaps.NONE : Gaps.UNQUOTED;
    return new Reading(CellType.TEXT, DecimalMark.POINT, gaps);
  }

  private boolean isCodes(boolean ids) {
    if (saw(Shape.CODE)) {
      if (saw(FRACTIONS) && !ids) {
        throw unclear(Shape.CODE, "looks like a code, and other cells like quantities");
      }
      return true;
    }
    // R's readr writes 15000 as 15e3, and nothing writes it as 15E3.
    if (saw(Shape.EXPONENT_OR_CODE) && !saw(FRACTIONS)) {
      String cell = example(Shape.EXPONENT_OR_CODE).cell();
      boolean quantity =
          cell.matches("-?\\d[eE]\\d+") || (cell.contains("e") && saw(Shape.INTEGER));
      if (!quantity && !ids) {
        throw unclear(Shape.EXPONENT_OR_CODE, "may be a code or a number");
      }
      return !quantity;
    }
    return false;
  }

  /** Thousands marks are dropped only if the user says so, or a cell such as 1,234.5 does. */
  private DecimalMark mark(Clues table) {
    DecimalMark chosen = table.chosen();
    boolean points = saw(Shape.POINT, Shape.THOUSANDS_COMMAS);
    boolean commas = saw(Shape.COMMA, Shape.THOUSANDS_POINTS);
    if (points && commas) {
      throw odd(
          seen(Shape.COMMA, Shape.THOUSANDS_POINTS), "has another decimal mark than other cells");
    }
    boolean withComma = saw(Shape.COMMA, Shape.COMMA_OR_THOUSANDS, Shape.THOUSANDS_COMMAS);
    boolean withPoint = saw(Shape.POINT_OR_THOUSANDS, Shape.THOUSANDS_POINTS);
    if (chosen != null && !(chosen == DecimalMark.COMMA ? points : commas)) {
      return chosen;
    }
    boolean semicolons = table.delimiter() == ';';
    boolean pointsElsewhere = !table.commas() && (!semicolons || table.points());
    if (!withComma && !commas && (points || !withPoint || pointsElsewhere)) {
      return DecimalMark.POINT;
    }
    if (semicolons && !points && !withPoint && (commas || (table.commas() && !table.points()))) {
      return DecimalMark.COMMA;
    }
    throw error(
        seen(
            Shape.THOUSANDS_COMMAS,
            Shape.THOUSANDS_POINTS,
            withComma && !commas ? Shape.COMMA_OR_THOUSANDS : Shape.POINT_OR_THOUSANDS,
            Shape.COMMA),
        "can be read in more than one way; pass --decimal-comma or --decimal-point, or"
            + " --text-column to keep it as text");
  }

  private long numbers() {
    return count(FRACTIONS)
        + count(
            Shape.INTEGER,
            Shape.LARGE_INTEGER,
            Shape.THOUSANDS_POINTS,
            Shape.THOUSANDS_COMMAS,
            Shape.CODE);
  }

  private long count(Shape... shapes) {
    return Arrays.stream(shapes).mapToLong(shape -> counts[shape.ordinal()]).sum();
  }

  private Shape seen(Shape... shapes) {
    return Arrays.stream(shapes).filter(first::containsKey).findFirst().orElseThrow();
  }

  private Example example(Shape shape) {
    return Objects.requireNonNull(first.get(shape));
  }

  private void note(Consumer<String> notes, Shape shape, String what) {
    notes.accept(
        "in column %s, %s %s".formatted(quote(column), quote(example(shape).cell()), what));
  }

  private BadFileException odd(Shape shape, String what) {
    return error(
        shape,
        what
            + "; correct it, or pass it to --null if it means nothing, or pass --text-column to"
            + " keep the column as text");
  }

  private BadFileException unclear(Shape shape, String what) {
    return error(shape, what + "; pass --text-column or --number-column");
  }

  private BadFileException error(Shape shape, String what) {
    Example example = example(shape);
    return new BadFileException(
        example.file(),
        example.line(),
        "%s in column %s %s".formatted(quote(example.cell()), quote(column), what));
  }
}
