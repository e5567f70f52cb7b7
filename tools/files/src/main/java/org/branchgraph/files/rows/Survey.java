package org.branchgraph.files.rows;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.files.values.BadValue.quote;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.read.Column;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.read.Row.Cell;
import org.branchgraph.files.read.Row.Form;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.Held;
import org.branchgraph.files.values.IdSpelling;
import org.branchgraph.files.values.Numerals;
import org.branchgraph.files.values.Numerals.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Finds how to read a column, from what the branch holds and all its cells. It refuses one that has
 * two readings.
 */
public final class Survey {
  /** Which cells such as NA are left out. */
  public enum Gaps {
    ALL("is taken as missing"),
    /** R puts all text in quotes, and a missing value in none. */
    UNQUOTED("is taken as missing where it has no quotes"),
    NONE("is kept as text; pass it to --null if it means nothing");

    private final String effect;

    Gaps(String effect) {
      this.effect = effect;
    }
  }

  /** How a column's cells become values. */
  public record Reading(CellType type, DecimalMark mark, Gaps gaps, Held held) {
    /** The cell's value, or null if it is a gap. */
    public @Nullable Object read(Cell cell) {
      String text = cell.spelling();
      if (text == null) {
        Object typed = requireNonNull(cell.value());
        return held.isNumber() ? held.fit(typed) : typed;
      }
      boolean dropsGap = gaps == Gaps.ALL || (gaps == Gaps.UNQUOTED && cell.form() == Form.BARE);
      return dropsGap && (text.isBlank() || Numerals.isGap(text.strip()))
          ? null
          : held.fit(type.parse(text, mark));
    }
  }

  private record Example(InputFile file, long line, String cell) {}

  private static final Shape[] FRACTIONS = {
    Shape.POINT, Shape.COMMA, Shape.POINT_OR_THOUSANDS, Shape.COMMA_OR_THOUSANDS, Shape.EXPONENT
  };

  /** Such as A1 or a GUID, which is neither a mistyped number nor a remark. */
  private static final Pattern IDENTIFIER =
      Pattern.compile("(?=.*\\d)([\\p{L}{][\\w:{}-]*|\\p{XDigit}[\\p{XDigit}-]{15,})");

  private final Column column;
  private final Map<Shape, Example> first = new EnumMap<>(Shape.class);
  private final long[] counts = new long[Shape.values().length];
  private final Set<Sign> signs = EnumSet.noneOf(Sign.class);

  private enum Sign {
    VARIED_TEXT,
    UNQUOTED_TEXT,
    IDENTIFIER,
    QUOTED_GAP,
    /** An end such as 2.10, which as a number would name another entity. */
    SPELLED_END,
    /** A NaN or an infinity as programs write it. INF, or anything in quotes, may be a code. */
    NON_FINITE
  }

  Survey(Column column) {
    this.column = column;
  }

  void add(String cell, boolean quoted, InputFile file, long line) {
    if (cell.isBlank()) {
      sign(Sign.QUOTED_GAP, quoted);
      return;
    }
    Shape shape = Numerals.shape(cell.strip());
    if (shape == Shape.INTEGER && cell.equals("0") && file.nulls().isEnd(cell)) {
      return; // It stands for no id, among numbers or words.
    }
    if (counts[shape.ordinal()]++ == 0) {
      first.put(shape, new Example(file, line, cell));
    }
    if (shape == Shape.TEXT) {
      sign(Sign.VARIED_TEXT, !example(shape).cell().equals(cell));
      sign(Sign.UNQUOTED_TEXT, !quoted);
      sign(Sign.IDENTIFIER, !signs.contains(Sign.IDENTIFIER) && IDENTIFIER.matcher(cell).matches());
    }
    sign(
        Sign.SPELLED_END,
        column.isEnd() && shape != Shape.INTEGER && IdSpelling.isRespelledByDouble(cell));
    sign(Sign.QUOTED_GAP, shape == Shape.GAP && quoted);
    sign(Sign.NON_FINITE, shape == Shape.NON_FINITE && !quoted && !cell.matches("INF|NAN"));
  }

  private void sign(Sign sign, boolean seen) {
    if (seen) {
      signs.add(sign);
    }
  }

  /** The survey of this one's cells and another's together. */
  Survey plus(Survey other) {
    var sum = new Survey(column);
    sum.first.putAll(other.first);
    sum.first.putAll(first);
    Arrays.setAll(sum.counts, i -> counts[i] + other.counts[i]);
    sum.signs.addAll(signs);
    sum.signs.addAll(other.signs);
    sum.sign(
        Sign.VARIED_TEXT,
        other.saw(Shape.TEXT)
            && !other.example(Shape.TEXT).cell().equals(sum.example(Shape.TEXT).cell()));
    return sum;
  }

  boolean saw(Shape... shapes) {
    return count(shapes) > 0;
  }

  /** The decimal mark, if some cell can be read with only one. */
  Optional<DecimalMark> evidentMark() {
    return saw(Shape.POINT, Shape.THOUSANDS_COMMAS)
        ? Optional.of(DecimalMark.POINT)
        : Optional.of(DecimalMark.COMMA).filter(_ -> saw(Shape.COMMA, Shape.THOUSANDS_POINTS));
  }

  boolean isAllNumerals() {
    return !saw(Shape.TEXT, Shape.FLAG);
  }

  /** Settles how to read the column. An option overrules the branch. */
  Reading reading(Clues table, Held held) {
    boolean numeric = column.numeric || (held.isNumber() && !column.mixed);
    if (numeric && !isAllNumerals()) {
      throw odd(
          seen(Shape.TEXT, Shape.FLAG),
          column.numeric ? "is no number" : "is no number, unlike what the branch holds");
    } else if (numeric && !column.numeric && saw(Shape.CODE)) {
      throw unclear(Shape.CODE, "looks like a code, but the branch holds numbers");
    }
    Gaps text = numeric || held == Held.FLAGS ? null : gapsIfText(table, held);
    if (text != null) {
      return new Reading(CellType.TEXT, DecimalMark.POINT, text, held);
    }
    if (held != Held.FLAGS && saw(Shape.FLAG) && (numbers() > 0 || saw(Shape.NON_FINITE))) {
      throw odd(Shape.FLAG, "is no number, unlike other cells");
    }
    if (saw(Shape.FLAG) || (held == Held.FLAGS && !numeric)) {
      return new Reading(CellType.FLAG, DecimalMark.POINT, Gaps.ALL, held);
    }
    DecimalMark mark = mark(table);
    boolean reals =
        saw(Shape.POINT, Shape.COMMA, Shape.EXPONENT, Shape.EXPONENT_OR_CODE, Shape.NON_FINITE)
            || saw(mark == DecimalMark.POINT ? Shape.POINT_OR_THOUSANDS : Shape.COMMA_OR_THOUSANDS)
            || (saw(Shape.CODE) && !Numerals.isDigits(example(Shape.CODE).cell()));
    boolean rounds = reals && saw(Shape.LARGE_INTEGER) && !column.numeric;
    if (rounds && !column.mixed) {
      throw unclear(Shape.LARGE_INTEGER, "would be rounded, as other cells are doubles");
    }
    boolean respells = signs.contains(Sign.SPELLED_END) && column.isEnd() && !column.numeric;
    return new Reading(
        rounds || respells ? CellType.TEXT : reals ? CellType.REAL : CellType.INTEGER,
        mark,
        Gaps.ALL,
        held.isText() ? Held.UNKNOWN : held);
  }

  /** A doubtful cell must read the same by its own file's clues as by those of all the files. */
  void requireSameMark(Clues file, Reading reading) {
    Shape[] doubtful = {Shape.POINT_OR_THOUSANDS, Shape.COMMA_OR_THOUSANDS};
    if (reading.type() != CellType.TEXT && saw(doubtful) && mark(file) != reading.mark()) {
      throw error(seen(doubtful), "has another decimal mark than other files; import them apart");
    }
  }

  /** Which gaps the column has if it is text, or null if it is not. */
  private @Nullable Gaps gapsIfText(Clues table, Held held) {
    if (saw(Shape.TEXT)) {
      checkForStrayWords(held);
      return signs.contains(Sign.UNQUOTED_TEXT) ? Gaps.NONE : Gaps.UNQUOTED;
    } else if (held == Held.WORDS) {
      return table.quotes() ? Gaps.UNQUOTED : Gaps.NONE;
    } else if (held == Held.CODES
        || (!saw(Shape.FLAG) && isCodes(column.mixed || column.declaredText))) {
      return Gaps.ALL;
    }
    boolean words = signs.contains(Sign.QUOTED_GAP) || saw(Shape.NON_FINITE);
    return words && numbers() == 0 && !saw(Shape.FLAG) && !signs.contains(Sign.NON_FINITE)
        ? Gaps.UNQUOTED
        : null;
  }

  /** Says what a reading does to these cells that their writer may not expect. */
  void explain(Reading reading, Consumer<String> notes) {
    if (saw(Shape.GAP)) {
      note(notes, Shape.GAP, reading.gaps().effect);
    }
    if (reading.type() == CellType.TEXT && saw(Shape.INTEGER) && !saw(Shape.TEXT)) {
      note(
          notes,
          Shape.INTEGER,
          reading.held.isText()
              ? "is text, as on the branch"
              : "is text, since other cells are codes");
    }
  }

  /**
   * What is known of a file beyond one column.
   *
   * @param chosen by an option
   * @param quotes whether some cell is in quotes, and no word is without
   * @param points whether any column has a clear decimal point
   * @param commas whether any has a clear decimal comma
   */
  record Clues(
      @Nullable DecimalMark chosen,
      boolean semicolons,
      boolean quotes,
      boolean points,
      boolean commas) {}

  /** A few words among numbers are more likely slips or remarks than a sign that all is text. */
  private void checkForStrayWords(Held held) {
    long typed = numbers() - count(Shape.EXPONENT_OR_CODE) + count(Shape.FLAG);
    boolean few = typed >= count(Shape.TEXT) || (typed > 0 && !signs.contains(Sign.VARIED_TEXT));
    boolean codes = !saw(FRACTIONS) && (saw(Shape.CODE) || signs.contains(Sign.IDENTIFIER));
    if (few
        && !held.isText()
        && !codes
        && !column.mixed
        && !(column.declaredText && held != Held.FLAGS)) {
      throw odd(
          Shape.TEXT,
          saw(Shape.FLAG)
              ? "is not true or false, unlike other cells"
              : "is no number, unlike other cells");
    }
  }

  private boolean isCodes(boolean ids) {
    if (saw(Shape.CODE)) {
      if (saw(FRACTIONS) && column.declaredNumber && !ids) {
        return false;
      } else if (saw(FRACTIONS) && !ids) {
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
    boolean semicolons = table.semicolons();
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
    return count(Shape.values()) - count(Shape.TEXT, Shape.FLAG, Shape.GAP, Shape.NON_FINITE);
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
        "%s: in column %s, %s %s"
            .formatted(
                example(shape).file.path(),
                quote(column.name),
                quote(example(shape).cell()),
                what));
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
    return example.file.error(
        example.line,
        "%s in column %s %s".formatted(quote(example.cell()), quote(column.name), what));
  }
}
