package org.branchgraph.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads text that users may have saved with any editor. A byte-order mark makes no difference. */
public final class TextFiles {
  public static final int BYTE_ORDER_MARK = 0xFEFF;

  private TextFiles() {}

  public static String read(Path file) throws IOException {
    try (InputStream bytes = Files.newInputStream(file)) {
      return read(bytes, file.toString());
    }
  }

  public static String read(InputStream bytes, String name) throws IOException {
    var text = new StringWriter();
    reader(bytes, name).transferTo(text);
    return text.toString();
  }

  /** Reads UTF-8. Other bytes give an error that has the name. */
  public static BufferedReader reader(InputStream bytes, String name) throws IOException {
    return new BufferedReader(
        withoutMark(
            new InputStreamReader(bytes, UTF_8.newDecoder()) {
              @Override
              public int read(char[] into, int from, int length) throws IOException {
                try {
                  return super.read(into, from, length);
                } catch (CharacterCodingException e) {
                  throw new IOException(name + " is not valid text; save it as UTF-8", e);
                }
              }
            }));
  }

  public static Reader withoutMark(Reader text) throws IOException {
    var reader = new PushbackReader(text);
    var first = new char[1];
    if (reader.read(first) > 0 && first[0] != BYTE_ORDER_MARK) {
      reader.unread(first);
    }
    return reader;
  }
}
