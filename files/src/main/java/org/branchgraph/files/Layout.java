package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.files.ImportOptions.Quotes;
import org.jspecify.annotations.Nullable;

/**
 * Where a delimited file's table is.
 *
 * @param lines the file's first lines
 * @param start which of them is the header or, without one, the first row
 * @param titles the header's cells, or the columns' numbers
 */
record Layout(Dialect dialect, List<Line> lines, int start, List<String> titles) {
  private static final List<Character> DELIMITERS = List.of('\t', ',', ';', '|');
  private static final int LINES_SAMPLED = 200;
  private static final Pattern COMMENT = Pattern.compile("#([ #].*|\\s*)|sep=.|\\s*");

  /** Under the header, the USGS's RDB tables give each column's width and type. */
  private static final Pattern RDB_FORMAT = Pattern.compile("\\d+[sndSND]");

  private static final Pattern RULE = Pattern.compile(":?[-=+]{2,}:?");
  private static final Pattern UNIT = Pattern.compile("-+|\\[.*]|\\(.*\\)");

  record Line(long number, List<String> cells) {}

  /** Finds the delimiter and the header, and refuses if the file leaves either in doubt. */
  static Layout find(InputFile file) throws IOException {
    ImportOptions options = file.options();
    int skipped = options.skipLines == null ? leadingComments(file) : options.skipLines;
    Quotes quotes = Objects.requireNonNullElse(options.quotes, Quotes.DOUBLE);
    List<Layout> tables = new ArrayList<>();
    for (char delimiter : options.delimiter == null ? DELIMITERS : List.of(options.delimiter)) {
      tables.add(under(new Dialect(delimiter, quotes, skipped), file));
    }
    Comparator<Layout> likelihood =
        Comparator.comparing((Layout table) -> table.problem(file) == null)
            .thenComparing(table -> table.titles.size() > 1)
            .thenComparing(Layout::fit);
    Layout best = Collections.max(tables, likelihood);
    if (options.delimiter == null) {
      for (Layout other : tables) {
        if (other.titles.size() > 1 && likelihood.compare(best, other) == 0) {
          best = best.orRival(other, file);
        }
      }
      best = best.orSpaces(under(new Dialect(' ', quotes, skipped), file), file);
    }
    best.check(file);
    return best;
  }

  long line() {
    return lines.isEmpty() ? dialect.skipped() + 1 : lines.get(start).number();
  }

  /** The line under the header if it only describes or underlines the columns, or else null. */
  @Nullable List<String> formatRow(InputFile file) {
    List<String> cells = rows(file).isEmpty() ? List.of() : rows(file).getFirst().cells();
    boolean format =
        file.options().header
            && cells.size() == titles.size()
            && (isRdb(file) || cells.stream().allMatch(RULE.asMatchPredicate()));
    return format ? cells : null;
  }

  boolean isRdb(InputFile file) {
    return dialect.delimiter() == '\t'
        && titles.size() > 1
        && file.options().header
        && !rows(file).isEmpty()
        && rows(file).getFirst().cells().stream().allMatch(RDB_FORMAT.asMatchPredicate());
  }

  /** The first lines of data. */
  List<Line> rows(InputFile file) {
    return lines.subList(
        Math.min(lines.size(), file.options().header ? start + 1 : start), lines.size());
  }

  /** Whether a line has a cell for each column, and none beyond. */
  boolean fits(List<String> cells) {
    return cells.size() >= Cells.width(titles) && Cells.width(cells) <= titles.size();
  }

  private long fit() {
    return lines.stream().skip(start).filter(line -> fits(line.cells())).count();
  }

  /** Two delimiters fit equally well. Tabs are never part of a cell, and decimal commas often. */
  private Layout orRival(Layout other, InputFile file) {
    if (other.dialect.equals(dialect) || dialect.delimiter() == '\t' || problem(file) != null) {
      return this;
    }
    if (dialect.delimiter() == ','
        && other.cells(file).filter(cell -> cell.contains(",")).allMatch(Numerals::isNumeric)) {
      return other;
    }
    throw twoDelimiters(other, file);
  }

  /** Ids may hold spaces, so those part columns only if nothing else does, or between numbers. */
  private Layout orSpaces(Layout spaces, InputFile file) {
    if (spaces.titles.size() < 2 || spaces.problem(file) != null) {
      return this;
    }
    boolean numbers =
        spaces.cells(file).allMatch(cell -> Numerals.isNumeric(cell) || Numerals.isGap(cell));
    if (problem(file) != null || (numbers && !spaces.rows(file).isEmpty())) {
      return spaces;
    }
    boolean numbered =
        spaces.rows(file).stream().allMatch(row -> Numerals.isDigits(row.cells().getFirst()));
    if (titles.size() == 1 && (numbered || spaces.fit() == spaces.lines.size() - spaces.start)) {
      throw file.error(
          line(),
          "%s may be one cell or several; pass --delimiter space to split it, or --delimiter , to keep it whole"
              .formatted(quote(lines.get(start).cells().getFirst())));
    }
    return this;
  }

  private BadFileException twoDelimiters(Layout other, InputFile file) {
    return file.error(
        line(),
        "%s may be split at '%c' or at '%c'; pass --delimiter"
            .formatted(text(lines.get(start)), dialect.delimiter(), other.dialect.delimiter()));
  }

  private Stream<String> cells(InputFile file) {
    return rows(file).stream().flatMap(row -> row.cells().stream());
  }

  private String text(Line line) {
    return quote(String.join(String.valueOf(dialect.delimiter()), line.cells()));
  }

  private @Nullable String problem(InputFile file) {
    try {
      titles.forEach(Row::checkUnicode);
      Header.parse(titles, file);
      return null;
    } catch (BadValue e) {
      return e.cause();
    }
  }

  private void check(InputFile file) throws IOException {
    if (lines.isEmpty()) {
      try (var cells = new Cells(file, dialect)) {
        cells.next(); // Names the fault, if one ended the sample.
      }
      throw file.error(line(), "no table begins here");
    }
    String problem = problem(file);
    if (problem != null) {
      throw file.error(line(), problem);
    }
    if (!file.options().header) {
      return;
    }
    if (file.options().skipLines == null) {
      checkHeader(file);
    }
    List<Line> rows = rows(file);
    if (rows.size() > 1
        && formatRow(file) == null
        && isUnits(rows.get(0))
        && !isUnits(rows.get(1))) {
      throw file.error(
          rows.getFirst().number(),
          "this looks like a row of units; remove it, or move it down if it is data");
    }
  }

  private void checkHeader(InputFile file) {
    for (Line above : lines.subList(0, start)) {
      int width = Cells.width(above.cells());
      boolean title = width == 1 && above.cells().getFirst().contains(" ");
      if (width == Cells.width(titles) && !title) {
        throw file.error(
            above.number(),
            "%s stands above the header, and may be a row; move it down, or pass --skip-lines %d"
                .formatted(text(above), line() - 1));
      }
    }
    if (Header.isChosenByNumber(file) && resemblesRows(file)) {
      throw file.error(
          line(),
          "%s looks like data; pass --no-header if it is, or --skip-lines %d if it is the header"
              .formatted(text(lines.get(start)), line() - 1));
    }
  }

  /** Whether a title is a number, or differs from a cell below only in its digits. */
  private boolean resemblesRows(InputFile file) {
    Set<String> below =
        rows(file).stream()
            .filter(row -> !row.cells().equals(titles))
            .flatMap(row -> row.cells().stream())
            .map(Layout::withoutDigits)
            .collect(Collectors.toSet());
    return titles.stream()
        .filter(title -> !title.isEmpty())
        .anyMatch(title -> Numerals.isNumeric(title) || below.contains(withoutDigits(title)));
  }

  private static String withoutDigits(String cell) {
    return cell.replaceAll("\\d+", "0");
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
    if (file.options().quotes != null || (sound && !table.isRdb(file))) {
      return table;
    }
    Dialect other = dialect.with(table.isRdb(file) ? Quotes.NONE : Quotes.BACKSLASH);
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
              dialect, lines, i, file.options().header ? cells : Header.numbers(cells.size())));
    }
    if (tables.isEmpty() || file.options().skipLines != null) {
      return Iterables.getFirst(tables, new Layout(dialect, lines, 0, List.of()));
    }
    boolean named = file.options().header && !Header.isChosenByNumber(file);
    return tables.stream()
        .filter(table -> named && table.problem(file) == null)
        .max(Comparator.comparing(Layout::fit))
        .or(() -> tables.stream().filter(table -> !table.beginsWithTitle(file)).findFirst())
        .orElse(tables.getFirst());
  }

  private boolean beginsWithTitle(InputFile file) {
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
      for (List<String> next; lines.size() < LINES_SAMPLED && (next = cells.next()) != null; ) {
        lines.add(new Line(cells.line(), next));
      }
      return true;
    } catch (BadFileException e) {
      return false; // Under the wrong delimiter quotes seem misplaced. A real fault comes up again.
    }
  }
}
