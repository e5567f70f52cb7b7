package org.branchgraph.core.shard.index;

import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.HeapBudget;

/**
 * The part of a node's heap that the lists of all its lanes may take. It counts toward the heap's
 * budget, so that requests leave room for it. Thread-safe.
 */
public final class IndexMemory {
  private static final int HEAP_SHARE = 8;
  private static final long STEP_BYTES = 8 << 10;

  private final HeapBudget heap;
  private final AtomicLong taken = new AtomicLong();

  /** How often a share could not grow. */
  private final AtomicLong refusals = new AtomicLong();

  public IndexMemory(HeapBudget heap) {
    this.heap = heap;
  }

  HeapBudget heap() {
    return heap;
  }

  long refusals() {
    return refusals.get();
  }

  Share open() {
    return new Share();
  }

  /** One list's. One thread uses it at a time. */
  final class Share implements AutoCloseable {
    private final Account account = heap.openForExtras();
    private long bytes;

    boolean tryGrowTo(long size) {
      if (size <= bytes) {
        return true;
      }
      long more = Math.max(STEP_BYTES, size - bytes);
      if (taken.addAndGet(more) > heap.heapBytes() / HEAP_SHARE || heap.isOver()) {
        taken.addAndGet(-more);
        refusals.incrementAndGet();
        return false;
      }
      account.add(more);
      bytes += more;
      return true;
    }

    @Override
    public void close() {
      taken.addAndGet(-bytes);
      bytes = 0;
      account.close();
    }
  }
}
