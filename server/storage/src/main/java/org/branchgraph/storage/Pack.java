package org.branchgraph.storage;

/**
 * An immutable file of {@link org.branchgraph.core.store.PackedContent}s, back to back in the order
 * of their keys. It has nothing else: only the {@link Place}s say what lies where, and what is
 * alive.
 */
final class Pack {
  final FileEntry file;

  /** At most. It is exact unless the pack {@link #mayHaveShrunk}. */
  volatile long liveBytes;

  /** Whether any of its keys may have been erased since its content was last counted. */
  volatile boolean mayHaveShrunk;

  Pack(FileEntry file, boolean mayHaveShrunk) {
    this.file = file;
    this.mayHaveShrunk = mayHaveShrunk;
    liveBytes = file.bytes();
  }

  double deadShare() {
    return 1 - (double) liveBytes / file.bytes();
  }
}
