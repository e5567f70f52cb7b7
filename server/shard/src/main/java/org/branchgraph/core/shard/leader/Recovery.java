package org.branchgraph.core.shard.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Attempt;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.Prepares;

/** Settles prepares that have been left waiting, so that a dead gateway blocks nobody. */
public final class Recovery {
  public static final long PERIOD_MILLIS = 250;

  private static final int PERIODS_OF_PATIENCE = 3;
  private static final long TRY_MILLIS = 2000;

  /** Sending a prepare can take this long for each of its bytes, on a slow link. */
  private static final int BYTES_PER_PERIOD = 1 << 20;

  /** A commit is as slow as the slowest of its shards. */
  private static final int PARTICIPANTS_PER_PERIOD = 32;

  private static final int PARTICIPANTS_PER_TURN = 8;

  /** Unbounded, the calls would make more commits overdue than they settle. */
  private static final int WIDE_CALLS_MAX = 256;

  /** Likewise: thousands of recoveries at once would all run out of time, and all begin again. */
  private static final int UNDER_WAY_MAX = 256;

  private final Lane lane;
  private final Clock clock;
  private final Outcomes outcomes;
  private final Set<Attempt> underWay = new HashSet<>();
  private Map<Locks.Hold, Integer> periodsWaited = new HashMap<>();
  private int wideCallsUnderWay;

  public Recovery(Lane lane, Clock clock, Outcomes outcomes) {
    this.clock = clock;
    this.lane = lane;
    this.outcomes = outcomes;
  }

  /** Followers count the wait too, so that a new leader starts at once. */
  public void inspect(List<Replica> replicas) {
    Map<Locks.Hold, Integer> waited = new HashMap<>();
    for (Replica replica : replicas) {
      replica
          .state
          .prepares
          .all()
          .forEach(each -> waited.put(each.hold(), periodsWaited(each) + 1));
    }
    periodsWaited = waited;
    recoverOverdue(replicas);
  }

  public void recoverOverdue(List<Replica> replicas) {
    List<Prepares.Undecided> overdue = new ArrayList<>();
    for (Replica replica : replicas) {
      Leader leader = replica.leader();
      for (Prepares.Undecided each : replica.state.prepares.all()) {
        if (leader != null
            && !leader.isInLine(each)
            && periodsWaited(each) > patience(each.prepared(), replica.id())) {
          overdue.add(each);
        }
      }
    }
    // In the same order, all participants would work on the same few wide commits.
    Collections.shuffle(overdue, lane.random());
    overdue.forEach(this::recover);
  }

  /**
   * A follower may apply a prepare only once it is elected, so one first seen goes by its stamp.
   */
  private int periodsWaited(Prepares.Undecided prepare) {
    long age = (clock.now() - prepare.prepared().getStamp()) / Stamps.MILLISECOND / PERIOD_MILLIS;
    return periodsWaited.getOrDefault(prepare.hold(), Math.clamp(age, 0, PERIODS_OF_PATIENCE + 1));
  }

  /** Whoever recovers asks and tells all participants, so those of a wide commit take turns. */
  private static int patience(Prepared prepared, int shard) {
    List<Integer> participants = prepared.getRequest().getParticipantsList();
    return PERIODS_OF_PATIENCE
        + prepared.getSerializedSize() / BYTES_PER_PERIOD
        + participants.size() / PARTICIPANTS_PER_PERIOD
        + participants.indexOf(shard) / PARTICIPANTS_PER_TURN;
  }

  private void recover(Prepares.Undecided undecided) {
    Prepared prepared = undecided.prepared();
    Attempt attempt = Attempt.of(prepared.getRequest());
    int participants = prepared.getRequest().getParticipantsCount();
    int wideCalls = participants > PARTICIPANTS_PER_TURN ? participants : 0;
    if (underWay.size() >= UNDER_WAY_MAX
        || (wideCalls > 0 && wideCallsUnderWay >= WIDE_CALLS_MAX)
        || !underWay.add(attempt)) {
      return;
    }
    wideCallsUnderWay += wideCalls;
    long millis = TRY_MILLIS * (1 + participants / PARTICIPANTS_PER_PERIOD);
    lane.spawn(() -> outcomes.settle(prepared, lane.deadline(millis)))
        .onDone(
            unused -> {
              if (participants > PARTICIPANTS_PER_PERIOD) {
                // If all went on asking all, one slow shard would cost the square of their number.
                periodsWaited.replace(undecided.hold(), -lane.random().nextInt(2 * participants));
              }
              underWay.remove(attempt);
              wideCallsUnderWay -= wideCalls;
            });
  }
}
