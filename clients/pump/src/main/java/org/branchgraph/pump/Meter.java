package org.branchgraph.pump;

import java.util.function.Consumer;

/** Counts chunks from any thread, and tells a listener, one call at a time. */
final class Meter {
  private final Consumer<Moved> listener;
  private Moved total = Moved.NOTHING;

  Meter(Consumer<Moved> listener) {
    this.listener = listener;
  }

  /** Changes the estimate of what is left by so much. */
  synchronized void expect(long bytes) {
    total = total.plus(new Moved(0, 0, 0, bytes));
  }

  synchronized void count(int records, int bytes) {
    total = total.plus(new Moved(records, 1, bytes, 0));
    listener.accept(total);
  }

  synchronized Moved total() {
    return total;
  }
}
