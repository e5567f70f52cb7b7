package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.TraversalMemory;

/** What one of a merge's walks along links holds of the node's memory for traversals. */
final class Memory implements AutoCloseable {
  private static final int BYTES_PER_ENTRY = 250;

  private final TraversalMemory shared;
  private long held;

  Memory(TraversalMemory shared) {
    this.shared = shared;
  }

  /** For an entity or a link that is remembered by this name. */
  void take(String name) {
    long bytes = BYTES_PER_ENTRY + 2L * name.length();
    try {
      shared.take(held, bytes);
    } catch (Failure failure) {
      throw failure.isTransient()
          ? failure
          : INVALID_ARGUMENT.because(
              "the merge has to follow more links than this node has memory for;"
                  + " give the nodes larger heaps");
    }
    held += bytes;
  }

  boolean isHalfFull() {
    return held > shared.bytesMax() / 2;
  }

  /** Gives all back. It may be used again. */
  @Override
  public void close() {
    shared.giveBack(held);
    held = 0;
  }
}
