package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.function.Supplier;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;

/**
 * Bounds the large transactions of all of a node's lanes: the edits that they buffer, and how much
 * of that is being committed, since every replica then holds it several times over. Thread-safe.
 */
public final class LargeEdits {
  private static final int BUFFERS_PER_HEAP = 8;
  private static final int COMMITS_PER_HEAP = 64;
  private static final int WAITS_PER_TIMEOUT = 3;

  private final HeapBudget.Account buffered;
  private final ByteGate committing;

  public LargeEdits(HeapBudget heap) {
    long heapBytes = heap.heapBytes();
    buffered =
        heap.open(Math.max(Limits.TRANSACTION_BYTES_MAX * 5L / 4, heapBytes / BUFFERS_PER_HEAP));
    committing = new ByteGate(heapBytes / COMMITS_PER_HEAP);
  }

  boolean tryBuffer(long bytes) {
    return buffered.tryAdd(bytes);
  }

  void release(long bytes) {
    buffered.add(-bytes);
  }

  /** Runs the commit in its turn, or refuses it while it is still certain not to have happened. */
  <T> T commit(long bytes, Deadline deadline, Supplier<T> commit) {
    ByteGate.Place place = committing.join(bytes, deadline.lane());
    try {
      if (!place.turn().endsBy(patience(deadline))) {
        throw busy();
      }
      return commit.get();
    } finally {
      committing.leave(place);
    }
  }

  /** The rest is for the commit itself, so that one that is sent also gets its answer. */
  static Deadline patience(Deadline deadline) {
    return deadline.within(deadline.millisLeft() / WAITS_PER_TIMEOUT);
  }

  static Failure busy() {
    return UNAVAILABLE.because(
        "other large commits are ahead of this one; try again, or allow a longer timeout");
  }
}
