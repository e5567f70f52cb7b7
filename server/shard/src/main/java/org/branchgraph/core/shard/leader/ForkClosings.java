package org.branchgraph.core.shard.leader;

import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what forks cost a shard that is taking commits. A single fork gets a log entry that all
 * replicas apply at once. For one that follows within a second, the leader only promises the stamp
 * under its ceiling, and tells its followers, which needs no disk. Beyond a burst, the forks of a
 * period share one closing, from however many gateways.
 */
public final class ForkClosings {
  private static final long PERIOD_MILLIS = 50;
  private static final long PERIOD_NANOS = PERIOD_MILLIS * 1_000_000;
  private static final long BURST_NANOS = 10 * PERIOD_NANOS;
  private static final long STREAM_GAP_NANOS = 1_000_000_000;

  private final Replica replica;
  private final Lane lane;
  private final ShardState state;
  private final ShardLeader leader;

  /** When the closings so far would have ended, had each taken a period. */
  private long spentUntilNanos;

  private long streamingUntilNanos;
  private @Nullable Promise<Done> nextTurn;

  ForkClosings(Replica replica, Lane lane, ShardState state, ShardLeader leader) {
    this.replica = replica;
    this.lane = lane;
    this.state = state;
    this.leader = leader;
    spentUntilNanos = lane.nanos();
    streamingUntilNanos = spentUntilNanos;
  }

  /** Waits until the stamp is closed, and a majority has shown that this replica still leads. */
  void close(long stamp) {
    if (replica.lastCommit() > leader.proposer.now() - Stamps.SECOND) {
      turn().await();
      leader.awaitSplit();
    }
    long now = lane.nanos();
    boolean streaming = now - streamingUntilNanos < 0;
    streamingUntilNanos = now + STREAM_GAP_NANOS;
    if (streaming
        && stamp <= state.progress().getCeiling()
        && leader.proposer.closeOutsideLog(stamp)) {
      replica.log().confirmLead().await();
    } else {
      leader.proposer.close(stamp).await();
    }
  }

  /**
   * Gets ready for {@link Proposer#promise}. Returns a stamp at or above all that this leader has
   * acknowledged, and all forks so far.
   */
  public long expectPromise() {
    leader.proposer.keepPromising();
    return Math.max(state.progress().getClosed(), leader.proposer.forkPoint());
  }

  /** All of a node's shards take theirs at the same moment, and so share a sync. */
  private Promise<Done> turn() {
    if (nextTurn != null) {
      return nextTurn;
    }
    long now = lane.nanos();
    boolean withinBurst = spentUntilNanos - now < BURST_NANOS;
    spentUntilNanos = Math.max(spentUntilNanos, now) + PERIOD_NANOS;
    if (withinBurst) {
      return Promise.of(Done.DONE);
    }
    Promise<Done> turn = new Promise<>();
    nextTurn = turn;
    lane.onMultipleOf(
        PERIOD_MILLIS,
        () -> {
          nextTurn = null;
          turn.complete(Done.DONE);
        });
    return turn;
  }
}
