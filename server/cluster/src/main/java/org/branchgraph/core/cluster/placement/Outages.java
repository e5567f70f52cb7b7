package org.branchgraph.core.cluster.placement;

import java.util.HashSet;
import java.util.Set;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Tells whether the cluster is recovering from an outage. The backlog that a shard meets when it
 * has its majority again looks like overload, and copies and splits would only prolong it.
 */
final class Outages {
  /** An election is shorter. */
  private static final long OUTAGE_MILLIS = 3000;

  private static final long RECOVERY_MILLIS = 15_000;

  private final Lane lane;
  private final Streaks<Integer> withoutMajority;
  private Set<Integer> out = Set.of();
  private Deadline recovered;

  Outages(Lane lane) {
    this.lane = lane;
    withoutMajority = new Streaks<>(lane);
    recovered = lane.deadline(0);
  }

  /** Only the end of an outage counts, so a shard that is lost for good holds nothing up. */
  void take(Census census) {
    withoutMajority.beginRound();
    Set<Integer> still = new HashSet<>();
    for (Census.Group group : census.groups()) {
      if (!group.hasMajority() && withoutMajority.extend(group.id()) >= OUTAGE_MILLIS) {
        still.add(group.id());
      }
    }
    if (!still.containsAll(out)) {
      recovered = lane.deadline(RECOVERY_MILLIS);
    }
    out = still;
  }

  boolean isRecovering() {
    return !recovered.passed();
  }
}
