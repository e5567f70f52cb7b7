package org.branchgraph.files;

import com.google.common.io.CharSource;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A delimited file's lines, split into cells, without the empty ones. */
final class Cells implements AutoCloseable {
  /**
   * Appended as a last line. The parser lets a quote that is never closed swallow the rest of the
   * file; the sentinel, swallowed too, gives that away.
   */
  private static final String SENTINEL = "\uFFFF";

  private static final FieldModifier STRIP_UNQUOTED =
      new FieldModifier() {
        @Override
        public String modify(long line, int index, boolean quoted, String cell) {
          return quoted ? cell : cell.strip();
        }
      };

  private final InputFile file;
  private final CsvReader<CsvRecord> reader;
  private final Iterator<CsvRecord> records;
  private long line;

  Cells(InputFile file, char delimiter) throws IOException {
    this.file = file;
    this.reader =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .trimWhitespacesAroundQuotes(delimiter != '\t' && delimiter != ' ')
            .build(
                CsvRecordHandler.of(handler -> handler.fieldModifier(STRIP_UNQUOTED)),
                CharSource.concat(file.text(), CharSource.wrap("\n" + SENTINEL)).openStream());
    this.records = reader.iterator();
  }

  /** Where the cells last returned begin. */
  long line() {
    return line;
  }

  /** The next line's cells, or null at the end. */
  @Nullable List<String> next() {
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        line = record.getStartingLineNumber();
        List<String> cells = record.getFields();
        if (cells.getLast().endsWith(SENTINEL) && !records.hasNext()) {
          if (!cells.equals(List.of(SENTINEL))) {
            throw file.error(line, "a quote is never closed; write a quote in a cell as \"\"");
          }
        } else if (width(cells) > 0) {
          return cells;
        }
      }
      return null;
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw file.error(line + 1, "check the quotes here: " + cause.getMessage());
    }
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
