package org.branchgraph.core.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A reply is charged to the {@link HeapBudget} only when it arrives, and until then it lies in
 * queues. So the reads that are under way share a small part of the heap. Thread-safe.
 */
public final class ReplyRoom {
  /** Earlier reads keep their larger shares, so a burst of thousands gets about 7 times this. */
  private static final int HEAP_SHARE = 64;

  private final long shared;

  /** The room that the reads under way would like, in all. */
  private final AtomicLong expected = new AtomicLong();

  ReplyRoom(long heapBytes) {
    shared = heapBytes / HEAP_SHARE;
  }

  /**
   * Returns how many of the wanted bytes a read may ask for. Call {@link #arrived} with the wanted
   * bytes once it has ended.
   */
  public long expect(long wanted) {
    long all = expected.addAndGet(wanted);
    return all <= shared ? wanted : wanted * shared / all;
  }

  public void arrived(long wanted) {
    expected.addAndGet(-wanted);
  }
}
