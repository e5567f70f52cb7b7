package org.branchgraph.pump;

import java.util.function.Consumer;
import org.branchgraph.api.Carried;

/** Counts chunks from any thread, and tells a listener, one call at a time. */
final class Meter {
  private final Consumer<Moved> listener;
  private final OneAtATime turns = new OneAtATime();
  private volatile Moved total = Moved.NOTHING;

  Meter(Consumer<Moved> listener) {
    this.listener = listener;
  }

  /** Changes the estimate of what is left by so much. */
  void expect(long bytes) {
    turns.run(() -> total = total.plus(new Moved(0, 0, 0, bytes)));
  }

  void count(int records, int bytes) {
    turns.run(
        () -> {
          total = total.plus(new Moved(records, 1, bytes, 0));
          listener.accept(total);
        });
  }

  /** Counts a node's call, and returns its reply. */
  Carried count(Carried reply) {
    turns.run(() -> total = total.plus(new Moved(0, 0, 0, 0, NodeCalls.of(reply))));
    return reply;
  }

  Moved total() {
    return total;
  }
}
