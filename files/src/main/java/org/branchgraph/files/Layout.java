package org.branchgraph.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a delimited file's table is.
 *
 * @param line the header's line; without a header, the first line of data
 * @param titles the header's cells, or the columns' numbers
 * @param fit how many of the first lines have as many cells as there are columns
 */
record Layout(char delimiter, long line, List<String> titles, int fit) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int LINES_SAMPLED = 50;

  private record Line(long number, List<String> cells) {}

  /**
   * Takes the delimiter and the line under which the columns that the import needs appear and the
   * most lines fit. Whatever stands above that line is a title or a comment.
   */
  static Layout find(InputFile file) throws IOException {
    Character chosen = file.options().delimiter;
    List<Layout> tables = new ArrayList<>();
    for (char delimiter : chosen == null ? DELIMITERS : List.of(chosen)) {
      tables.addAll(candidates(file, delimiter));
    }
    // Ids may hold spaces, so a space parts columns only where nothing else gives those needed.
    if (chosen == null && tables.stream().allMatch(table -> table.problem(file) != null)) {
      tables.addAll(candidates(file, ' '));
    }
    tables.sort(
        Comparator.comparing((Layout table) -> table.titles.size() > 1)
            .thenComparing(Layout::fit)
            .reversed());
    for (Layout table : tables) {
      if (table.problem(file) == null) {
        return table;
      }
    }
    Layout likeliest =
        tables.stream()
            .min(Comparator.comparing(table -> table.delimiter == ' '))
            .orElseThrow(() -> file.error(1, "no table begins here; check the quotes"));
    throw file.error(likeliest.line, String.valueOf(likeliest.problem(file)));
  }

  private @Nullable String problem(InputFile file) {
    try {
      titles.forEach(Row::checkUnicode);
      Header.parse(titles, file.kind(), file.options());
      boolean data = file.options().header && CellType.isNumber(titles.getFirst());
      return data ? "this looks like data; pass --no-header if the file has no header" : null;
    } catch (BadValue e) {
      return e.cause();
    }
  }

  private static List<Layout> candidates(InputFile file, char delimiter) throws IOException {
    List<Line> lines = sample(file, delimiter);
    List<Layout> tables = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      List<String> cells = lines.get(i).cells();
      List<Line> below = lines.subList(i, lines.size());
      int fit = (int) below.stream().filter(line -> line.cells().size() == cells.size()).count();
      if (file.options().header) {
        // A title that a spreadsheet padded with empty cells fits the lines below, but is no
        // header.
        boolean title = Cells.width(cells) == 1 && cells.size() > 2;
        tables.add(new Layout(delimiter, lines.get(i).number(), cells, title ? 0 : fit));
      } else if (!isPreamble(cells, lines.getLast().cells())) {
        return List.of(
            new Layout(delimiter, lines.get(i).number(), Header.numbers(cells.size()), fit));
      }
    }
    return tables;
  }

  /**
   * Without a header, a line may be a damaged row, so it is passed over only if it clearly is none.
   */
  private static boolean isPreamble(List<String> cells, List<String> laterRow) {
    String first = cells.getFirst();
    boolean wordsAboveNumbers =
        Cells.width(cells) == 1
            && Cells.width(laterRow) > 1
            && !CellType.isNumber(first)
            && CellType.isNumber(laterRow.getFirst());
    return wordsAboveNumbers || first.startsWith("# ") || first.startsWith("sep=");
  }

  private static List<Line> sample(InputFile file, char delimiter) throws IOException {
    List<Line> lines = new ArrayList<>();
    try (var cells = new Cells(file, delimiter)) {
      for (List<String> next; lines.size() < LINES_SAMPLED && (next = cells.next()) != null; ) {
        lines.add(new Line(cells.line(), next));
      }
    } catch (BadFileException e) {
      return lines; // Under the wrong delimiter quotes seem misplaced. A real fault comes up again.
    }
    return lines;
  }
}
