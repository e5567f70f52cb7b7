package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that all the traversals on a node hold together. Thread-safe. */
public final class TraversalMemory {
  private final long bytesMax;
  private final AtomicLong bytes = new AtomicLong();

  public TraversalMemory(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Takes more for a traversal that holds some already, or fails and takes nothing. */
  public void take(long held, long more) {
    if (held + more > bytesMax) {
      throw INVALID_ARGUMENT.because(
          "the traversal reaches more entities than this node has memory for; narrow it by type or depth");
    } else if (bytes.addAndGet(more) > bytesMax) {
      giveBack(more);
      throw UNAVAILABLE.because("other traversals fill this node's memory; try again later");
    }
  }

  public long bytesMax() {
    return bytesMax;
  }

  public void giveBack(long held) {
    bytes.addAndGet(-held);
  }
}
