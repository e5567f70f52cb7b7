package org.branchgraph.files.read;

import static org.branchgraph.files.values.BadValue.quote;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.Apostrophes;
import org.branchgraph.files.read.Cells.Line;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.FormulaMarks;
import org.branchgraph.files.values.Numerals;

/** Reads CSV and its kin. */
final class DelimitedFile implements Table {
  private static final Pattern TOTALS = Pattern.compile("(?i)(grand )?totals?:?|sum:?");
  private static final Pattern ANY_GAP = Pattern.compile("\\s");
  private static final Pattern ALIGNING_GAP = Pattern.compile("\t|  ");

  private final InputFile file;
  private final ImportOptions options;
  private final Layout layout;
  private final Header header;
  private final List<Column> columns;

  /** The index of the column of ids or, in a table of links, those of the ends. */
  private final List<Integer> idColumns;

  /** The titles that are words. */
  private final Set<String> words = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private boolean hasNotedMark;

  DelimitedFile(InputFile file) throws IOException {
    this.file = file;
    this.options = file.options();
    this.layout = Layout.find(file);
    try {
      List<String> titles = layout.titles().stream().map(this::unmarked).toList();
      this.header = Header.parse(titles, file).withVendorTypes().withPropNames();
    } catch (BadValue e) {
      throw file.error(layout.line(), e.cause());
    }
    this.columns = header.columns();
    Predicate<Column> holdsIds =
        file.kind().hasEntities() ? column -> column.entity == Role.ID : Column::isEnd;
    this.idColumns =
        IntStream.range(0, columns.size())
            .filter(i -> holdsIds.test(columns.get(i)))
            .boxed()
            .toList();
    layout.titles().stream().filter(DelimitedFile::isWord).forEach(words::add);
    List<String> formats = layout.isRdb() ? layout.formatRow() : null;
    for (int i = 0; formats != null && i < formats.size(); i++) {
      columns.get(i).declaredText = formats.get(i).matches("\\d+[sS]");
      columns.get(i).declaredNumber = formats.get(i).matches("\\d+[nN]");
    }
    checkForUnsplitIds();
    if (columns.getFirst().title.isEmpty()
        && layout.rows().stream().allMatch(row -> row.cells().getFirst().matches("\\d*"))) {
      header.leaveOutRowNumbers(0);
    }
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public boolean hasSemicolons() {
    return layout.dialect().delimiter() == ';';
  }

  @Override
  public void read(Consumer<Row> rows, Consumer<String> notes) throws IOException {
    if (layout.line() > 1) {
      notes.accept("the table begins at line " + layout.line());
    }
    header.notes().forEach(notes);
    columns.forEach(column -> checkForMark(column.title, column, layout.line(), notes));
    List<String> formatRow = layout.formatRow();
    if (layout.isRdb()) {
      notes.accept("the line under the header is left out, as the format row of an RDB table");
    }
    String comment = options.comment == null && layout.isRdb() ? "#" : options.comment;
    var filled = new BitSet();
    var loneTitles = new LoneTitles(layout.titles(), idColumns, file.nulls());
    Row last = null;
    try (var reader = new Cells(file, layout.dialect())) {
      for (Line line; (line = reader.next()) != null; ) {
        List<String> cells = line.cells();
        // Files that were joined end to end repeat their header.
        if (line.number() < layout.line()
            || (options.header && cells.equals(layout.titles()))
            || cells.equals(formatRow)
            || (comment != null && line.beginsWith(comment))) {
          continue;
        }
        check(line);
        loneTitles.add(line);
        last = header.row(line.number());
        for (int i = 0; i < columns.size(); i++) {
          String cell = i < cells.size() ? cells.get(i) : "";
          checkForMark(cell, columns.get(i), line.number(), notes);
          last.addText(columns.get(i), unmarked(cell), line.quoted().get(i));
          filled.set(i, filled.get(i) || !cell.isEmpty());
        }
        rows.accept(last);
      }
    }
    if (options.header && !options.oneHeader && loneTitles.line().isPresent()) {
      throw otherHeader(loneTitles.line().getAsLong());
    }
    if (last != null) {
      checkForTotals(last);
      checkForEmptyEnd(filled);
    }
  }

  private String unmarked(String cell) {
    return options.apostrophes == Apostrophes.REMOVE ? FormulaMarks.removeFrom(cell) : cell;
  }

  /**
   * Nothing in a file says whether an apostrophe is a query's mark or part of the text. But no id
   * is meant to be one and a signed number, and that would make another entity.
   */
  private void checkForMark(String cell, Column column, long line, Consumer<String> notes) {
    String bare = FormulaMarks.removeFrom(cell);
    if (options.apostrophes != null || column.isIgnored() || bare.equals(cell)) {
      return;
    }
    String advice = "pass --apostrophes remove if a query wrote the file, or --apostrophes keep";
    if (column.holdsIds() && Numerals.isNumeric(bare)) {
      throw file.error(line, "the id %s has an apostrophe; %s".formatted(quote(cell), advice));
    } else if (!hasNotedMark) {
      hasNotedMark = true;
      notes.accept("%s at line %s keeps its apostrophe; %s".formatted(quote(cell), line, advice));
    }
  }

  private BadFileException otherHeader(long line) {
    return file.error(line, Layout.OTHER_HEADER + ", or --one-header if it is a row");
  }

  private void check(Line line) {
    String first = line.cells().getFirst();
    if (line.beginsWith("#")
        && options.comment == null
        && !Numerals.isGap(first)
        && columns.getFirst().type != CellType.TEXT) {
      throw file.error(
          line.number(),
          "%s may begin a comment; pass --comment '#' if it does, or --text-column 1 if it is data"
              .formatted(quote(first)));
    }
    if (options.header
        && !options.oneHeader
        && (layout.resemblesHeader(line.cells()) || isOtherHeader(line.cells()))) {
      throw otherHeader(line.number());
    }
    if (!layout.fits(line)) {
      throw file.error(
          line.number(),
          ("%s cells, where line %s has %s; check --delimiter and --quotes, and remove lines that"
                  + " are no part of the table, or pass --skip-lines for those above it")
              .formatted(line.cells().size(), layout.line(), Cells.width(layout.titles())));
    }
    String split = layout.splitCell(line);
    if (split != null) {
      throw file.error(
          line.number(),
          "%s is aligned as one cell; put it in quotes if it is one, or align its words if they are two"
              .formatted(quote(split)));
    }
  }

  /**
   * Whether the cells repeat the titles of the ids. In their places any case counts, though
   * ID,Idaho under ID,NAME is such a row. Or else whether they have no number under a word, and
   * repeat two titles, or one beside a longer title of the ids, such as dam_id.
   */
  private boolean isOtherHeader(List<String> cells) {
    List<String> titles = layout.titles();
    if (idColumns.isEmpty()
        || !idColumns.stream().map(titles::get).allMatch(DelimitedFile::isWord)) {
      return false;
    } else if (idColumns.stream()
        .allMatch(i -> i < cells.size() && cells.get(i).equalsIgnoreCase(titles.get(i)))) {
      return true;
    }
    boolean extendsIds =
        cells.size() == titles.size()
            && idColumns.stream().allMatch(i -> endsInWord(cells.get(i), titles.get(i)));
    return cells.size() == titles.size()
        && cells.stream()
                .filter(words::contains)
                .map(cell -> cell.toLowerCase(Locale.ROOT))
                .distinct()
                .count()
            > (extendsIds ? 0 : 1)
        && IntStream.range(0, cells.size())
            .noneMatch(i -> Numerals.isNumeric(cells.get(i)) && !Numerals.isNumeric(titles.get(i)));
  }

  /** As dam_id and damId end in id, and Madrid does not. */
  private static boolean endsInWord(String cell, String word) {
    int start = cell.length() - word.length();
    return cell.regionMatches(true, start, word, 0, word.length())
        && (start == 0
            || !Character.isLetter(cell.codePointBefore(start))
            || (Character.isLowerCase(cell.codePointBefore(start))
                && Character.isUpperCase(cell.codePointAt(start))));
  }

  /**
   * A mark that only begins comments fits as a delimiter too, as the semicolons of EPANET and SWMM
   * do. Each row's cells then land together in its id.
   */
  private void checkForUnsplitIds() {
    List<Line> rows = layout.rows();
    for (int column :
        options.delimiter == null && !rows.isEmpty() ? idColumns : List.<Integer>of()) {
      Pattern gap = layout.titles().get(column).isEmpty() ? ANY_GAP : ALIGNING_GAP;
      List<Line> filled =
          rows.stream()
              .filter(row -> column < row.cells().size() && !row.cells().get(column).isEmpty())
              .toList();
      if (!filled.isEmpty()
          && filled.stream()
              .allMatch(
                  row ->
                      !row.quoted().get(column) && gap.matcher(row.cells().get(column)).find())) {
        throw file.error(
            filled.getFirst().number(),
            ("the id %s looks like several cells, as the others do; pass --delimiter to say what parts"
                    + " the cells, and remove any comment marks after the last column")
                .formatted(quote(filled.getFirst().cells().get(column))));
      }
    }
  }

  private static boolean isWord(String title) {
    return !title.isEmpty() && !Numerals.isNumeric(title);
  }

  /** Without a header, nothing else shows that delimiters were doubled to align the columns. */
  private void checkForEmptyEnd(BitSet filled) {
    for (int i = 0; !options.header && i < columns.size() - 1; i++) {
      if (columns.get(i).isEnd() && !filled.get(i)) {
        throw file.error(
            layout.line(),
            "column %s is empty in every row; check --delimiter, --source-column and --target-column"
                .formatted(quote(columns.get(i).title)));
      }
    }
  }

  private void checkForTotals(Row last) {
    List<String> ids =
        last.cells.stream()
            .filter(cell -> cell.column().holdsIds())
            .flatMap(cell -> Stream.ofNullable(cell.spelling()))
            .filter(id -> !file.nulls().isEnd(id))
            .toList();
    if (!ids.isEmpty()
        && (ids.size() == 1 || file.kind().hasEntities())
        && TOTALS.matcher(ids.getFirst()).matches()) {
      throw file.error(
          last.line,
          "this looks like a row of totals; remove it, or move it up if it is an entity");
    }
  }
}
