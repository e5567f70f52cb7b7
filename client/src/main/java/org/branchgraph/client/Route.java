package org.branchgraph.client;

import java.util.concurrent.atomic.AtomicLong;

/** What a client remembers about one branch, whichever {@link Branch} object it is used through. */
final class Route {
  final int branch;

  /** The stamp of the client's newest commit here. */
  private final AtomicLong ownLast = new AtomicLong();

  /** The address of the node that serves the branch best, or empty. */
  volatile String hint;

  Route(int branch, String hint) {
    this.branch = branch;
    this.hint = hint;
  }

  long ownLast() {
    return ownLast.get();
  }

  void committed(long stamp) {
    ownLast.accumulateAndGet(stamp, Math::max);
  }
}
