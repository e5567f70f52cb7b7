package org.branchgraph.storage;

import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.core.runtime.Invariants;

/** What lives until the last of its holders lets go. Its maker is the first. Thread-safe. */
abstract class Shared {
  private final AtomicInteger holders = new AtomicInteger(1);

  /** Fails once the last holder has let go. */
  final boolean tryHold() {
    int count = holders.get();
    while (count > 0 && !holders.compareAndSet(count, count + 1)) {
      count = holders.get();
    }
    return count > 0;
  }

  final void hold() {
    Invariants.check(tryHold(), "what is handed on is still held");
  }

  final void release() {
    if (holders.decrementAndGet() == 0) {
      free();
    }
  }

  abstract void free();
}
