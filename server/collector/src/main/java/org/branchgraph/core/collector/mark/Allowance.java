package org.branchgraph.core.collector.mark;

import java.util.concurrent.atomic.AtomicLong;

/** The memory in which a node's shards keep their segments. Its lanes share it. */
public final class Allowance {
  private final AtomicLong left;

  public Allowance(long bytes) {
    left = new AtomicLong(bytes);
  }

  boolean tryTake(long bytes) {
    return left.getAndUpdate(had -> had >= bytes ? had - bytes : had) >= bytes;
  }

  void giveBack(long bytes) {
    left.addAndGet(bytes);
  }
}
