package org.branchgraph.pump;

import java.util.function.Consumer;

/** Counts chunks from any thread, and tells a listener, one call at a time. */
final class Meter {
  private final Consumer<Moved> listener;
  private Moved total = new Moved(0, 0, 0);

  Meter(Consumer<Moved> listener) {
    this.listener = listener;
  }

  synchronized void count(int records, int bytes) {
    total = new Moved(total.records() + records, total.chunks() + 1, total.bytes() + bytes);
    listener.accept(total);
  }

  synchronized Moved total() {
    return total;
  }
}
