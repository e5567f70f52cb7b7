package org.branchgraph.files.read;

import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.base.CharMatcher;
import com.google.common.io.CharSource;
import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.files.ImportOptions.Quotes;
import org.jspecify.annotations.Nullable;

/** A delimited file's lines, split into cells, without the empty ones. */
final class Cells implements AutoCloseable {
  /**
   * Appended as a last line. The parser lets a quote that is never closed swallow the rest of the
   * file; the sentinel, swallowed too, gives that away.
   */
  private static final String SENTINEL = "\uFFFF";

  /** No text holds it, so nothing is in quotes. */
  private static final char NO_QUOTE = '\uFFFE';

  private static final String QUOTES_ADVICE =
      "; write a quote in a cell as \"\", or pass --quotes backslash if the file has \\\" for it, or"
          + " --quotes none if quotes are ordinary characters";

  /** Far over the limit on props, so that a wide table is refused for that, with its cause. */
  private static final int CELLS_MAX = 1 << 20;

  private static final CharMatcher COMMENT_MARK = CharMatcher.is(LineStarts.COMMENT);
  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");

  /**
   * One line.
   *
   * @param quoted which cells were in quotes
   * @param starts where each cell begins, if runs of spaces align them
   */
  record Line(long number, List<String> cells, BitSet quoted, List<Integer> starts) {
    boolean beginsWith(String mark) {
      return !quoted.get(0) && cells.getFirst().startsWith(mark);
    }

    /** Whether its last cell stands under the other line's cell of the same column. */
    boolean endsUnder(Line other) {
      int last = cells.size() - 1;
      return !starts.isEmpty()
          && last < other.starts.size()
          && starts.get(last) < other.end(last)
          && other.starts.get(last) < end(last);
    }

    /** Whether a cell and the next are one space apart, and end before the other line's next. */
    boolean hasPairUnder(Line other, int cell) {
      int next = cell + 1;
      return isAligned(next)
          && other.isAligned(next)
          && !quoted.get(cell)
          && !quoted.get(next)
          && starts.get(next) == end(cell) + 1
          && end(next) < other.starts.get(next);
    }

    boolean isPaddedAfter(int cell) {
      return isAligned(cell + 1) && starts.get(cell + 1) > end(cell) + (quoted.get(cell) ? 3 : 1);
    }

    boolean isFlushLeft(int cell, Line other, int otherCell) {
      return isAligned(cell) && starts.get(cell).equals(other.starts.get(otherCell));
    }

    boolean isFlushRight(int cell, Line other, int otherCell) {
      return isAligned(cell) && end(cell) == other.end(otherCell);
    }

    private boolean isAligned(int cell) {
      return cell < starts.size();
    }

    private int end(int cell) {
      return starts.get(cell) + cells.get(cell).length();
    }
  }

  private final InputFile file;
  private final Dialect dialect;
  private final CsvReader<CsvRecord> reader;
  private final Iterator<CsvRecord> records;
  private BitSet quoted = new BitSet();
  private long line;

  /** How many cells the latest line had whose cells were all one space apart. */
  private int singleSpaced;

  Cells(InputFile file, Dialect dialect) throws IOException {
    this.file = file;
    this.dialect = dialect;
    char delimiter = dialect.delimiter();
    BufferedReader text =
        CharSource.concat(file.text(), CharSource.wrap("\n" + SENTINEL)).openBufferedStream();
    while (line < dialect.skipped() && text.readLine() != null) {
      line++;
    }
    text.mark(1);
    if (dialect.commented() && text.read() == '#') {
      do {
        text.mark(1);
      } while (text.read() == ' ');
    }
    text.reset();
    var lines = new BufferedReader(new LineStarts(text, file.options().comment));
    FieldModifier stripUnquoted =
        new FieldModifier() {
          @Override
          public String modify(long start, int index, boolean inQuotes, String cell) {
            if (inQuotes) {
              quoted.set(index);
            }
            return inQuotes ? COMMENT_MARK.removeFrom(cell) : cell.strip();
          }
        };
    this.reader =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(dialect.quotes() == Quotes.NONE ? NO_QUOTE : '"')
            .commentCharacter(LineStarts.COMMENT)
            .commentStrategy(CommentStrategy.SKIP)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .trimWhitespacesAroundQuotes(delimiter != '\t' && delimiter != ' ')
            .build(
                CsvRecordHandler.of(
                    handler -> handler.fieldModifier(stripUnquoted).maxFields(CELLS_MAX)),
                dialect.quotes() == Quotes.BACKSLASH ? new BackslashReader(lines) : lines);
    this.records = reader.iterator();
  }

  /** The next line, or null at the end. */
  @Nullable Line next() {
    try {
      for (quoted = new BitSet(); records.hasNext(); quoted = new BitSet()) {
        CsvRecord record = records.next();
        line = dialect.skipped() + record.getStartingLineNumber();
        List<String> cells = record.getFields();
        if (cells.getLast().endsWith(SENTINEL) && !records.hasNext()) {
          if (!cells.equals(List.of(SENTINEL))) {
            throw file.error(line, "a quote is never closed" + QUOTES_ADVICE);
          }
        } else if (width(cells) > 0) {
          checkForSwallowedRows(cells);
          return dialect.delimiter() == ' '
              ? unaligned(cells)
              : new Line(line, cells, quoted, List.of());
        }
      }
      return null;
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw file.error(line + 1, "check the quotes here: " + cause.getMessage() + QUOTES_ADVICE);
    }
  }

  /** Two ditto marks in one column make a valid quoted cell of all that lies between them. */
  private void checkForSwallowedRows(List<String> cells) {
    CharMatcher delimiter = CharMatcher.is(dialect.delimiter());
    for (int i = -1; file.options().quotes == null && (i = quoted.nextSetBit(i + 1)) >= 0; ) {
      String cell = cells.get(i);
      int firstEnd = LINE_END.indexIn(cell);
      if (firstEnd >= 0
          && cells.size() > 1
          && (dialect.delimiter() == '\t' || firstEnd == 0 || delimiter.matches(cell.charAt(0)))
          && delimiter.countIn(cell.substring(0, firstEnd)) == cells.size() - 1 - i
          && delimiter.countIn(cell.substring(LINE_END.lastIndexIn(cell))) == i) {
        throw file.error(
            line,
            "the quoted cell %s spans lines that may be rows; pass --quotes none if they are, or --quotes double if it is one cell"
                .formatted(quote(cell)));
      }
    }
  }

  /** Runs of spaces align the columns, unless they leave room for just the cells that are empty. */
  private Line unaligned(List<String> cells) {
    if (cells.size() == singleSpaced) {
      return new Line(line, cells, quoted, List.of());
    }
    var filled = new Line(line, new ArrayList<>(), new BitSet(), new ArrayList<>());
    int start = 0;
    for (int i = 0; i < cells.size(); i++) {
      if (quoted.get(i) || !cells.get(i).isEmpty()) {
        filled.quoted.set(filled.cells.size(), quoted.get(i));
        filled.cells.add(cells.get(i));
        filled.starts.add(start);
      }
      start += cells.get(i).length() + (quoted.get(i) ? 3 : 1);
    }
    singleSpaced = filled.cells.size() == cells.size() ? cells.size() : singleSpaced;
    return filled;
  }

  /** The number of cells, not counting empty ones at the end. */
  static int width(List<String> cells) {
    int width = cells.size();
    while (width > 0 && cells.get(width - 1).isEmpty()) {
      width--;
    }
    return width;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
