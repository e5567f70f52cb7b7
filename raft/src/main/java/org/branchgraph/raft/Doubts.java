package org.branchgraph.raft;

import java.io.IOError;
import java.io.IOException;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.branchgraph.raft.wal.Seal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups whose logs may be old, since the folder's seal was found broken. Keeps the seal fresh
 * while there are none. Thread-safe.
 */
final class Doubts {
  private static final Logger LOG = LoggerFactory.getLogger(Doubts.class);

  /** A group that has not been opened by then is one that the node no longer has. */
  private static final long OPENING_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long madeNanos = System.nanoTime();
  private final Set<Integer> doubted = ConcurrentHashMap.newKeySet();
  private volatile long renewedNanos = madeNanos - RENEWAL_NANOS;
  private volatile boolean renewing;

  void raise(Set<Integer> groups) {
    LOG.warn(
        "Each replica waits for enough peers to rule out that this folder is old. If they are gone"
            + " for good and the folder is current, delete data/log/seal-* and start again");
    doubted.addAll(groups);
  }

  boolean include(int group) {
    return doubted.contains(group);
  }

  void clear(int group) {
    doubted.remove(group);
  }

  /** From one thread only. */
  void renewIfCleared(Seal seal, Set<Integer> open, Executor workers) {
    long now = System.nanoTime();
    boolean cleared =
        doubted.isEmpty()
            || (now - madeNanos > OPENING_NANOS && Collections.disjoint(doubted, open));
    if (cleared && !renewing && now - renewedNanos >= RENEWAL_NANOS) {
      renewing = true;
      renewedNanos = now;
      workers.execute(
          () -> {
            try {
              seal.renew();
              renewing = false;
            } catch (IOException e) {
              throw new IOError(e);
            }
          });
    }
  }
}
