package org.branchgraph.core.runtime;

/** The cluster's time, as a stamp. It affects freshness, never isolation. Any thread may ask. */
@FunctionalInterface
public interface Clock {
  long now();

  /** False while a node that has restarted has heard no other clock, and may be far behind. */
  default boolean isAgreed() {
    return true;
  }

  default void requireAgreed() {
    if (!isAgreed()) {
      throw Failure.Kind.UNAVAILABLE.because(
          "a node has just started, and does not know the time yet; try again");
    }
  }
}
