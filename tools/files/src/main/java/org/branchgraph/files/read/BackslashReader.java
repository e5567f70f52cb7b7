package org.branchgraph.files.read;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;

/**
 * Turns the backslash escapes in quoted cells, as Spark and MySQL write them, into standard CSV.
 */
final class BackslashReader extends FilterReader {
  private boolean quoted;
  private int pending = -1;

  BackslashReader(BufferedReader text) {
    super(text);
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
    next = in.read();
    quoted ^= next == '"';
    if (!quoted || next != '\\') {
      return next;
    }
    int escaped = in.read();
    pending = escaped == '\\' ? -1 : escaped;
    return escaped == '"' ? '"' : '\\';
  }
}
