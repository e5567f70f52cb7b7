package org.branchgraph.core.log;

import org.branchgraph.core.runtime.Stamps;

/**
 * A group that is revived from one replica goes on in a new epoch. Its indexes and terms, and the
 * catalog's versions, leap above any that the lost members can have reached.
 */
public final class Epochs {
  private static final int COUNTER_BITS = 40;

  /** Above these, a revived catalog's version has the second of its revival. */
  private static final int VERSION_BITS = 32;

  /** In 2088. It leaves room for later epochs, whatever a clock says. */
  private static final long SECOND_MAX = 2_000_000_000;

  private Epochs() {}

  public static long startOfNext(long counter) {
    return ((counter >> COUNTER_BITS) + 1) << COUNTER_BITS;
  }

  public static boolean isStart(long counter) {
    return counter > 0 && counter == startOfNext(counter - 1);
  }

  /** Two revivals that know nothing of each other get different epochs, in the order of time. */
  public static long firstVersionAfter(long version, long now) {
    long second = Math.min(now / Stamps.SECOND, SECOND_MAX);
    return Math.max((version >> VERSION_BITS) + 1, second) << VERSION_BITS;
  }

  /** Of two versions of the catalog. */
  public static boolean isOfLater(long version, long than) {
    return version >> VERSION_BITS > than >> VERSION_BITS;
  }
}
