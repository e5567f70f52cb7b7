package org.branchgraph.core.transaction.session;

import org.branchgraph.core.runtime.Failure;

/**
 * Bounds the number of requests and transactions on one lane, and refuses the excess before any
 * work is done.
 */
final class AdmissionControl {
  private static final int REQUESTS_MAX = 8192;
  private static final int TRANSACTIONS_MAX = 100_000;

  private int requests;
  private int transactions;

  /** Only new transactions are turned away, so that work already begun is not wasted. */
  void beginTransaction() {
    requireRoom();
    transactions++;
  }

  void requireRoom() {
    if (requests > REQUESTS_MAX || transactions >= TRANSACTIONS_MAX) {
      throw overloaded();
    }
  }

  static Failure overloaded() {
    return Failure.Kind.OVERLOADED.because("this node is overloaded; try again later");
  }

  void endTransaction() {
    transactions--;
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
