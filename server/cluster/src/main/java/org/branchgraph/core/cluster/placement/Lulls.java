package org.branchgraph.core.cluster.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Gives each node of a busy cluster a lull after every change that it takes part in. A handover or
 * a copy delays some requests, and changes that can wait should not delay many at once.
 */
final class Lulls {
  private static final long LULL_MILLIS = 4000;

  private final Lane lane;
  private final Map<String, Deadline> ends = new HashMap<>();

  Lulls(Lane lane) {
    this.lane = lane;
  }

  /** The nodes that are in one now. */
  Set<String> current() {
    ends.values().removeIf(Deadline::passed);
    return Set.copyOf(ends.keySet());
  }

  void begin(Set<String> nodes) {
    nodes.forEach(node -> ends.put(node, lane.deadline(LULL_MILLIS)));
  }
}
