package org.branchgraph.files.read;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import org.branchgraph.api.TextFiles;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the beginnings of lines for the CSV parser. It drops the byte-order marks of files that
 * were joined, and puts the parser's one character for comments before the user's own mark. Only
 * the parser knows whether such a line is a comment, or lies within a quoted cell.
 */
final class LineStarts extends Reader {
  /** No text holds it. */
  static final char COMMENT = '\uFDD0';

  private static final int STEP_CHARS = 256;

  private final BufferedReader text;
  private final @Nullable String comment;
  private boolean atStart = true;

  LineStarts(BufferedReader text, @Nullable String comment) {
    this.text = text;
    this.comment = comment;
  }

  @Override
  public int read(char[] into, int from, int length) throws IOException {
    if (atStart && length > 0) {
      atStart = false;
      text.mark(1);
      if (text.read() != TextFiles.BYTE_ORDER_MARK) {
        text.reset();
      }
      if (comment != null && beginsWith(comment)) {
        into[from] = COMMENT;
        return 1;
      }
    }
    text.mark(STEP_CHARS);
    int count = text.read(into, from, Math.min(length, STEP_CHARS));
    for (int i = 0; i < count; i++) {
      if (into[from + i] == '\n' || into[from + i] == '\r') {
        atStart = true;
        text.reset();
        return (int) text.skip(i + 1);
      }
    }
    return count;
  }

  private boolean beginsWith(String mark) throws IOException {
    text.mark(STEP_CHARS + mark.length() + 1);
    int next = text.read();
    for (int indent = 0; next == ' ' && indent < STEP_CHARS; indent++) {
      next = text.read();
    }
    int matched = 0;
    for (; matched < mark.length() && next == mark.charAt(matched); matched++) {
      next = text.read();
    }
    text.reset();
    return matched == mark.length();
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
