package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import org.branchgraph.core.runtime.HeapBudget;

/** Bounds the heap that all the traversals on a node hold together. Thread-safe. */
public final class TraversalMemory {
  /** One that holds no more than this is not crowded out by large requests and replies. */
  private static final int SMALL_BYTES = 256 << 10;

  private final HeapBudget.Account account;

  public TraversalMemory(HeapBudget heap) {
    account = heap.open(heap.heapBytes() / 3);
  }

  /** Takes more for a traversal that holds some already, or fails and takes nothing. */
  public void take(long held, long more) {
    if (held + more > bytesMax()) {
      throw INVALID_ARGUMENT.because(
          "the traversal reaches more entities than this node has memory for; narrow it by type or depth");
    } else if (account.add(more) > bytesMax() || (held + more > SMALL_BYTES && account.isOver())) {
      giveBack(more);
      throw UNAVAILABLE.because(
          "other traversals and requests fill this node's memory; try again later");
    }
  }

  public long bytesMax() {
    return account.limit();
  }

  public void giveBack(long held) {
    account.add(-held);
  }
}
