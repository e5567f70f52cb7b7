package org.branchgraph.core.merge.sides;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;

/** What one of a merge's walks along links holds of the node's heap. */
public final class WalkMemory implements AutoCloseable {
  private static final int BYTES_PER_ENTRY = 250;

  private final HeapBudget heap;
  private Account account;

  public WalkMemory(HeapBudget heap) {
    this.heap = heap;
    account = heap.open();
  }

  /** For what is given back sooner. */
  public WalkMemory another() {
    return new WalkMemory(heap);
  }

  /** For an entity or a link that is remembered by this name. */
  public void take(String name) {
    take(2L * name.length());
  }

  /** For an entry that holds so many bytes. */
  public void take(long bytes) {
    try {
      account.keep(BYTES_PER_ENTRY + bytes);
    } catch (Failure failure) {
      throw failure.isTransient()
          ? failure
          : INVALID_ARGUMENT.because(
              "the merge has to follow more links than this node has memory for;"
                  + " give the nodes larger heaps");
    }
  }

  public boolean isHalfFull() {
    return account.used() > heap.heapBytes() / 6;
  }

  /** Gives all back. It may be used again. */
  @Override
  public void close() {
    account.close();
    account = heap.open();
  }
}
