package org.branchgraph.storage;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A {@link SortedTable}, a {@link Pack} or the list of them is missing or is not as it was written.
 */
final class DamagedTableException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedTableException(Path file, String what) {
    super(what + " in " + file);
  }
}
