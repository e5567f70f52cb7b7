package org.branchgraph.core.collector;

import com.google.protobuf.StringValue;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Says which node coordinates collection. The leader of the first shard takes the job, which keeps
 * it off the catalog's leader most of the time, and keeps it when it no longer leads: leaders
 * change more often than a large pass ends. A later leader takes it from one that fails.
 */
record Appointment(Rpc rpc, Catalog catalog, Router router) {
  /** One row: the coordinator's peer address. Without it, the leader of the first shard is that. */
  private static final CatalogTable<StringValue> TABLE =
      new CatalogTable<>("coordinator", StringValue.parser());

  private static final long LEADER_MILLIS = 1000;
  private static final long SILENCE_MILLIS = 3000;

  String coordinator(Deadline deadline) {
    return appointed(catalog.view()) instanceof String node
        ? node
        : router.leaderOf(seat(catalog.view()), deadline);
  }

  boolean isMine() {
    return appointed(catalog.view()) instanceof String node ? node.equals(rpc.self()) : isSeated();
  }

  /** Not while the shard is without a leader, since nobody else has the job then. */
  boolean isAnothers() {
    Lane lane = rpc.lane();
    var coordinator = lane.spawn(() -> coordinator(lane.deadline(LEADER_MILLIS)));
    return coordinator.settle() == null && !coordinator.await().equals(rpc.self());
  }

  /** Earlier releases go by the shard's leader alone. */
  void takeIfVacant() {
    CatalogView view = catalog.view();
    String holder = appointed(view);
    if (ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, view)
        && !rpc.self().equals(holder)
        && isSeated()
        && (holder == null || hasFailed(holder, view))) {
      catalog.change(
          rpc.lane().deadline(SILENCE_MILLIS),
          update -> update.put(TABLE, "", StringValue.of(rpc.self())));
    }
  }

  private boolean hasFailed(String holder, CatalogView view) {
    return !(view.get(CatalogTable.NODES, holder) instanceof NodeRow row)
        || row.getRetiring()
        || row.getAbsent()
        || (PassLog.lastIn(view) instanceof Pass last
            && last.getNode().equals(holder)
            && !last.getProblem().isEmpty())
        || rpc.relays().ping(holder, SILENCE_MILLIS).settle() != null;
  }

  private boolean isSeated() {
    int seat = seat(catalog.view());
    return router.members(seat).contains(rpc.self())
        && router.leaderOf(seat, rpc.lane().deadline(LEADER_MILLIS)).equals(rpc.self());
  }

  private static @Nullable String appointed(CatalogView view) {
    return view.get(TABLE, "") instanceof StringValue row ? row.getValue() : null;
  }

  /** The first shard; 0 before the node has joined a cluster. */
  private static int seat(CatalogView catalog) {
    for (int id = 1; catalog.version() > 0 && id < Stamps.ISSUERS; id++) {
      if (catalog.shard(id) != null) {
        return id;
      }
    }
    return 0;
  }
}
