package org.branchgraph.core.cluster.recovery;

import com.google.common.collect.Maps;
import java.util.Map;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.AllShards;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Horizon;
import org.branchgraph.core.shard.route.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the nodes that were {@linkplain LeaseStops given up}, before collection goes on without
 * them. Every shard logs a version of the catalog that says so, and then serves no gateway with an
 * older one. So such a node cannot read or commit until it knows, whatever its clocks have done.
 */
public record GivenUpNodes(Catalog catalog, Router router) {
  private static final Logger LOG = LoggerFactory.getLogger(GivenUpNodes.class);
  private static final long PERIOD_MILLIS = 2000;
  private static final long TELLING_MILLIS = 30_000;

  public void register(Duties duties) {
    duties.every(PERIOD_MILLIS, this::fence);
  }

  private void fence() {
    CatalogView view = catalog.view();
    Map<String, LeaseStop> due =
        Maps.filterValues(
            view.rows(LeaseStops.TABLE, ""), stop -> stop.getGivenUp() && !stop.getFenced());
    if (due.isEmpty()) {
      return;
    }
    Deadline deadline = router.lane().deadline(TELLING_MILLIS);
    Horizon.Builder knownIn = Horizon.newBuilder().setGivenUpIn(view.version());
    new AllShards(catalog, router)
        .tell(AdminCommand.newBuilder().setHorizon(knownIn).build(), deadline);
    // A node that has come back and left again meanwhile has a row with another stamp.
    catalog.change(
        deadline,
        update ->
            due.forEach(
                (node, stop) -> {
                  if (update.get(LeaseStops.TABLE, node) instanceof LeaseStop now
                      && now.equals(stop)) {
                    update.put(LeaseStops.TABLE, node, stop.toBuilder().setFenced(true).build());
                  }
                }));
    LOG.warn("Collection goes on without {}, whose transactions are given up", due.keySet());
  }
}
