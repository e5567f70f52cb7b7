package org.branchgraph.core.shard;

import java.util.concurrent.atomic.AtomicLongArray;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times a step in its old and its new form, which take turns of a second each. */
@SuppressWarnings("ImmutableEnumChecker") // An experiment's counters.
public enum Trial {
  ROWS,
  PROPOSE,
  APPLY_LEADER,
  APPLY_FOLLOWER;

  private static final Logger LOG = LoggerFactory.getLogger(Trial.class);

  /** A longer step has lost its core. */
  private static final long NANOS_MAX = 500_000;

  private final AtomicLongArray sums = new AtomicLongArray(4);
  private volatile long period;

  public static boolean isOn() {
    return System.currentTimeMillis() / 1000 % 2 == 1;
  }

  public void note(boolean on, long began, int count) {
    long nanos = System.nanoTime() - began;
    if (nanos < NANOS_MAX) {
      sums.addAndGet(on ? 2 : 0, nanos);
      sums.addAndGet(on ? 3 : 1, count);
    }
    if (began / 20_000_000_000L > period) {
      period = began / 20_000_000_000L;
      LOG.info("trial {} {} {}", this, period, sums);
    }
  }
}
