package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Presence;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.runtime.TimeLimits;
import org.jspecify.annotations.Nullable;

/**
 * Lets this node's leaders take commits only within ten minutes of the catalog's last answer. So
 * nodes that are cut off stop by themselves, and a revival can wait for that ({@link LeaseStops}).
 * It lives on the control lane.
 *
 * <p>A revival does not wait for a process that is gone. So one that starts takes up what is left
 * of its former lease only once every node that shares a shard with it has answered. None of those
 * has then been revived without it.
 */
public final class CommitLease implements Presence {
  public static final long MILLIS = TimeLimits.MILLIS.commitLease();

  private static final long RENEWAL_MILLIS = TimeLimits.MILLIS.leaseRenewal();
  private static final long ATTEMPT_MILLIS = 2000;
  private static final long RETRY_MILLIS = 5000;
  private static final long POLL_MILLIS = 500;

  /** By both clocks, since the monotonic one stands still while the machine is suspended. */
  private record End(long nanos, long wall) {}

  private final Lane lane;
  private final Rpc rpc;
  private final String self;
  private final NodeState state;
  private final Catalog catalog;
  private final ClusterClock clock;
  private volatile @Nullable End end;
  private final AtomicLong returns = new AtomicLong();

  /** It outlasts a removal of the row whose answer is lost. */
  private volatile boolean wasGivenUp;

  private Promise<Done> wanted = new Promise<>();

  CommitLease(NodeParts parts) {
    lane = parts.rpc().lane();
    rpc = parts.rpc();
    self = rpc.self();
    state = new NodeState(parts.store());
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
  boolean isHeld(long nanos) {
    if (end instanceof End limit && nanos < limit.nanos() && clock.wall() < limit.wall()) {
      return true;
    }
    inquire();
    return false;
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
      boolean renewed = lane.start(this::renew).settle() == null;
      wanted = new Promise<>();
      wanted.endsBy(lane.deadline(renewed ? RENEWAL_MILLIS : RETRY_MILLIS));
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
    end = next;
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
        } else if (allPeersAnswer() && end == null) {
          end = rest;
        }
      }
    }
  }

  private boolean allPeersAnswer() {
    CatalogView view = catalog.view();
    return view.shards().stream()
        .map(shard -> GroupChanges.hosts(view, shard))
        .filter(hosts -> hosts.contains(self))
        .flatMap(List::stream)
        .distinct()
        .map(node -> rpc.relays().ping(node, ATTEMPT_MILLIS))
        .toList()
        .stream()
        .allMatch(answer -> answer.settle() == null);
  }

  private End endIn(long millis) {
    return new End(lane.nanos() + millis * 1_000_000, clock.wall() + millis * Stamps.MILLISECOND);
  }
}
