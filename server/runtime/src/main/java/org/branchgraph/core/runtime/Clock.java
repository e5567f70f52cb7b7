package org.branchgraph.core.runtime;

/** The cluster's time, as a stamp. It affects freshness, never isolation. Any thread may ask. */
public interface Clock {
  /** A clock is set by the majority of a panel of up to so many nodes. */
  int PANEL = 5;

  long now();

  /**
   * Names a stretch in which the clock has run without a break. Only within one does the difference
   * of two times say how much time has passed. It is 0 while a node that has restarted has heard no
   * other clock, and may be far behind.
   */
  long era();

  /** Tells it of a stamp from an earlier era. A clock that is well behind that soon leaps there. */
  void recall(long stamp);

  /**
   * The time from which this node's clock is known to have run. It stands still while the machine
   * is suspended. Throws while that is in doubt, or the clock is not {@linkplain #isAgreed agreed}.
   */
  long runningSince();

  /**
   * Somebody has seen more time pass. It is in doubt until it has been compared with other nodes'.
   */
  void doubt();

  default boolean isAgreed() {
    return era() != 0;
  }

  default void requireAgreed() {
    if (!isAgreed()) {
      throw Failure.Kind.UNAVAILABLE.because(
          "a node has just started, and does not know the time yet; try again");
    }
  }
}
