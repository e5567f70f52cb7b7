package org.branchgraph.core.sync;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.backup.Freeze;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.KeptBases;
import org.branchgraph.core.sync.receive.Arrival;
import org.branchgraph.core.sync.receive.DeliveryTransitions;
import org.branchgraph.core.sync.receive.UnfinishedLoads;
import org.branchgraph.core.sync.send.ShardMarker;

/**
 * Clears away what sync left on a partner and nobody has come back for. After a full stop, it looks
 * for shards that are older than the catalog.
 */
public final class SyncJanitor {
  private static final long PERIOD_MILLIS = 60_000;
  private static final long DAY = 86_400 * Stamps.SECOND;
  private static final long DELIVERY_KEPT = 30 * DAY;
  private static final long HIDDEN_COPY_KEPT = 7 * DAY;

  private static final long FREEZE_KEPT = 30 * Stamps.SECOND;

  private SyncJanitor() {}

  public static void register(Catalog catalog, Clock clock, Router router, Duties duties) {
    AtomicLong checkedEra = new AtomicLong();
    duties.every(
        PERIOD_MILLIS,
        () -> {
          sweep(catalog, clock, router);
          long era = clock.era();
          if (era != 0 && era != checkedEra.get()) {
            ShardMarker.checkAll(catalog, clock, router, router.lane().deadline(PERIOD_MILLIS));
            checkedEra.set(era);
          }
        });
  }

  private static void sweep(Catalog catalog, Clock clock, Router router) {
    long now = clock.now();
    catalog.change(
        router.lane().deadline(PERIOD_MILLIS),
        update -> {
          DeliveryTransitions transitions =
              new DeliveryTransitions(router.rpc(), clock, Caller.SYSTEM, update, 0);
          long abandoned = Ages.at(update.unguarded(), now).ago(DELIVERY_KEPT);
          Arrival.under(update.unguarded(), "").stream()
              .filter(arrival -> arrival.delivery().getOpenedAt() < abandoned)
              .limit(UnfinishedLoads.RUNS_PER_UPDATE)
              .forEach(transitions::drop);
          sweepCopies(update, now);
          new Freeze(catalog, clock, router).end(update, now - FREEZE_KEPT);
        });
  }

  private static void sweepCopies(Catalog.Update update, long now) {
    CatalogView catalog = update.unguarded();
    Retained retained = new Retained(catalog);
    KeptBases bases = new KeptBases(catalog);
    long stale = Ages.at(catalog, now).ago(HIDDEN_COPY_KEPT);
    for (Map.Entry<String, Copy> row : catalog.rows(Copies.TABLE, "").entrySet()) {
      int layer = Integer.parseInt(row.getKey());
      Copy copy = row.getValue();
      Copies.Held held = Copies.at(catalog, layer);
      if (catalog.branch(layer) == null && update.branch(layer) == null) {
        Copies.forget(update, layer, copy);
      } else if (held != null
          && held.isHidden()
          && copy.getWriter().isEmpty()
          && copy.getTouchedAt() < stale
          && retained.forkPoints(held.branch()).isEmpty()
          && !bases.areIn(held)
          && held.equals(Copies.at(update, layer))) {
        Copies.delete(update, layer, now);
      }
    }
  }
}
