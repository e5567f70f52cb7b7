package org.branchgraph.files.read;

import static org.branchgraph.files.Graph.ROOT;
import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.Quotes;
import org.branchgraph.files.read.Cells.Line;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.Names;
import org.branchgraph.files.values.Numerals;
import org.branchgraph.files.values.Numerals.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Where a delimited file's table is.
 *
 * @param lines the file's first lines
 * @param start which of them is the header or, without one, the first row
 * @param titles the header's cells, or the columns' numbers
 */
record Layout(InputFile file, Dialect dialect, List<Line> lines, int start, List<String> titles) {
  static final String OTHER_HEADER =
      "this is the header of a table with other columns; pass the tables as separate files";

  private static final List<Character> DELIMITERS = List.of('\t', ',', ';', '|');
  private static final int LINES_SAMPLED = 200;
  private static final Pattern COMMENT = Pattern.compile("#([ #].*|\\s*)|sep=.|\\s*");

  /** Under the header, the USGS's RDB tables give each column's width and type. */
  private static final Pattern RDB_FORMAT = Pattern.compile("\\d+[sndSND]");

  private static final Pattern RULE = Pattern.compile(":?[-=+]{2,}:?");
  private static final Pattern UNIT = Pattern.compile("-+|\\[.*]|\\(.*\\)");

  /** Such as km, m3/s or mg/L. */
  private static final Pattern BARE_UNIT =
      Pattern.compile(
          "([kcm]?m|ft|mi)[23²³]?|ha|cfs|%|°[CF]|[a-zµ]{1,3}[23²³]?/[a-zA-Z]{1,3}[23²³]?");

  /** Finds the delimiter and the header, and refuses if the file leaves either in doubt. */
  static Layout find(InputFile file) throws IOException {
    Integer given = file.options().skipLines;
    int skipped = given == null ? leadingComments(file) : given;
    try {
      return find(file, skipped, false);
    } catch (BadFileException noHeader) {
      // NumPy writes the header as a comment.
      try {
        Layout table = find(file, given == null ? Math.max(0, skipped - 1) : skipped, true);
        if (file.options().header && table.titles.size() > 1 && table.fit() == table.lines.size()) {
          return table;
        }
      } catch (BadFileException e) {
        noHeader.addSuppressed(e);
      }
      throw noHeader;
    }
  }

  private static Layout find(InputFile file, int skipped, boolean commented) throws IOException {
    ImportOptions options = file.options();
    Quotes quotes = Objects.requireNonNullElse(options.quotes, Quotes.DOUBLE);
    List<Layout> tables = new ArrayList<>();
    for (char delimiter : options.delimiter == null ? DELIMITERS : List.of(options.delimiter)) {
      tables.add(under(new Dialect(delimiter, quotes, skipped, commented), file));
    }
    Comparator<Layout> likelihood =
        Comparator.comparing((Layout table) -> table.problem() == null)
            .thenComparing(table -> table.titles.size() > 1)
            .thenComparing(Layout::fit);
    Layout best = Collections.max(tables, likelihood);
    if (options.delimiter == null) {
      for (Layout other : tables) {
        if (other.titles.size() > 1 && likelihood.compare(best, other) == 0) {
          best = best.orRival(other);
        }
      }
      best = best.orSpaces(under(new Dialect(' ', quotes, skipped, commented), file));
    }
    best.check();
    return best;
  }

  long line() {
    return lines.isEmpty() ? dialect.skipped() + 1 : lines.get(start).number();
  }

  /** The line under the header if it only describes or underlines the columns, or else null. */
  @Nullable List<String> formatRow() {
    List<String> cells = rows().isEmpty() ? List.of() : rows().getFirst().cells();
    boolean format =
        file.options().header
            && cells.size() == titles.size()
            && (isRdb() || cells.stream().allMatch(RULE.asMatchPredicate()));
    return format ? cells : null;
  }

  boolean isRdb() {
    return dialect.delimiter() == '\t'
        && titles.size() > 1
        && file.options().header
        && !rows().isEmpty()
        && rows().getFirst().cells().stream().allMatch(RDB_FORMAT.asMatchPredicate())
        && (dialect.skipped() > 0
            ? !rows().stream()
                .filter(row -> !row.cells().equals(rows().getFirst().cells()))
                .anyMatch(row -> row.cells().stream().allMatch(RDB_FORMAT.asMatchPredicate()))
            : !hasLikeBelow(RDB_FORMAT.asMatchPredicate()));
  }

  /** Whether the cells are the titles, in any order and case. */
  boolean resemblesHeader(List<String> cells) {
    return cells.size() == titles.size()
        && cells.size() > 1
        && titles.stream().anyMatch(cells.getFirst()::equalsIgnoreCase)
        && folded(cells).equals(folded(titles));
  }

  private static Set<String> folded(List<String> cells) {
    return cells.stream().map(cell -> cell.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
  }

  /** Whether a cell of this kind in the first row has another below it, and so is data. */
  private boolean hasLikeBelow(Predicate<String> kind) {
    List<String> first = rows().getFirst().cells();
    return rows().stream()
        .map(Line::cells)
        .filter(cells -> !cells.equals(first))
        .anyMatch(
            cells ->
                IntStream.range(0, Math.min(first.size(), cells.size()))
                    .anyMatch(i -> kind.test(first.get(i)) && kind.test(cells.get(i))));
  }

  /** The first lines of data. */
  List<Line> rows() {
    return lines.subList(
        Math.min(lines.size(), file.options().header ? start + 1 : start), lines.size());
  }

  /** Whether a line has a cell for each column, or shows by its alignment that it ends early. */
  boolean fits(Line line) {
    return line.cells().size() >= Cells.width(titles)
        ? Cells.width(line.cells()) <= titles.size()
        : line.endsUnder(lines.get(start));
  }

  /** The text that spaces part into two cells, though it is aligned as one, or else null. */
  @Nullable String splitCell(Line line) {
    for (int i = 0; i + 1 < line.starts().size(); i++) {
      List<String> pair = line.cells().subList(i, i + 2);
      if (line.hasPairUnder(lines.get(start), i)
          && !pair.stream().allMatch(Numerals::isNumeric)
          && isPaddedAfter(i)
          && isPairFlush(line, i)) {
        return String.join(" ", pair);
      }
    }
    return null;
  }

  /** Where single spaces part two columns in every line, they line up only by chance. */
  private boolean isPaddedAfter(int cell) {
    return lines.stream().skip(start).anyMatch(line -> line.isPaddedAfter(cell));
  }

  /** Ragged lines are flush at their beginning, and often by chance, so other rows must agree. */
  private boolean isPairFlush(Line line, int cell) {
    Line top = lines.get(start);
    if (line.isFlushLeft(cell, top, cell)
        && (cell > 0 || rows().stream().anyMatch(row -> row.isFlushLeft(1, top, 1)))) {
      return true;
    }
    return line.isFlushRight(cell + 1, top, cell)
        && rows().stream().anyMatch(row -> row.isFlushRight(cell, top, cell));
  }

  private long fit() {
    return lines.stream().skip(start).filter(this::fits).count();
  }

  /** Two delimiters fit equally well. Tabs are never part of a cell, and decimal commas often. */
  private Layout orRival(Layout other) {
    if (other.dialect.equals(dialect) || dialect.delimiter() == '\t' || problem() != null) {
      return this;
    }
    if (dialect.delimiter() == ','
        && other.cells().filter(cell -> cell.contains(",")).allMatch(Numerals::isNumeric)) {
      return other;
    }
    throw file.error(
        line(),
        "%s may be split at '%c' or at '%c'; pass --delimiter"
            .formatted(text(lines.get(start)), dialect.delimiter(), other.dialect.delimiter()));
  }

  /** Ids may hold spaces, so those part columns only if nothing else does, or between numbers. */
  private Layout orSpaces(Layout spaces) {
    if (spaces.titles.size() < 2 || spaces.problem() != null) {
      return this;
    }
    boolean numbers =
        spaces.cells().allMatch(cell -> Numerals.isNumeric(cell) || Numerals.isGap(cell));
    if (problem() != null || (numbers && !spaces.rows().isEmpty())) {
      return spaces;
    }
    boolean numbered =
        spaces.rows().stream().allMatch(row -> Numerals.isDigits(row.cells().getFirst()));
    if (titles.size() == 1 && (numbered || spaces.fit() == spaces.lines.size() - spaces.start)) {
      throw file.error(
          line(),
          "%s may be one cell or several; pass --delimiter space to split it, or --delimiter , to keep it whole"
              .formatted(quote(lines.get(start).cells().getFirst())));
    }
    return this;
  }

  private Stream<String> cells() {
    return rows().stream().flatMap(row -> row.cells().stream());
  }

  private String text(Line line) {
    return quote(String.join(String.valueOf(dialect.delimiter()), line.cells()));
  }

  private @Nullable String problem() {
    try {
      titles.forEach(Names::checkUnicode);
      Header.parse(titles, file);
      return null;
    } catch (BadValue e) {
      return e.cause();
    }
  }

  private void check() throws IOException {
    if (lines.isEmpty()) {
      try (var cells = new Cells(file, dialect)) {
        cells.next(); // Names the fault, if one ended the sample.
      }
      throw file.error(line(), "no table begins here");
    }
    String problem = problem();
    if (problem != null) {
      throw file.error(line(), problem);
    }
    if (!file.options().header) {
      return;
    }
    if (file.options().skipLines == null) {
      checkHeader();
    }
    List<Line> rows = rows();
    if (rows.size() > 1 && formatRow() == null && beginsWithUnits()) {
      throw file.error(
          rows.getFirst().number(),
          "this looks like a row of units; remove it, or move it down if it is data");
    }
  }

  private void checkHeader() {
    for (Line above : lines.subList(0, start)) {
      int width = Cells.width(above.cells());
      boolean title = width == 1 && above.cells().getFirst().contains(" ");
      boolean hasRow =
          lines.subList(lines.indexOf(above) + 1, start).stream()
              .anyMatch(below -> below.cells().size() == above.cells().size());
      if (hasRow
          && !Header.isChosenByNumber(file)
          && new Layout(file, dialect, lines, start, above.cells()).problem() == null) {
        throw file.error(
            line(),
            "%s, or --skip-lines %s if the lines above are no table"
                .formatted(OTHER_HEADER, line() - 1));
      }
      if (width == Cells.width(titles) && !title) {
        throw file.error(
            above.number(),
            "%s stands above the header, and may be a row; move it down, or pass --skip-lines %s"
                .formatted(text(above), line() - 1));
      }
    }
    if (Header.isChosenByNumber(file)
        && resemblesRows()
        && IntStream.range(0, titles.size()).noneMatch(this::namesNumbers)) {
      throw file.error(
          line(),
          "%s looks like data; pass --no-header if it is, or --skip-lines %s if it is the header"
              .formatted(text(lines.get(start)), line() - 1));
    }
  }

  /** Whether a title is a number, or differs from a cell below only in its digits. */
  private boolean resemblesRows() {
    Set<String> below =
        rows().stream()
            .filter(row -> !row.cells().equals(titles))
            .flatMap(row -> row.cells().stream())
            .map(Layout::withoutDigits)
            .collect(Collectors.toSet());
    return titles.stream()
        .filter(title -> !title.isEmpty())
        .anyMatch(title -> Numerals.isNumeric(title) || below.contains(withoutDigits(title)));
  }

  /** Whether a word stands above a column of numbers. */
  private boolean namesNumbers(int column) {
    String title = titles.get(column);
    return title.matches("\\p{L}\\D+")
        && !title.equals(ROOT)
        && Numerals.shape(title) == Shape.TEXT
        && !rows().isEmpty()
        && rows().stream()
            .allMatch(row -> Numerals.isNumeric(Iterables.get(row.cells(), column, "")));
  }

  private static String withoutDigits(String cell) {
    return cell.replaceAll("\\d+", "0");
  }

  private boolean beginsWithUnits() {
    Line first = rows().getFirst();
    List<String> cells = first.cells();
    List<String> later = cells.stream().skip(1).filter(cell -> !cell.isEmpty()).toList();
    if (later.isEmpty() || resemblesHeader(cells) || later.stream().anyMatch(Numerals::isNumeric)) {
      return isUnits(first) && !isUnits(rows().get(1));
    }
    Predicate<String> unit = cell -> BARE_UNIT.matcher(cell).matches() && !Numerals.isGap(cell);
    return (isUnits(first) && !isUnits(rows().get(1)))
        || (file.kind() == Kind.ENTITIES
            && !titles.getFirst().isEmpty()
            && cells.getFirst().equals(titles.getFirst()))
        || (later.stream().allMatch(unit.or(UNIT.asMatchPredicate()))
            && later.stream().filter(unit).count() > 1
            && later.stream().anyMatch(cell -> cell.length() > 1)
            && !hasLikeBelow(unit));
  }

  private static boolean isUnits(Line row) {
    List<String> filled = row.cells().stream().filter(cell -> !cell.isEmpty()).toList();
    return UNIT.matcher(filled.getFirst()).matches()
        && filled.stream().noneMatch(Numerals::isNumeric);
  }

  private static Layout under(Dialect dialect, InputFile file) throws IOException {
    List<Line> lines = new ArrayList<>();
    boolean sound = sample(file, dialect, lines);
    Layout table = among(lines, dialect, file);
    if (file.options().quotes != null || (sound && !table.isRdb())) {
      return table;
    }
    Dialect other = dialect.with(table.isRdb() ? Quotes.NONE : Quotes.BACKSLASH);
    List<Line> again = new ArrayList<>();
    return sample(file, other, again) ? among(again, other, file) : table;
  }

  /**
   * The header is the line that names the columns that the import needs. Where they have only
   * numbers, any line would do, so the table begins at the first that is not clearly a title.
   */
  private static Layout among(List<Line> lines, Dialect dialect, InputFile file) {
    List<Layout> tables = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      List<String> cells = lines.get(i).cells();
      tables.add(
          new Layout(
              file,
              dialect,
              lines,
              i,
              file.options().header ? cells : Header.numbers(cells.size())));
    }
    if (tables.isEmpty() || file.options().skipLines != null) {
      return Iterables.getFirst(tables, new Layout(file, dialect, lines, 0, List.of()));
    }
    boolean named = file.options().header && !Header.isChosenByNumber(file);
    return tables.stream()
        .filter(table -> named && table.problem() == null)
        .max(Comparator.comparing(Layout::fit))
        .or(() -> tables.stream().filter(table -> !table.beginsWithTitle()).findFirst())
        .orElse(tables.getFirst());
  }

  private boolean beginsWithTitle() {
    List<String> cells = lines.get(start).cells();
    List<String> later = lines.getLast().cells();
    String first = cells.getFirst();
    if (Cells.width(cells) > 1 || later.size() == 1 || Numerals.isNumeric(first)) {
      return false;
    }
    // Without a header, it may be a row whose other cells are empty.
    boolean words = first.contains(" ") || withoutDigits(first).equals(first);
    return file.options().header
        || (words && Numerals.isNumeric(later.getFirst()))
        || (cells.size() == 1 && first.contains(" "));
  }

  /** Comments are not parsed, since their quotes need not be in pairs. */
  private static int leadingComments(InputFile file) throws IOException {
    try (Stream<String> text = file.text().lines()) {
      return (int) text.takeWhile(COMMENT.asMatchPredicate()).count();
    }
  }

  /** Adds the first lines, and returns whether their quotes are in order. */
  private static boolean sample(InputFile file, Dialect dialect, List<Line> lines)
      throws IOException {
    try (var cells = new Cells(file, dialect)) {
      for (Line next; lines.size() < LINES_SAMPLED && (next = cells.next()) != null; ) {
        lines.add(next);
      }
      return true;
    } catch (BadFileException e) {
      return false; // Under the wrong delimiter quotes seem misplaced. A real fault comes up again.
    }
  }
}
