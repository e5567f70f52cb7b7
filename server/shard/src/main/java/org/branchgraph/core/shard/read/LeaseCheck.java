package org.branchgraph.core.shard.read;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;

/**
 * Keeps one replica from speaking for the present while its node has no {@link NodeLease}. Its
 * shard may have been revived elsewhere by then, and have commits that this group never sees,
 * though it goes on closing stamps.
 */
public final class LeaseCheck {
  /** It tells the refusal from others of its kind, for which older releases know no other. */
  private static final String REASON =
      "a shard serves no fresh reads, since its node has not heard the catalog for ten minutes, or since its start; see `branchgraph status`";

  private final NodeLease lease;
  private final Lane lane;
  private long closedBeforeOpening;

  public LeaseCheck(NodeLease lease, Lane lane) {
    this.lease = lease;
    this.lane = lane;
  }

  /** A process that starts without a lease still serves what an earlier one had. */
  public void noteClosedBeforeOpening(long stamp) {
    closedBeforeOpening = Math.max(closedBeforeOpening, stamp);
  }

  public boolean isHeld() {
    return lease.isHeld(lane.nanos());
  }

  /** The stamp itself, or the last one below it that no revival can have added to. */
  public long limit(long stamp) {
    long lapse = lease.lapse();
    long covered = lapse != 0 ? lapse : Math.max(lease.endStamp(), closedBeforeOpening);
    return stamp <= covered || isHeld() ? stamp : covered;
  }

  /** For a leader that claims to have every acknowledged commit. */
  public void requireHeld() {
    if (!isHeld()) {
      throw LOCKED.because(REASON);
    }
  }

  /** A follower sends the reader on, since another replica's node may have a lease. */
  void requireCovered(long stamp, boolean leads) {
    if (limit(stamp) < stamp) {
      throw (leads ? LOCKED : WRONG_REPLICA).because(REASON);
    }
  }

  /** Whether the shard has a leader, which lacks only its lease. */
  public static boolean isLeadersRefusal(Failure failure) {
    return failure.kind() == LOCKED && REASON.equals(failure.getMessage());
  }
}
