package org.branchgraph.files;

import java.nio.file.Path;

/** Where a cell stands. */
record Origin(Path file, long line) {
  BadFileException error(String cause) {
    return new BadFileException(file, line, cause);
  }
}
