package org.branchgraph.core.shard.route;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;

/** Tells shards what has become of a layer: deleted, restored, erased, or taken over by a job. */
public final class LayerStates {
  /** What the shards may not have heard yet. Keyed by the decimal layer. */
  public static final CatalogTable<LayerState> UNTOLD =
      new CatalogTable<>("untold", LayerState.parser());

  private LayerStates() {}

  /** Stores the branch, with a reminder to tell its shards whether it lives. */
  public static void setLife(
      Catalog.Update update, Branch.Builder branch, LayerState.Life life, long now) {
    long epoch = Math.max(branch.getEpoch() + 1, now);
    update.put(branch.setEpoch(epoch));
    LayerState state =
        LayerState.newBuilder().setLayer(branch.getId()).setLife(life).setEpoch(epoch).build();
    update.put(UNTOLD, Integer.toString(branch.getId()), state);
  }

  /** Returns once every shard of the layer has logged it, with what each then said of itself. */
  public static List<ReplicaStatus> tell(Router router, LayerState state, Deadline deadline) {
    return router.routed(
        deadline,
        map ->
            Promise.awaitAll(
                map.shardsOf(state.getLayer()).stream()
                    .map(shard -> router.lane().spawn(() -> tell(router, shard, state, deadline)))
                    .toList()));
  }

  private static ReplicaStatus tell(
      Router router, Shard shard, LayerState state, Deadline deadline) {
    AdminCommand adminCommand = AdminCommand.newBuilder().setLayer(state).build();
    ReplicaStatus told =
        router.leaderCall(shard.getId(), ShardCalls.ADMIN_COMMAND, adminCommand, deadline);
    return router.requireUnsplit(state.getLayer(), shard, told);
  }
}
