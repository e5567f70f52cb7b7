package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients from a node that no longer speaks for its cluster. It lives on the control lane.
 *
 * <p>A revocation succeeds without the answer of a retired node. So such a node serves only under a
 * lease from the catalog, which ends before a revocation gives up waiting for it. It says so in its
 * row, since one that was retired while cut off knows nothing of that.
 */
public final class ServingLease {
  private static final Logger LOG = LoggerFactory.getLogger(ServingLease.class);
  private static final long LEASE_MILLIS = 3000;
  private static final long ROUND_MILLIS = 500;

  private record Exclusion(String reason, Deadline end, BooleanSupplier isRefuted) {}

  private final Lane lane;
  private final String self;
  private final CatalogService catalog;
  private final Store store;
  private final BooleanSupplier isRetired;
  private final List<Runnable> watchers = new ArrayList<>();
  private volatile @Nullable Exclusion exclusion;

  /** Present while the node is retired. */
  private volatile @Nullable Deadline lease;

  private Deadline heardUntil;
  private Promise<Done> rounds = Promise.of(Done.DONE);

  ServingLease(NodeParts parts, BooleanSupplier isRetired) {
    lane = parts.rpc().lane();
    self = parts.rpc().self();
    catalog = parts.catalog();
    store = parts.store();
    this.isRetired = isRetired;
    heardUntil = lane.deadline(0);
  }

  void start() {
    catalog.watch(List.of(CatalogTable.NODES), this::startRounds);
    startRounds();
  }

  /** The watcher runs again and again while {@link #require} throws. It must not wait. */
  public void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  /** Any lane may ask, with its own reading of the time. */
  public void require(long nanos) {
    if (objection(nanos) instanceof String reason) {
      throw UNAVAILABLE.because(reason);
    }
  }

  /** The cluster goes on without this node, or may yet. */
  public void exclude(String reason, long millis) {
    exclude(reason, millis, () -> false);
  }

  public void exclude(String reason, long millis, BooleanSupplier isRefuted) {
    if (exclusion == null) {
      LOG.warn("Turning clients away: {}", reason);
    }
    exclusion = new Exclusion(reason, lane.deadline(millis), isRefuted);
    startRounds();
  }

  private @Nullable String objection(long nanos) {
    if (exclusion instanceof Exclusion current) {
      return current.reason();
    }
    return lease instanceof Deadline end && nanos >= end.nanos()
        ? "this node has retired, and does not hear the catalog; use another"
        : null;
  }

  private boolean isNeeded() {
    return exclusion != null
        || (catalog.view().get(CatalogTable.NODES, self) instanceof NodeRow row
            && (row.getRetiring() || row.getLost()));
  }

  private void startRounds() {
    if (rounds.isDone() && isNeeded()) {
      rounds = lane.start(this::runRounds);
    }
  }

  private void runRounds() {
    while (isNeeded()) {
      if (exclusion instanceof Exclusion current
          && (current.end().passed() || current.isRefuted().getAsBoolean())) {
        exclusion = null;
      }
      updateLease();
      lane.start(this::renewLease);
      if (objection(lane.nanos()) != null) {
        watchers.forEach(Runnable::run);
      }
      lane.sleep(ROUND_MILLIS);
    }
    lease = null;
  }

  private void renewLease() {
    Deadline end = lane.deadline(LEASE_MILLIS);
    catalog.on(lane).refresh(end);
    heardUntil = end.nanos() > heardUntil.nanos() ? end : heardUntil;
    updateLease();
    correctRow(end);
  }

  private void correctRow(Deadline deadline) {
    CatalogView view = catalog.view();
    if (!(view.get(CatalogTable.NODES, self) instanceof NodeRow known)) {
      return;
    }
    NodeRow.Builder right = known.toBuilder().clearLost().setKnowsRetired(lease != null);
    if (ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, view)
        && !right.build().equals(known)) {
      // It must still know after a crash.
      Hosting.flush(lane, store);
      catalog
          .on(lane)
          .change(
              deadline,
              update -> {
                if (NodeRoster.row(update, self).equals(known)) {
                  NodeRoster.put(update, right);
                }
              });
    }
  }

  private void updateLease() {
    lease = isRetired.getAsBoolean() ? heardUntil : null;
  }
}
