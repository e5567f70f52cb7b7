package org.branchgraph.core.log;

import java.util.random.RandomGenerator;

/**
 * A group that is revived from one replica goes on in a new epoch. Its indexes and terms, and the
 * catalog's versions, leap above any that the lost members can have reached.
 */
public final class Epochs {
  private static final int COUNTER_BITS = 40;

  private static final int VERSION_BITS = 32;
  private static final int VERSION_LEAP_MAX = 1 << 12;

  private Epochs() {}

  public static long startOfNext(long counter) {
    return ((counter >> COUNTER_BITS) + 1) << COUNTER_BITS;
  }

  public static boolean isStart(long counter) {
    return counter > 0 && counter == startOfNext(counter - 1);
  }

  /** Leaps at random, since clients keep versions and may meet two rival revivals. */
  public static long firstVersionAfter(long version, RandomGenerator random) {
    return ((version >> VERSION_BITS) + random.nextInt(1, VERSION_LEAP_MAX)) << VERSION_BITS;
  }

  /** Of two versions of the catalog. */
  public static boolean isOfLater(long version, long than) {
    return version >> VERSION_BITS > than >> VERSION_BITS;
  }
}
