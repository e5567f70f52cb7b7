package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.function.Supplier;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;

/** Bounds what clients can make one lane hold, and refuses the excess before any work is done. */
final class Admission {
  private static final int REQUESTS_MAX = 8192;
  private static final int TRANSACTIONS_MAX = 100_000;
  private static final long SMALL_BYTES_MAX = Runtime.getRuntime().maxMemory() / 32;

  /** Larger transactions are counted apart, so that they never crowd out the small ones. */
  private static final int LARGE_BYTES = 256 << 10;

  private final LargeEdits large;
  private int requests;
  private int transactions;
  private long smallBytes;

  Admission(LargeEdits large) {
    this.large = large;
  }

  /** Only new transactions are turned away, so that work already begun is not wasted. */
  void beginTransaction() {
    requireRoom();
    transactions++;
  }

  void requireRoom() {
    if (requests > REQUESTS_MAX || transactions >= TRANSACTIONS_MAX) {
      throw Failure.Kind.OVERLOADED.because("this node is overloaded; try again later");
    }
  }

  /** Takes more for a transaction that holds some already, or fails and takes nothing. */
  void buffer(long held, long more) {
    long small = held < LARGE_BYTES ? held : 0;
    if (held + more < LARGE_BYTES && smallBytes + more <= SMALL_BYTES_MAX) {
      smallBytes += more;
    } else if (held + more >= LARGE_BYTES && large.tryBuffer(small + more)) {
      smallBytes -= small;
    } else {
      throw UNAVAILABLE.because("this node holds too many uncommitted edits; try again later");
    }
  }

  <T> T commit(long bytes, Deadline deadline, Supplier<T> commit) {
    return bytes < LARGE_BYTES ? commit.get() : large.commit(bytes, deadline, commit);
  }

  void endTransaction(long bytes) {
    transactions--;
    if (bytes < LARGE_BYTES) {
      smallBytes -= bytes;
    } else {
      large.release(bytes);
    }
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
