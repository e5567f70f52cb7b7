package org.branchgraph.core.shard;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.runtime.Lane;

/** Settles prepares that have been left waiting, so that a dead gateway blocks nobody. */
final class Recovery {
  static final long PERIOD_MILLIS = 250;

  private static final int PERIODS_OF_PATIENCE = 3;
  private static final long TRY_MILLIS = 2000;

  /** Sending a prepare can take this long for each of its bytes, on a slow link. */
  private static final int BYTES_PER_PERIOD = 1 << 20;

  private final Lane lane;
  private final Outcomes outcomes;
  private final Set<Attempt> underWay = new HashSet<>();
  private Map<Locks.Hold, Integer> periodsWaited = new HashMap<>();

  Recovery(Lane lane, Outcomes outcomes) {
    this.lane = lane;
    this.outcomes = outcomes;
  }

  /** Followers count the wait too, so that a new leader starts at once. */
  void inspect(List<Replica> replicas) {
    Map<Locks.Hold, Integer> waited = new HashMap<>();
    for (Replica replica : replicas) {
      for (ShardState.Undecided each : List.copyOf(replica.state.undecided())) {
        int periods = periodsWaited.getOrDefault(each.hold(), 0) + 1;
        waited.put(each.hold(), periods);
        int patience = PERIODS_OF_PATIENCE + each.prepared().getSerializedSize() / BYTES_PER_PERIOD;
        if (replica.isLeader() && periods > patience) {
          recover(each.prepared());
        }
      }
    }
    periodsWaited = waited;
  }

  private void recover(Prepared prepared) {
    Attempt attempt = Attempt.of(prepared.getRequest());
    if (underWay.add(attempt)) {
      lane.spawn(() -> outcomes.settle(prepared, lane.deadline(TRY_MILLIS)))
          .onDone(unused -> underWay.remove(attempt));
    }
  }
}
