package org.branchgraph.core.cluster.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * For how many seconds each overload has lasted, less a part of the calm ones. Rounds cannot be
 * counted for that: each waits for the slowest node, and so takes longer in a large cluster.
 */
final class OverloadTimes<K> {
  /** Figures are noisy, so one calm second does not end an overload. It undoes this much of one. */
  private static final double FADING = 0.25;

  /** A survey shows only the last moments, and nothing of a long gap before it. */
  private static final double ROUND_SECONDS_MAX = 3;

  private final Map<K, Double> seconds = new HashMap<>();
  private long roundNanos;
  private double roundSeconds = 1;

  void beginRound(long nanos) {
    roundSeconds = Math.clamp((nanos - roundNanos) / 1e9, 1, ROUND_SECONDS_MAX);
    roundNanos = nanos;
    seconds.replaceAll((key, lasted) -> lasted - FADING * roundSeconds);
    seconds.values().removeIf(lasted -> lasted <= 0);
  }

  /**
   * Notes that this round has seen it, and returns its time. One that is new may have only just
   * begun, so no single round makes anything due.
   *
   * @param haste how many times this round counts
   */
  double extend(K key, double haste) {
    return seconds.merge(
        key, 1 + FADING, (lasted, first) -> lasted + (haste + FADING) * roundSeconds);
  }

  void forget(Predicate<K> which) {
    seconds.keySet().removeIf(which);
  }
}
