package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;

/** A step that reads or writes the store's files. */
interface DiskWork {
  void run() throws IOException;

  static void unchecked(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }
}
