package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.Numerals.Shape;
import org.branchgraph.files.Survey.Reading;
import org.jspecify.annotations.Nullable;

/** Reads CSV and its kin: once to learn the columns' types, and once for the rows. */
final class DelimitedFile implements Table {
  private static final Pattern LIST_SEPARATOR = Pattern.compile("(?<!\\\\);");
  private static final Pattern TOTALS = Pattern.compile("(?i)(grand )?totals?:?|sum:?");

  private interface LineAction {
    void accept(List<String> cells, Cells reader);
  }

  private final InputFile file;
  private final ImportOptions options;
  private final Layout layout;
  private final Header header;
  private final List<Column> columns;

  // For each column whose type is inferred.
  private final @Nullable Survey[] surveys;
  private final @Nullable Reading[] readings;

  /** By column. Most files spell all ids plainly, and are spared this pass. */
  private final Supplier<Map<Integer, IdSpelling>> spellings = Suppliers.memoize(this::surveyIds);

  private final BitSet respelled = new BitSet();
  private final BitSet filled = new BitSet();
  private @Nullable Row lastRow;

  DelimitedFile(InputFile file) throws IOException {
    this.file = file;
    this.options = file.options();
    this.layout = Layout.find(file);
    try {
      this.header = Header.parse(layout.titles(), file).withVendorTypes().withPropNames();
      if (header.columns().getFirst().equals(Column.prop("")) && startsWithRowNumbers()) {
        header.leaveOutRowNumbers(0);
      }
    } catch (BadValue e) {
      throw file.error(layout.line(), e.cause());
    }
    this.columns = header.columns();
    this.surveys = new Survey[columns.size()];
    this.readings = new Reading[columns.size()];
    for (int i = 0; i < surveys.length; i++) {
      if (columns.get(i).role() == Role.PROP && columns.get(i).type() == null) {
        surveys[i] = new Survey(columns.get(i).name(), header.isNumeric(i));
      }
    }
    if (!byName().isEmpty()) {
      forEachLine(this::survey);
    }
  }

  @Override
  public List<Map<String, Survey>> surveys() {
    return List.of(byName());
  }

  private Map<String, Survey> byName() {
    Map<String, Survey> named = new HashMap<>();
    for (int i = 0; i < surveys.length; i++) {
      Survey survey = surveys[i];
      if (survey != null) {
        named.put(columns.get(i).name(), survey);
      }
    }
    return named;
  }

  @Override
  public void read(Surveys all, Consumer<Row> rows, Consumer<String> notes) throws IOException {
    if (layout.line() > 1) {
      notes.accept("the table begins at line " + layout.line());
    }
    header.notes().forEach(notes);
    settleTypes(all, notes);
    forEachLine(
        (cells, reader) -> {
          lastRow = row(cells, reader);
          rows.accept(lastRow);
        });
    respelled.stream()
        .mapToObj(i -> "the ids in column %s are read as whole numbers".formatted(title(i)))
        .forEach(notes);
    if (lastRow != null) {
      checkForTotals(lastRow);
      checkForEmptyEnd();
    }
  }

  private boolean startsWithRowNumbers() {
    return layout.rows(file).stream().allMatch(row -> row.cells().getFirst().matches("\\d*"));
  }

  /** Without a header, nothing else shows that delimiters were doubled to align the columns. */
  private void checkForEmptyEnd() {
    for (int i = 0; !options.header && i < columns.size() - 1; i++) {
      if (columns.get(i).role().isEnd() && !filled.get(i)) {
        throw file.error(
            layout.line(),
            "column %s is empty in every row; check --delimiter, --source-column and --target-column"
                .formatted(title(i)));
      }
    }
  }

  private void checkForTotals(Row last) {
    String name = last.id == null ? last.source : last.id;
    if (name != null && last.target == null && TOTALS.matcher(name).matches()) {
      throw file.error(
          last.line,
          "this looks like a row of totals; remove it, or move it up if it is an entity");
    }
  }

  private void survey(List<String> cells, Cells reader) {
    for (int i = 0; i < Math.min(surveys.length, cells.size()); i++) {
      Survey survey = surveys[i];
      String cell = cells.get(i);
      if (survey != null && !cell.isEmpty() && !file.nulls().isProp(cell)) {
        survey.add(cell, reader.isQuoted(i), file.path(), reader.line());
      }
    }
  }

  private void settleTypes(Surveys all, Consumer<String> notes) {
    Set<String> names = byName().keySet();
    List<Survey> pooled = names.stream().map(name -> all.of(name, names)).toList();
    List<Survey> numeric = pooled.stream().filter(survey -> !survey.saw(Shape.TEXT)).toList();
    var clues =
        new Survey.Clues(
            options.decimalMark,
            layout.dialect().delimiter(),
            numeric.stream().anyMatch(survey -> survey.saw(Shape.POINT)),
            numeric.stream().anyMatch(survey -> survey.saw(Shape.COMMA)));
    for (int i = 0; i < surveys.length; i++) {
      Survey own = surveys[i];
      if (own != null) {
        Reading reading = all.of(columns.get(i).name(), names).reading(clues, header.holdsIds(i));
        own.explain(reading, notes);
        readings[i] = reading;
      }
    }
  }

  private Map<Integer, IdSpelling> surveyIds() {
    Map<Integer, IdSpelling> ids = new HashMap<>();
    boolean semicolons = layout.dialect().delimiter() == ';';
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).role().isIdentity()) {
        ids.put(i, new IdSpelling(header.title(i), header.isNumeric(i), semicolons));
      }
    }
    try {
      forEachLine(
          (cells, reader) ->
              ids.forEach(
                  (i, spelling) -> {
                    if (i < cells.size()
                        && !cells.get(i).isEmpty()
                        && !file.nulls().isEnd(cells.get(i))) {
                      spelling.add(cells.get(i));
                    }
                  }));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ids;
  }

  private void forEachLine(LineAction action) throws IOException {
    List<String> formatRow = layout.formatRow(file);
    String comment = options.comment == null && layout.isRdb(file) ? "#" : options.comment;
    try (var reader = new Cells(file, layout.dialect())) {
      for (List<String> cells; (cells = reader.next()) != null; ) {
        // Files that were joined end to end repeat their header.
        if (reader.line() < layout.line()
            || (options.header && cells.equals(layout.titles()))
            || cells.equals(formatRow)
            || (comment != null && !reader.isQuoted(0) && cells.getFirst().startsWith(comment))) {
          continue;
        }
        try {
          check(cells, reader);
          action.accept(cells, reader);
        } catch (BadValue e) {
          throw file.error(reader.line(), e.cause());
        }
      }
    }
  }

  private void check(List<String> cells, Cells reader) {
    String first = cells.getFirst();
    if (first.startsWith("#")
        && options.comment == null
        && !reader.isQuoted(0)
        && !Numerals.isGap(first)
        && columns.getFirst().type() != CellType.TEXT) {
      throw new BadValue(
          "%s may begin a comment; pass --comment '#' if it does, or --text-column 1 if it is data",
          quote(first));
    }
    if (!layout.fits(cells)) {
      throw new BadValue(
          "%d cells, where line %d has %d; check --delimiter and --quotes, and remove lines that"
              + " are no part of the table, or pass --skip-lines for those above it",
          cells.size(), layout.line(), Cells.width(layout.titles()));
    }
  }

  private Row row(List<String> cells, Cells reader) {
    var row = new Row(reader.line(), file);
    for (int i = 0; i < Math.min(columns.size(), cells.size()); i++) {
      Column column = columns.get(i);
      String cell = cells.get(i);
      if (column.role() == Role.PROP) {
        boolean empty = cell.isEmpty() || file.nulls().isProp(cell);
        row.setProp(column, empty ? null : value(i, cell, reader.isQuoted(i)));
      } else if (!cell.isEmpty() && column.role() != Role.IGNORED) {
        filled.set(i);
        row.setName(column, name(i, cell, row.line));
      }
    }
    return row;
  }

  private String name(int index, String cell, long line) {
    Column column = columns.get(index);
    if (!column.role().isIdentity()
        || column.type() == CellType.TEXT
        || IdSpelling.isPlain(cell)
        || (column.role().isEnd() && file.nulls().isEnd(cell))) {
      return cell;
    }
    IdSpelling spelling = Objects.requireNonNull(spellings.get().get(index));
    String id = spelling.id(cell);
    if (!id.equals(cell)) {
      respelled.set(index);
      if (!id.isEmpty() && column.role() != Role.KEY && !spelling.isAllPointZero()) {
        file.findings()
            .respelledIds()
            .putIfAbsent(column.space() + cell, new Origin(file.path(), line));
      }
    }
    return id;
  }

  private @Nullable Value value(int index, String cell, boolean quoted) {
    Column column = columns.get(index);
    Reading reading = readings[index];
    try {
      if (reading != null) {
        return reading.parse(cell, quoted);
      }
      CellType type = Objects.requireNonNull(column.type());
      return column.list() ? list(type, cell) : type.parse(cell, options.decimalMark);
    } catch (BadValue e) {
      throw new BadValue("in column %s, %s", quote(column.name()), e.cause());
    }
  }

  private Value list(CellType type, String cell) {
    var list = ValueList.newBuilder();
    for (String item : LIST_SEPARATOR.split(cell)) {
      String text = type == CellType.TEXT ? item.replace("\\;", ";") : item.strip();
      if (type == CellType.TEXT || !text.isEmpty()) {
        list.addValues(type.parse(text, options.decimalMark));
      }
    }
    return Value.newBuilder().setList(list).build();
  }

  private String title(int index) {
    return quote(header.title(index));
  }
}
