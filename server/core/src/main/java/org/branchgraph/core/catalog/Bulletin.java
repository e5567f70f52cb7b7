package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Done.DONE;

import java.util.LinkedHashSet;
import java.util.Set;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/**
 * Answers the polls of a ledger. Each answer wakes a node, so while changes stream in, unhurried
 * ones wait for the next that is not, for a lull, or for the poll's end.
 */
final class Bulletin {
  private static final long WAIT_MILLIS = 2000;

  /** The longest that a poll can take, with time for the answer to travel. */
  static final long POLL_MILLIS = WAIT_MILLIS + 1500;

  private static final long LULL_MILLIS = 400;
  private static final double FADING_NANOS = 10e9;

  /** Three changes a second for long, or thirty at once. */
  private static final int STREAM = 30;

  private static final long NONE = Long.MAX_VALUE;

  private final Lane lane;
  private final Ledger ledger;
  private final Set<Promise<Done>> waiters = new LinkedHashSet<>();

  /** A count of changes in which the older ones have faded. */
  private double changes;

  private long changedNanos;

  /** All changes above this version are being held back. */
  private long heldAbove = NONE;

  Bulletin(Lane lane, Ledger ledger) {
    this.lane = lane;
    this.ledger = ledger;
    changedNanos = lane.nanos();
  }

  /** Call it for each delta that the ledger has taken. */
  void announce(Delta delta) {
    changes = recentChanges() + 1;
    changedNanos = lane.nanos();
    if (changes < STREAM
        || delta.getBase() == 0
        || !delta.getChangesList().stream().allMatch(RowChange::getUnhurried)) {
      release();
      return;
    }
    heldAbove = Math.min(heldAbove, delta.getBase());
    lane.schedule(
        LULL_MILLIS,
        () -> {
          if (ledger.current().version() == delta.getVersion()) {
            release();
          }
        });
  }

  private double recentChanges() {
    return changes * StrictMath.exp((changedNanos - lane.nanos()) / FADING_NANOS);
  }

  private void release() {
    heldAbove = NONE;
    waiters.forEach(waiter -> waiter.complete(DONE));
    waiters.clear();
  }

  /** Answers when there is news, or after a while. */
  CatalogAnswer poll(CatalogQuestion question) {
    if (question.getVersion() >= Math.min(heldAbove, ledger.current().version())) {
      Promise<Done> woken = new Promise<>();
      waiters.add(woken);
      woken.endsBy(lane.deadline(WAIT_MILLIS));
      waiters.remove(woken);
    }
    return CatalogAnswer.newBuilder()
        .setDelta(ledger.since(question))
        // Early, since the asker would hear of it only after the first change was held back.
        .setBusy(2 * recentChanges() > STREAM)
        .build();
  }
}
