package org.branchgraph.core.cluster.recovery;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.catalog.RevivalRecord;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeState;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;

/**
 * Calls off a revival that this node agreed to, and never heard of again.
 *
 * <p>Nodes that have since stopped may have adopted it. If the former catalog works again, the
 * cluster must not follow them when they return. So the node adds a record to that catalog's list
 * of revivals, in the place that the interrupted one would have had. Neither list then goes on from
 * the other.
 */
final class Consents {
  private static final long TRY_MILLIS = 1000;
  private static final long PAUSE_MILLIS = 100;

  private final Lane lane;
  private final Store store;
  private final NodeState state;
  private final Catalog catalog;
  private final BooleanSupplier claimHasLapsed;
  private Promise<Done> settling = Promise.of(Done.DONE);

  Consents(NodeParts parts, BooleanSupplier claimHasLapsed) {
    lane = parts.rpc().lane();
    store = parts.store();
    state = new NodeState(store);
    catalog = parts.catalog().on(lane);
    this.claimHasLapsed = claimHasLapsed;
  }

  /** The id of the record that calls the revival off. */
  private static long callingOff(long revival) {
    return -revival;
  }

  /** Whether those records call off a revival that the catalog has come through. */
  static boolean hasCalledOff(List<Long> records, CatalogView view) {
    return RevivalLog.all(view).stream()
        .anyMatch(
            each -> RevivalLog.isUnconfirmed(each) && records.contains(callingOff(each.getId())));
  }

  /** Without a last record that calls off a revival which has succeeded after all. */
  static List<Long> inForce(List<Long> records, List<Long> confirmed) {
    return !records.isEmpty() && confirmed.contains(callingOff(records.getLast()))
        ? records.subList(0, records.size() - 1)
        : records;
  }

  /** Waits for the disk. */
  void give(long revival) {
    // Release 0.4.0 confirms no revival.
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_4_1, catalog.view())) {
      return;
    }
    int revivals = RevivalLog.all(catalog.view()).size();
    state.setConsent(RevivalConsent.newBuilder().setId(revival).setRevivals(revivals).build());
    Hosting.flush(lane, store);
    settleInBackground();
  }

  void settleInBackground() {
    if (settling.isDone() && isOpen(catalog.view())) {
      settling = lane.start(this::settle);
    }
  }

  private boolean isOpen(CatalogView view) {
    RevivalConsent consent = state.consent();
    return consent.getId() != 0 && RevivalLog.all(view).size() == consent.getRevivals();
  }

  private void settle() {
    while (isOpen(catalog.view())) {
      if (claimHasLapsed.getAsBoolean()) {
        lane.start(this::callOff).settle();
      }
      lane.sleep(PAUSE_MILLIS);
    }
  }

  private void callOff() {
    catalog.refresh(lane.deadline(TRY_MILLIS));
    catalog.change(
        lane.deadline(TRY_MILLIS),
        update -> {
          if (isOpen(update) && claimHasLapsed.getAsBoolean()) {
            long id = callingOff(state.consent().getId());
            RevivalLog.add(update, RevivalRecord.newBuilder().setId(id).build());
          }
        });
  }
}
