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

/** A file to import, in whichever format it has. */
record InputFile(Path path, Kind kind, ImportOptions options) {
  private static final Pattern JSON_START = Pattern.compile("\\s*(\\[\\s*)?\\{");
  private static final Pattern JSON_NAME = Pattern.compile("\\.(jsonl?|ndjson)(\\.gz)?$");
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  /** Hands over the rows, and notes on how the file was understood. */
  void read(Consumer<Row> rows, Consumer<String> notes) throws IOException {
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    if (!Files.isRegularFile(path)) {
      throw new BadFileException(
          path, "it is a folder or a pipe; name a file, and repeat the option for several");
    }
    try {
      readByFormat(rows, note -> notes.accept(path + ": " + note));
    } catch (UncheckedIOException e) {
      throw damagedOr(Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw damagedOr(e);
    }
  }

  private void readByFormat(Consumer<Row> rows, Consumer<String> notes) throws IOException {
    if (startsWith("PAR1")) {
      ParquetFile.read(this, rows, notes);
    } else if (startsWith("PK\3\4")) {
      throw new BadFileException(path, "it is a zip archive or a workbook; save it as CSV");
    } else if (JSON_NAME.matcher(path.toString()).find()
        || JSON_START.matcher(beginning(200)).lookingAt()) {
      JsonLinesFile.read(this, rows);
    } else if (!beginning(1 << 16).isBlank()) {
      new DelimitedFile(this).read(rows, notes);
    } else {
      notes.accept("it is empty");
    }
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
