package org.branchgraph.core.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a node's heap that requests, replies, uncommitted edits and traversals share. Each
 * has a limit of its own too, but those add up to more than there is. Thread-safe.
 */
public final class HeapBudget {
  /** Room for the largest request beside the largest transaction, however small the heap. */
  private static final long BYTES_MIN = 200 << 20;

  private final long heapBytes;
  private final long bytesMax;
  private final AtomicLong total = new AtomicLong();

  public HeapBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    bytesMax = Math.max(BYTES_MIN, heapBytes / 8 * 3);
  }

  public long heapBytes() {
    return heapBytes;
  }

  public Account open(long limitBytes) {
    return new Account(limitBytes);
  }

  /** What one user of the budget holds. */
  public final class Account {
    private final long limit;
    private final AtomicLong held = new AtomicLong();

    private Account(long limit) {
      this.limit = limit;
    }

    public long limit() {
      return limit;
    }

    public long held() {
      return held.get();
    }

    /** Counts bytes whether or not they fit, or with a negative number gives them back. */
    public long add(long bytes) {
      total.addAndGet(bytes);
      return held.addAndGet(bytes);
    }

    /** Takes the bytes if they fit, and else nothing. */
    public boolean tryAdd(long bytes) {
      boolean fits = add(bytes) <= limit && total.get() <= bytesMax;
      if (!fits) {
        add(-bytes);
      }
      return fits;
    }

    /** Whether this account is over its limit, or all together are over the budget. */
    public boolean isOver() {
      return held.get() > limit || total.get() > bytesMax;
    }
  }
}
