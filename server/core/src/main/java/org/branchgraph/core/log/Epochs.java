package org.branchgraph.core.log;

/**
 * A group that is revived from one replica goes on in a new epoch. Its indexes and terms, and the
 * catalog's versions, leap above any that the lost members can have reached.
 */
public final class Epochs {
  private static final int COUNTER_BITS = 40;

  private Epochs() {}

  public static long startOfNext(long counter) {
    return ((counter >> COUNTER_BITS) + 1) << COUNTER_BITS;
  }

  public static boolean isStart(long counter) {
    return counter > 0 && counter == startOfNext(counter - 1);
  }

  public static boolean isOfLater(long counter, long than) {
    return counter >= startOfNext(than);
  }
}
