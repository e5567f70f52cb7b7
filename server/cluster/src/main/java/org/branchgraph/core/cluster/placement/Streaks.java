package org.branchgraph.core.cluster.placement;

import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.runtime.Lane;

/** Tells for how long something has been true of each key, at every round that asked. */
final class Streaks<K> {
  private final Lane lane;
  private Map<K, Long> sinceNanos = new HashMap<>();
  private Map<K, Long> before = Map.of();

  Streaks(Lane lane) {
    this.lane = lane;
  }

  /** Ends the streaks that the last round did not extend. */
  void beginRound() {
    before = sinceNanos;
    sinceNanos = new HashMap<>();
  }

  /** Notes that it is true now, and returns the streak's length in milliseconds. */
  long extend(K key) {
    long since = before.getOrDefault(key, lane.nanos());
    sinceNanos.put(key, since);
    return (lane.nanos() - since) / 1_000_000;
  }

  /** By the round before this one. */
  boolean wasExtended(K key) {
    return before.containsKey(key);
  }

  void end(K key) {
    sinceNanos.remove(key);
  }
}
