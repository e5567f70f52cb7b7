package org.branchgraph.core.sync.load;

import java.util.Collection;
import java.util.Objects;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerState;

/**
 * Reports the loads that hold a shard although the catalog has ended them, or does not know them.
 * That happens when either is revived, or put back from a snapshot. {@link LoadDriver} ends them.
 */
public final class StrayLoads {
  /** Keyed by the decimal layer. */
  private static final CatalogTable<LoadJob> TABLE =
      new CatalogTable<>("stray-load", LoadJob.parser());

  private static final long REPORT_MILLIS = 5000;

  private final Catalog catalog;
  private final Lane lane;
  private Promise<Done> reporting = Promise.of(Done.DONE);

  public StrayLoads(Catalog catalog, Lane lane) {
    this.catalog = catalog;
    this.lane = lane;
  }

  static Collection<LoadJob> all(CatalogView catalog) {
    return catalog.rows(TABLE, "").values();
  }

  static void forget(Catalog.Update update, LoadJob stray) {
    if (Objects.equals(stray, update.get(TABLE, Integer.toString(stray.getLayer())))) {
      update.remove(TABLE, Integer.toString(stray.getLayer()));
    }
  }

  /** Does not wait. */
  public void check(LayerState held) {
    if (reporting.isDone() && isUnreportedStray(catalog.view(), held)) {
      reporting =
          lane.start(
              () -> {
                // This node's copy may be older than the load.
                catalog.refresh(lane.deadline(REPORT_MILLIS));
                catalog.change(lane.deadline(REPORT_MILLIS), update -> report(update, held));
              });
    }
  }

  private static boolean isUnreportedStray(CatalogView catalog, LayerState held) {
    return catalog.branch(held.getLayer()) != null
        && catalog.get(TABLE, Integer.toString(held.getLayer())) == null
        && !(LoadJobs.on(catalog, held.getLayer()) instanceof LoadJob job
            && !LoadJobs.hasEnded(job));
  }

  private static void report(Catalog.Update update, LayerState held) {
    if (isUnreportedStray(update, held)
        && update.branch(held.getLayer()) instanceof Branch branch) {
      LoadJob stray = LoadJobs.on(update, held.getLayer());
      if (stray == null || stray.getEpoch() != held.getLoad().getEpoch()) {
        LoadJob.Builder unknown =
            LoadJob.newBuilder()
                .setLayer(held.getLayer())
                .setCreatedIn(branch.getCreatedIn())
                .setEpoch(held.getLoad().getEpoch());
        stray = LoadJobs.in(Phase.UNDOING, unknown.build()).build();
      }
      update.put(TABLE, Integer.toString(held.getLayer()), stray);
    }
  }
}
