package org.branchgraph.files;

import java.nio.file.Path;

/** A file cannot be imported or written. The message names the file, the line and the cause. */
public final class BadFileException extends RuntimeException {
  public BadFileException(Path file, String cause) {
    super(file + ": " + cause);
  }

  public BadFileException(Path file, long line, String cause) {
    super(file + ", line " + line + ": " + cause);
  }
}
