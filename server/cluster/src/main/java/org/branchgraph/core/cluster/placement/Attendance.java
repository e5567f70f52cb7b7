package org.branchgraph.core.cluster.placement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/** Notes how long each node has been silent, and marks it absent or present again. */
final class Attendance {
  /** After a longer break between surveys, nothing is known of the time between. */
  private static final long BREAK_MILLIS_MAX = 10_000;

  /** A retired node is expected to go. */
  private static final long RETIRED_SILENCE_MILLIS = 5000;

  private static final long FIRST_START_MILLIS = 5000;

  private static final double BYTES_COPIED_IN_A_MINUTE = 24e9;
  private static final int PATIENCE_FACTOR_MAX = 10;

  private final Lane lane;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();
  private final Set<String> heard = new HashSet<>();
  private Deadline unbrokenUntil;

  Attendance(Lane lane) {
    this.lane = lane;
    unbrokenUntil = lane.deadline(0);
  }

  void take(Census census, Plan plan) {
    if (unbrokenUntil.passed()) {
      silentSinceNanos.clear();
    }
    unbrokenUntil = lane.deadline(BREAK_MILLIS_MAX);
    for (NodeRow node : census.nodes()) {
      boolean answered = census.report(node.getAddress()) != null;
      if (answered) {
        heard.add(node.getAddress());
        silentSinceNanos.remove(node.getAddress());
      } else {
        silentSinceNanos.putIfAbsent(node.getAddress(), lane.nanos());
      }
      long patience =
          census.isRetired(node) ? RETIRED_SILENCE_MILLIS : patienceMillis(census, node);
      if (node.getAbsent() ? answered : silentMillis(node.getAddress()) >= patience) {
        plan.setAbsent(node, !answered);
      }
    }
  }

  /**
   * Giving up on a node costs a copy of all its data. Waiting about as long as that takes spares
   * the copy after a reboot, and at most doubles the time for which its shards lack a replica.
   */
  private static long patienceMillis(Census census, NodeRow node) {
    double bytes = census.groupsOn(node).stream().mapToLong(Census.Group::bytes).sum();
    return (long)
        (census.rules.getAbsentAfterMillis()
            * Math.clamp(bytes / BYTES_COPIED_IN_A_MINUTE, 1, PATIENCE_FACTOR_MAX));
  }

  /** It has missed two surveys; or more, if it may be starting for the first time. */
  boolean hasStopped(String node) {
    return silentMillis(node) > (heard.contains(node) ? 0 : FIRST_START_MILLIS);
  }

  long silentMillis(String node) {
    Long since = silentSinceNanos.get(node);
    return since == null ? 0 : (lane.nanos() - since) / 1_000_000;
  }
}
