package org.branchgraph.transport;

import com.google.common.util.concurrent.RateLimiter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the connections to one port that have yet to prove who they are. The oldest makes way,
 * since refusing the newest would let silent ones lock everybody out. Thread-safe.
 */
public final class Lobby<C> {
  private static final Logger LOG = LoggerFactory.getLogger(Lobby.class);

  /** All the connections of 1,000 peers at once. */
  private static final int SIZE_MAX = 4096;

  private final String port;
  private final int size;
  private final Consumer<C> close;
  private final SequencedSet<C> waiting = new LinkedHashSet<>();
  private final RateLimiter warnings = RateLimiter.create(0.1);

  /**
   * @param port whom it is for, as the log should say
   */
  public Lobby(String port, int size, Consumer<C> close) {
    this.port = port;
    this.size = Math.min(size, SIZE_MAX);
    this.close = close;
  }

  public void enter(C connection) {
    synchronized (this) {
      waiting.add(connection);
    }
    closeOldestBeyond(size);
  }

  /** False if none is waiting. */
  public boolean closeOldest() {
    return closeOldestBeyond(0);
  }

  private boolean closeOldestBeyond(int kept) {
    C oldest;
    synchronized (this) {
      if (waiting.size() <= kept) {
        return false;
      }
      oldest = waiting.removeFirst();
    }
    close.accept(oldest);
    if (warnings.tryAcquire()) {
      LOG.warn("Too many connections for {} have not authenticated; closing the oldest", port);
    }
    return true;
  }

  /** It has proved itself, or has been closed. */
  public synchronized void leave(C connection) {
    waiting.remove(connection);
  }
}
