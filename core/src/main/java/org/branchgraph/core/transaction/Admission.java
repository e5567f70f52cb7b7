package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import org.branchgraph.core.graph.Limits;

/** Bounds what clients can make one lane hold, and refuses the excess before any work is done. */
final class Admission {
  private static final int REQUESTS_MAX = 8192;
  private static final int TRANSACTIONS_MAX = 100_000;
  private static final long BUFFERED_BYTES_MAX =
      Math.max(Limits.TRANSACTION_BYTES_MAX * 5L / 4, Runtime.getRuntime().maxMemory() / 32);

  private int requests;
  private int transactions;
  private long bufferedBytes;

  /** Only new transactions are turned away, so that work already begun is not wasted. */
  void beginTransaction() {
    requireRoom();
    transactions++;
  }

  void requireRoom() {
    if (requests > REQUESTS_MAX || transactions >= TRANSACTIONS_MAX) {
      throw UNAVAILABLE.because("this node is overloaded; try again later");
    }
  }

  void buffer(long bytes) {
    if (bufferedBytes + bytes > BUFFERED_BYTES_MAX) {
      throw UNAVAILABLE.because("this node holds too many uncommitted edits; try again later");
    }
    bufferedBytes += bytes;
  }

  void endTransaction(long bytes) {
    transactions--;
    bufferedBytes -= bytes;
  }

  void beginRequest() {
    requests++;
  }

  void endRequest() {
    requests--;
  }

  boolean isIdle() {
    return requests == 0;
  }
}
