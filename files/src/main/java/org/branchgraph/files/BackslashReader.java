package org.branchgraph.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Turns the backslash escapes in quoted cells, as Spark and MySQL write them, into standard CSV.
 */
final class BackslashReader extends Reader {
  private final BufferedReader text;
  private boolean quoted;
  private int pending = -1;

  BackslashReader(Reader text) {
    this.text = new BufferedReader(text);
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = 0;
    for (int next; count < length && (next = translated()) >= 0; ) {
      into[offset + count++] = (char) next;
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  private int translated() throws IOException {
    int next = pending;
    if (next >= 0) {
      pending = -1;
      return next;
    }
    next = text.read();
    quoted ^= next == '"';
    if (!quoted || next != '\\') {
      return next;
    }
    int escaped = text.read();
    pending = escaped == '\\' ? -1 : escaped;
    return escaped == '"' ? '"' : '\\';
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
