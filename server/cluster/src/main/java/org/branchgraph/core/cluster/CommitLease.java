package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * Lets this node's leaders take commits only within ten minutes of the catalog's last answer. So
 * nodes that are cut off stop by themselves, and a revival can wait for that ({@link LeaseStops}).
 * It is not stored: a process that starts has none. It lives on the control lane.
 */
public final class CommitLease {
  public static final long MILLIS = 600_000;

  private static final long RENEWAL_MILLIS = 60_000;
  private static final long ATTEMPT_MILLIS = 2000;
  private static final long RETRY_MILLIS = 5000;

  /** By both clocks, since the monotonic one stands still while the machine is suspended. */
  private record End(long nanos, long wall) {}

  private final Lane lane;
  private final String self;
  private final Catalog catalog;
  private final ClusterClock clock;
  private volatile @Nullable End end;
  private Promise<Done> wanted = new Promise<>();

  CommitLease(NodeParts parts) {
    lane = parts.rpc().lane();
    self = parts.rpc().self();
    catalog = parts.catalog().on(lane);
    clock = parts.clock();
  }

  void start() {
    lane.start(this::keepRenewing);
  }

  /** Any lane may ask, with its own reading of the time. */
  public void require(long nanos) {
    if (!isHeld(nanos)) {
      throw LOCKED.because(
          "node %s takes no commits, since it has not heard the catalog for ten minutes, or since its start; see `branchgraph status`"
              .formatted(self));
    }
  }

  /** As {@link #require}. A lease that has lapsed is renewed as soon as anybody asks. */
  boolean isHeld(long nanos) {
    if (end instanceof End current && nanos < current.nanos() && clock.wall() < current.wall()) {
      return true;
    }
    lane.execute(() -> wanted.complete(DONE));
    return false;
  }

  private void keepRenewing() {
    while (true) {
      boolean renewed = lane.start(this::renew).settle() == null;
      wanted = new Promise<>();
      wanted.endsBy(lane.deadline(renewed ? RENEWAL_MILLIS : RETRY_MILLIS));
    }
  }

  /** It counts from before the question, whose answer a majority of the catalog confirms. */
  private void renew() {
    End next = new End(lane.deadline(MILLIS).nanos(), clock.wall() + MILLIS * Stamps.MILLISECOND);
    Deadline deadline = lane.deadline(ATTEMPT_MILLIS);
    if (catalog.refresh(deadline).get(LeaseStops.TABLE, self) != null) {
      catalog.change(deadline, update -> update.remove(LeaseStops.TABLE, self));
    }
    end = next;
  }
}
