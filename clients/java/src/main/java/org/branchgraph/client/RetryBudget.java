package org.branchgraph.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps the retries of what an overloaded node has refused to a tenth of the work that it has
 * served, so that they cannot deepen the overload. Thread-safe.
 */
final class RetryBudget {
  private static final int ANSWERS_PER_RETRY = 10;
  private static final int CREDIT_MAX = 100 * ANSWERS_PER_RETRY;

  private final AtomicInteger credit = new AtomicInteger(CREDIT_MAX);

  void served() {
    if (credit.get() < CREDIT_MAX) {
      credit.incrementAndGet();
    }
  }

  boolean tryRetry() {
    return credit.getAndUpdate(left -> left < ANSWERS_PER_RETRY ? left : left - ANSWERS_PER_RETRY)
        >= ANSWERS_PER_RETRY;
  }
}
