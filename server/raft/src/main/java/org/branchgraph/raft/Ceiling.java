package org.branchgraph.raft;

import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.raft.wal.Wal;

/**
 * One stamp for all of a node's quiesced groups. If a member here is elected, or helps to elect
 * another, its group goes on above that stamp. So one sync stands for an entry in every group.
 * Thread-safe.
 */
final class Ceiling {
  /** Its records are those of a group that has no members. */
  static final int GROUP = -1;

  private static final long LEAD = 1500 * Stamps.MILLISECOND;

  /** Enough for a sync, and for the heartbeat that reports it. */
  private static final long LEAD_MIN = 600 * Stamps.MILLISECOND;

  /** A successor waits this out, so no more is promised. A read beyond it takes an entry. */
  private static final long PROMISE_LEAD = 225 * Stamps.MILLISECOND;

  private final GroupLedger ledger;
  private final Wal wal;
  private final Background syncs;
  private long durable;
  private long position;

  Ceiling(GroupLedger ledger, Wal wal, Background syncs) {
    this.ledger = ledger;
    this.wal = wal;
    this.syncs = syncs;
  }

  /** At or above all that {@link #durable} has ever returned on this disk. */
  long highest() {
    return ledger.state().getCeiling();
  }

  synchronized long durable() {
    if (wal.isDurable(position)) {
      durable = highest();
    }
    return durable;
  }

  /** The stamp to promise with a heartbeat. */
  long toPromise(Clock clock) {
    return Math.min(durable(), clock.now() + PROMISE_LEAD);
  }

  synchronized void keepAhead(Clock clock, Lane lane) {
    long now = clock.now();
    if (clock.isAgreed() && durable() == highest() && highest() < now + LEAD_MIN) {
      long written = ledger.update(state -> state.setCeiling(now + LEAD)).position();
      position = written;
      syncs.run(lane, () -> wal.sync(written));
    }
  }
}
