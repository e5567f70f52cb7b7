package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Presence;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.runtime.TimeLimits;
import org.branchgraph.core.shard.read.NodeLease;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Lets this node take commits and serve fresh reads only within ten minutes of the catalog's last
 * answer. So nodes that are cut off stop by themselves, and a revival can wait for that ({@link
 * LeaseStops}). It lives on the control lane.
 *
 * <p>A revival does not wait for a process that is known to be gone. So one that starts takes up
 * what is left of its former lease only with its {@link PeerConsent}.
 */
public final class CommitLease implements Presence, NodeLease {
  public static final long MILLIS = TimeLimits.MILLIS.commitLease();

  private static final long RENEWAL_MILLIS = TimeLimits.MILLIS.leaseRenewal();
  private static final long ATTEMPT_MILLIS = 2000;
  private static final long RETRY_MILLIS = 5000;
  private static final long POLL_MILLIS = 500;

  /** By both clocks, since the monotonic one stands still while the machine is suspended. */
  private record End(long nanos, long wall) {}

  private final Lane lane;
  private final PeerConsent peers;
  private final String self;
  private final Store store;
  private final NodeState state;
  private final Catalog catalog;
  private final ClusterClock clock;
  private volatile @Nullable End end;
  private volatile long endStamp;
  private volatile long lapse;
  private final AtomicLong returns = new AtomicLong();

  /** It outlasts a removal of the row whose answer is lost. */
  private volatile boolean wasGivenUp;

  private Promise<Done> wanted = new Promise<>();

  CommitLease(NodeParts parts, PeerConsent peers) {
    lane = parts.rpc().lane();
    this.peers = peers;
    self = parts.rpc().self();
    store = parts.store();
    state = new NodeState(store);
    lapse = state.leaseLapse();
    catalog = parts.catalog().on(lane);
    clock = parts.clock();
    parts.catalog().watch(List.of(LeaseStops.TABLE), this::renewIfGivenUp);
  }

  private void renewIfGivenUp() {
    if (LeaseStops.isGivenUp(catalog.view(), self)) {
      inquire();
    }
  }

  private void inquire() {
    lane.execute(() -> wanted.complete(DONE));
  }

  void start() {
    lane.start(this::keepRenewing);
    lane.start(this::takeUpFormer);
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
  @Override
  public boolean isHeld(long nanos) {
    if (end instanceof End limit && nanos < limit.nanos() && clock.wall() < limit.wall()) {
      return true;
    }
    inquire();
    return false;
  }

  @Override
  public long endStamp() {
    return endStamp;
  }

  @Override
  public long lapse() {
    return lapse;
  }

  @Override
  public long returns() {
    return returns.get();
  }

  @Override
  public boolean isGivenUp(CatalogView view) {
    return wasGivenUp || LeaseStops.isGivenUp(view, self);
  }

  private void keepRenewing() {
    while (true) {
      boolean stamped = clock.isAgreed();
      boolean renewed = lane.start(this::renew).settle() == null;
      if (renewed) {
        storeLapse(0);
      } else if (endStamp != 0 && !isHeld(lane.nanos())) {
        storeLapse(endStamp);
      }
      wanted = new Promise<>();
      wanted.endsBy(lane.deadline(renewed && stamped ? RENEWAL_MILLIS : RETRY_MILLIS));
    }
  }

  /** The logs go on closing stamps, which the next process must not take for whole. */
  private void storeLapse(long stamp) {
    if (stamp != lapse) {
      lapse = stamp;
      state.setLeaseLapse(stamp);
      lane.start(() -> Hosting.flush(lane, store));
    }
  }

  /** It counts from before the question, whose answer a majority of the catalog confirms. */
  private void renew() {
    End next = endIn(MILLIS);
    long began = clock.isAgreed() ? clock.now() : 0;
    Deadline deadline = lane.deadline(ATTEMPT_MILLIS);
    if (catalog.refresh(deadline).get(LeaseStops.TABLE, self) != null) {
      catalog.change(
          deadline,
          update -> {
            wasGivenUp |= LeaseStops.isGivenUp(update, self);
            update.remove(LeaseStops.TABLE, self);
          });
    }
    if (wasGivenUp) {
      returns.incrementAndGet();
      wasGivenUp = false;
    }
    hold(next, began);
    state.setLeaseStart(began);
  }

  private void takeUpFormer() {
    long began = state.leaseStart();
    while (end == null && began != 0) {
      lane.sleep(POLL_MILLIS);
      long used = (clock.now() - began) / Stamps.MILLISECOND;
      if (end == null && clock.isAgreed()) {
        End rest = endIn(MILLIS - used);
        if (used < 0 || used >= MILLIS) {
          return;
        } else if (peers.isGiven(began) && end == null) {
          hold(rest, began);
        }
      }
    }
  }

  private void hold(End until, long began) {
    end = until;
    if (began != 0) {
      endStamp = began + MILLIS * Stamps.MILLISECOND;
    }
  }

  private End endIn(long millis) {
    return new End(lane.nanos() + millis * 1_000_000, clock.wall() + millis * Stamps.MILLISECOND);
  }
}
