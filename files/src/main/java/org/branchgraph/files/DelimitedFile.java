package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.files.Column.Role;
import org.jspecify.annotations.Nullable;

/** Reads CSV and its kin: once to learn the columns' types, and once for the rows. */
final class DelimitedFile {
  private static final Pattern LIST_SEPARATOR = Pattern.compile("(?<!\\\\);");

  private static final Pattern POINT_ZERO = Pattern.compile("-?\\d+\\.0");

  /** What a row of units has under the id. The USGS's tables have a width there, such as 15s. */
  private static final Pattern NO_UNIT = Pattern.compile("-+|\\[.*]|\\(.*\\)|\\d+[sn]");

  private static final Set<String> TOTALS = Set.of("Total", "TOTAL", "Grand Total");

  private interface LineAction {
    /** Returns whether to go on. */
    boolean accept(List<String> cells, long line);
  }

  private final InputFile file;
  private final ImportOptions options;
  private final Layout layout;
  private final List<Column> columns;

  /** For each column whose type is inferred. */
  private final @Nullable Survey[] surveys;

  private final BitSet pointZero = new BitSet();
  private @Nullable Row lastRow;

  DelimitedFile(InputFile file) throws IOException {
    this.file = file;
    this.options = file.options();
    this.layout = Layout.find(file);
    this.columns = new ArrayList<>(Header.parse(layout.titles(), file.kind(), options));
    this.surveys = new Survey[columns.size()];
  }

  void read(Consumer<Row> rows, Consumer<String> notes) throws IOException {
    if (layout.line() > 1) {
      notes.accept("the table begins at line " + layout.line());
    }
    try {
      Header.nameProps(columns, layout.titles(), file, notes);
    } catch (BadValue e) {
      throw file.error(layout.line(), e.cause());
    }
    if (columns.getFirst().equals(Column.prop(""))) {
      notes.accept("the first column has no name, and is left out as row numbers");
      columns.set(0, columns.getFirst().as(Role.IGNORED));
    }
    inferTypes(notes);
    findPointZeroIds(notes);
    forEachLine(
        (cells, line) -> {
          Row row = row(cells, line);
          if (lastRow == null && looksLikeUnits(row)) {
            throw new BadValue(
                "this looks like a row of units; remove it, or move it down if it is data");
          }
          lastRow = row;
          rows.accept(row);
          return true;
        });
    if (lastRow != null && lastRow.id != null && TOTALS.contains(lastRow.id)) {
      throw file.error(
          lastRow.line,
          "this looks like a row of totals; remove it, or move it up if it is an entity");
    }
  }

  private boolean looksLikeUnits(Row row) {
    String name = row.id == null ? row.source : row.id;
    return name != null
        && NO_UNIT.matcher(name).matches()
        && Arrays.stream(surveys)
            .anyMatch(survey -> survey != null && survey.isTextOnlyFor(row.line));
  }

  /** A data frame writes whole numbers as 17.0 once their column has a gap. The id is still 17. */
  private void findPointZeroIds(Consumer<String> notes) throws IOException {
    for (int i = 0; i < columns.size(); i++) {
      Role role = columns.get(i).role();
      boolean ids = role == Role.ID || role == Role.SOURCE || role == Role.TARGET;
      pointZero.set(i, ids && !options.textColumns.contains(layout.titles().get(i)));
    }
    var filled = new BitSet();
    forEachLine(
        (cells, line) -> {
          for (int i = -1; (i = pointZero.nextSetBit(i + 1)) >= 0 && i < cells.size(); ) {
            if (!cells.get(i).isEmpty() && !options.nulls.contains(cells.get(i))) {
              filled.set(i);
              pointZero.set(i, POINT_ZERO.matcher(cells.get(i)).matches());
            }
          }
          return !pointZero.isEmpty();
        });
    pointZero.and(filled);
    pointZero.stream()
        .mapToObj(i -> "the ids in column " + quote(layout.titles().get(i)) + " lose their '.0'")
        .forEach(notes);
  }

  private void inferTypes(Consumer<String> notes) throws IOException {
    boolean any = false;
    for (int i = 0; i < surveys.length; i++) {
      if (columns.get(i).role() == Role.PROP && columns.get(i).type() == null) {
        surveys[i] = new Survey(options.decimalComma);
        any = true;
      }
    }
    if (any) {
      forEachLine(this::survey);
    }
    for (int i = 0; i < surveys.length; i++) {
      Survey survey = surveys[i];
      if (survey != null) {
        review(quote(columns.get(i).name()), survey, notes);
        columns.set(i, columns.get(i).typed(survey.type()));
      }
    }
  }

  private boolean survey(List<String> cells, long line) {
    for (int i = 0; i < Math.min(surveys.length, cells.size()); i++) {
      Survey survey = surveys[i];
      String cell = cells.get(i);
      if (survey != null && !cell.isEmpty() && !Row.isNullProp(cell, options.nulls)) {
        survey.add(cell, line);
      }
    }
    return true;
  }

  private void review(String column, Survey survey, Consumer<String> notes) {
    Survey.Example unclear = survey.ambiguity(layout.delimiter() == ';');
    if (unclear != null) {
      throw file.error(
          unclear.line(),
          ("%s in column %s can be read in more than one way; pass --decimal-comma, or"
                  + " --text-column to keep it as text, or write it without thousands marks")
              .formatted(quote(unclear.cell()), column));
    }
    Survey.Example gap = survey.gap();
    if (gap != null) {
      notes.accept("in column %s, %s is taken as missing".formatted(column, quote(gap.cell())));
    }
    String surprise = survey.surprise();
    if (surprise != null) {
      notes.accept("column " + column + " " + surprise);
    }
  }

  private void forEachLine(LineAction action) throws IOException {
    int needed = options.header ? Cells.width(layout.titles()) : columns.size();
    try (var lines = new Cells(file, layout.delimiter())) {
      for (List<String> cells; (cells = lines.next()) != null; ) {
        // Files that were joined end to end repeat their header.
        if (lines.line() < layout.line() || (options.header && cells.equals(layout.titles()))) {
          continue;
        }
        try {
          if (cells.size() < needed || Cells.width(cells) > columns.size()) {
            throw new BadValue(
                "%d cells, where line %d has %d; check the delimiters and quotes, and remove lines"
                    + " that are no part of the table",
                cells.size(), layout.line(), needed);
          }
          if (!action.accept(cells, lines.line())) {
            return;
          }
        } catch (BadValue e) {
          throw file.error(lines.line(), e.cause());
        }
      }
    }
  }

  private Row row(List<String> cells, long line) {
    var row = new Row(line);
    for (int i = 0; i < Math.min(columns.size(), cells.size()); i++) {
      Column column = columns.get(i);
      String cell = cells.get(i);
      if (cell.isEmpty() || column.role() == Role.IGNORED) {
        continue;
      }
      if (column.role() != Role.PROP) {
        boolean shorten = pointZero.get(i) && !options.nulls.contains(cell);
        row.setName(column, shorten ? cell.substring(0, cell.length() - 2) : cell, options.nulls);
      } else if (!Row.isNullProp(cell, options.nulls)) {
        addProp(row, column, cell, surveys[i] != null);
      }
    }
    return row;
  }

  private void addProp(Row row, Column column, String cell, boolean inferred) {
    CellType type = column.type() == null ? CellType.TEXT : column.type();
    if (inferred && type != CellType.TEXT && Survey.isGap(cell)) {
      return;
    }
    // Where the survey let commas through, they are decimal marks.
    boolean decimalComma = inferred || options.decimalComma;
    try {
      row.addProp(column.name(), column.list() ? list(type, cell) : type.parse(cell, decimalComma));
    } catch (BadValue e) {
      throw new BadValue("in column %s, %s", quote(column.name()), e.cause());
    }
  }

  private Value list(CellType type, String cell) {
    var list = ValueList.newBuilder();
    for (String item : LIST_SEPARATOR.split(cell)) {
      String text = type == CellType.TEXT ? item.replace("\\;", ";") : item.strip();
      if (type == CellType.TEXT || !text.isEmpty()) {
        list.addValues(type.parse(text, options.decimalComma));
      }
    }
    return Value.newBuilder().setList(list).build();
  }
}
