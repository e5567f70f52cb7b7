package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/**
 * Bounds the large transactions of all of a node's lanes: the edits that they buffer, and how much
 * of that is being committed, since every replica then holds it several times over. Thread-safe.
 */
public final class LargeEdits {
  private static final int BUFFERS_PER_HEAP = 8;
  private static final int COMMITS_PER_HEAP = 64;

  /** The rest is for the commit itself, so that one that is sent also gets its answer. */
  private static final int WAITS_PER_TIMEOUT = 3;

  private record Waiter(long bytes, Lane lane, Promise<Done> turn) {}

  private final long bufferedMax;
  private final long committingMax;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long buffered;
  private long committing;

  public LargeEdits(long heapBytes) {
    bufferedMax = Math.max(Limits.TRANSACTION_BYTES_MAX * 5L / 4, heapBytes / BUFFERS_PER_HEAP);
    committingMax = heapBytes / COMMITS_PER_HEAP;
  }

  synchronized boolean tryBuffer(long bytes) {
    boolean fits = buffered + bytes <= bufferedMax;
    buffered += fits ? bytes : 0;
    return fits;
  }

  synchronized void release(long bytes) {
    buffered -= bytes;
  }

  /** Runs the commit in its turn, or refuses it while it is still certain not to have happened. */
  <T> T commit(long bytes, Deadline deadline, Supplier<T> commit) {
    Waiter waiter = new Waiter(bytes, deadline.lane(), new Promise<>());
    enqueue(waiter);
    try {
      if (!waiter.turn().endsBy(deadline.within(deadline.millisLeft() / WAITS_PER_TIMEOUT))) {
        throw UNAVAILABLE.because(
            "this node is busy with other large commits; try again, or allow a longer timeout");
      }
      return commit.get();
    } finally {
      leave(waiter);
    }
  }

  private synchronized void enqueue(Waiter waiter) {
    waiters.add(waiter);
    admit();
  }

  private synchronized void leave(Waiter waiter) {
    if (!waiters.remove(waiter)) {
      committing -= waiter.bytes();
    }
    admit();
  }

  private void admit() {
    while (!waiters.isEmpty()
        && (committing == 0 || committing + waiters.element().bytes() <= committingMax)) {
      Waiter next = waiters.remove();
      committing += next.bytes();
      next.lane().execute(() -> next.turn().complete(Done.DONE));
    }
  }
}
