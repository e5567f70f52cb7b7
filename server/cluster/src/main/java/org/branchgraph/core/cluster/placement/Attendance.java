package org.branchgraph.core.cluster.placement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/** Notes how long each node has been silent, and marks it absent or present again. */
final class Attendance {
  /** After a longer break between surveys, nothing is known of the time between. */
  private static final long BREAK_MILLIS_MAX = 10_000;

  /** A retired node is expected to go. */
  private static final long RETIRED_SILENCE_MILLIS = 5000;

  /** A node that is back has a backlog, and its shards' figures do not show their load yet. */
  private static final long RETURN_MILLIS = 15_000;

  private static final long FIRST_START_MILLIS = 5000;

  private final Lane lane;
  private final Map<String, Deadline> returning = new HashMap<>();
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
      NodeReport report = census.report(node.getAddress());
      boolean answered = report != null;
      if (report == null || report.getOverloaded()) {
        returning.put(node.getAddress(), lane.deadline(RETURN_MILLIS));
      }
      if (answered) {
        heard.add(node.getAddress());
        silentSinceNanos.remove(node.getAddress());
      } else {
        silentSinceNanos.putIfAbsent(node.getAddress(), lane.nanos());
      }
      long patience =
          census.isRetired(node) ? RETIRED_SILENCE_MILLIS : census.rules.getAbsentAfterMillis();
      if (node.getAbsent() ? answered : silentMillis(node.getAddress()) >= patience) {
        plan.setAbsent(node, !answered);
      }
    }
  }

  /** The nodes that have missed a survey of late, or were overloaded. */
  Set<String> returning() {
    returning.values().removeIf(Deadline::passed);
    return Set.copyOf(returning.keySet());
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
