package org.branchgraph.files;

import com.google.common.io.CharSource;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * A file to import, in whichever format it has.
 *
 * @param isEntitiesAndLinks whether the import reads it as both
 * @param isPart whether it is one of a data set's parts, which a program has cut
 */
record InputFile(
    Path path,
    Kind kind,
    boolean isEntitiesAndLinks,
    boolean isPart,
    ImportOptions options,
    Nulls nulls,
    Findings findings) {
  private static final Pattern JSON_START = Pattern.compile("\\s*(\\[\\s*)?\\{");
  private static final Pattern JSON_NAME = Pattern.compile("\\.(jsonl?|ndjson)(\\.gz)?$");
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  /** Looks the file over. */
  Table open() {
    try {
      if (!Files.exists(path)) {
        throw new NoSuchFileException(path.toString());
      }
      if (!Files.isRegularFile(path)) {
        throw new BadFileException(path, "it is a pipe or a device; name a file or a folder");
      }
      boolean parquet = startsWith("PAR1");
      Table table = parquet ? new ParquetFile(this) : openText();
      return parquet || isPart ? new Partition(table, this) : table;
    } catch (IOException e) {
      throw damagedOr(e);
    } catch (UncheckedIOException e) {
      throw damagedOr(Objects.requireNonNull(e.getCause()));
    }
  }

  /** Hands over the rows, and notes on how the file was understood. */
  void read(Table table, Surveys all, Consumer<Row> rows, Consumer<String> notes) {
    try {
      table.read(all, rows, note -> notes.accept(path + ": " + note));
    } catch (IOException e) {
      throw damagedOr(e);
    } catch (UncheckedIOException e) {
      throw damagedOr(Objects.requireNonNull(e.getCause()));
    }
  }

  private Table openText() throws IOException {
    if (startsWith("PK\3\4")) {
      throw new BadFileException(path, "it is a zip archive or a workbook; save it as CSV");
    } else if (JSON_NAME.matcher(path.toString()).find()
        || JSON_START.matcher(beginning(200)).lookingAt()) {
      return (all, rows, notes) -> JsonLinesFile.read(this, rows);
    } else if (beginning(1 << 16).isBlank()) {
      return (all, rows, notes) -> notes.accept("it is empty");
    }
    return new DelimitedFile(this);
  }

  /** Bytes that are no text become a lone surrogate, so that the error can name the very line. */
  CharSource text() {
    return new CharSource() {
      @Override
      public Reader openStream() throws IOException {
        var decoder =
            options
                .encoding
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith("\uDC00");
        var reader = new PushbackReader(new InputStreamReader(bytes(), decoder));
        int first = reader.read();
        if (first >= 0 && first != BYTE_ORDER_MARK) {
          reader.unread(first);
        }
        return reader;
      }
    };
  }

  BadFileException error(long line, String cause) {
    return new BadFileException(path, line, cause);
  }

  private InputStream bytes() throws IOException {
    boolean compressed = startsWith("\37\213");
    var raw = new BufferedInputStream(Files.newInputStream(path), 1 << 16);
    return compressed ? new GZIPInputStream(raw, 1 << 16) : raw;
  }

  private String beginning(int length) throws IOException {
    try (Reader reader = text().openStream()) {
      var chars = new char[length];
      return new String(chars, 0, Math.max(0, reader.read(chars)));
    }
  }

  private boolean startsWith(String magic) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return new String(in.readNBytes(magic.length()), StandardCharsets.ISO_8859_1).equals(magic);
    }
  }

  private RuntimeException damagedOr(IOException e) {
    return e instanceof EOFException || e instanceof ZipException
        ? new BadFileException(path, "it is cut short or damaged (" + e.getMessage() + ")")
        : new UncheckedIOException(e);
  }
}
