package org.branchgraph.core.shard.load;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import java.util.List;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ShardLoad;
import org.branchgraph.core.shard.ShardLoad.Phase;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.store.Column;

/** Answers one request of another replica's {@link RunRepair}. */
record RunSource(Replica replica, RowsRequest request) {
  /** What a replica has of a load. */
  private enum Stock {
    /** It is open here, and each run that has arrived has a mark. */
    MARKED_RUNS,
    ALL_RUNS,
    /** It is undone, so whoever asks is about to erase its rows too. */
    NONE_NEEDED
  }

  RowsPage page() {
    Stock stock = stock();
    if (stock == Stock.NONE_NEEDED) {
      return RowsPage.newBuilder().addAllRuns(request.getRunsList()).build();
    } else if (!request.getFrom().isEmpty()) {
      replica.requireHolds(request.getTo() - 1);
    }
    ShardLoad load = replica.state().layer(request.getLayer()).getLoad();
    long stamp =
        load.getShownEpoch() == request.getEpoch()
            ? load.getShownAt()
            : load.getReadableUntil() + 1;
    int restores = replica.restores();
    Shard shard = replica.shard();
    LoadScans scans = new LoadScans(replica.store(), stamp);
    RowsPage page = replica.lane().offload(() -> read(scans, stock)).await();
    replica.requireSameState(restores, shard);
    if (stock() != stock) {
      throw CONFLICT.because("the load has moved on");
    }
    return page;
  }

  private RowsPage read(LoadScans scans, Stock stock) {
    MetaKeys keys = new MetaKeys(replica.id());
    // The marks first, since each is written after its rows.
    List<Long> runs =
        request.getRunsList().stream()
            .filter(
                run ->
                    stock == Stock.ALL_RUNS
                        || scans.store().get(Column.META, keys.storedRun(request.getLayer(), run))
                            != null)
            .toList();
    RowsPage.Builder page =
        request.getFrom().isEmpty()
            ? RowsPage.newBuilder()
            : scans.page(request.getFrom().toByteArray(), request.getTo());
    return page.addAllRuns(runs).build();
  }

  private Stock stock() {
    LayerState layer = replica.state().layer(request.getLayer());
    ShardLoad load = layer.getLoad();
    long epoch = request.getEpoch();
    if (!replica.hasState() || layer.getLife() == LayerState.Life.DROPPED) {
      throw CONFLICT.because("shard " + replica.id() + " does not have this load");
    } else if (load.getShownEpoch() == epoch && load.getIntact()) {
      return Stock.ALL_RUNS;
    } else if (load.getShownEpoch() >= epoch) {
      throw CONFLICT.because("the load's rows may have been pruned since");
    } else if (load.getEpoch() == epoch && load.getPhase() == Phase.SEALED) {
      return Stock.ALL_RUNS;
    } else if (load.getEpoch() > epoch
        || (load.getEpoch() == epoch && load.getPhase() == Phase.ENDED)) {
      return Stock.NONE_NEEDED;
    }
    LoadService.requireOpen(replica, request.getLayer(), epoch);
    return Stock.MARKED_RUNS;
  }
}
