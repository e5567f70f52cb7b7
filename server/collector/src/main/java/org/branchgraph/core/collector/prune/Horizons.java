package org.branchgraph.core.collector.prune;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.collector.fence.Fences;
import org.branchgraph.core.collector.fence.Milestone;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.route.Outcomes;

/** Raises the horizon in the catalog, from where each shard's leader takes it. */
public final class Horizons {
  /** Every rise costs each shard a round of pruning, so it goes in steps. */
  private static final int STEPS_PER_RETENTION = 100;

  private static final long UPDATE_MILLIS = 5000;
  private static final int RELEASES_PER_UPDATE = 500;

  /** One row: journals may be dropped below it. */
  private static final CatalogTable<Milestone> JOURNAL =
      new CatalogTable<>("journal", Milestone.parser());

  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final Fences fences;

  public Horizons(Lane lane, Catalog catalog, Clock clock, Fences fences) {
    this.lane = lane;
    this.catalog = catalog;
    this.clock = clock;
    this.fences = fences;
  }

  static long journalHorizon(CatalogView catalog) {
    Milestone row = catalog.get(JOURNAL, "");
    return row == null ? 0 : row.getStamp();
  }

  /** Raises it as far as retention and the open snapshots allow, but not past the limit. */
  public void raise(long limit) {
    // Read before the poll: a snapshot that the poll misses is taken later, within retention.
    Ages ages = Ages.now(catalog, clock);
    CatalogView catalogView = catalog.view();
    Map<String, Pin> lingering = catalogView.rows(Pins.LINGERING, "");
    Fences.Poll poll = fences.poll();
    release(lingering, poll);
    raiseOwn(catalogView, ages, Math.min(catalogView.horizon(), poll.oldestSnapshot()));
    // A shard that has lost its majority may be revived, and its branches then read where it
    // stopped.
    long horizon =
        Longs.min(
            limit,
            ages.ago(catalogView.retention()),
            poll.oldestSnapshot(),
            decidedEverywhere(poll));
    if (horizon - catalogView.horizon() <= catalogView.retention() / STEPS_PER_RETENTION) {
      return;
    }
    long journal =
        Math.min(
            horizon,
            Math.min(ages.ago(Outcomes.KEPT_MIN), decidedEverywhere(poll) - Outcomes.KEPT_MIN));
    catalog.change(
        lane.deadline(UPDATE_MILLIS),
        update -> {
          if (CatalogScalar.RETENTION.in(update) != catalogView.retention()) {
            return;
          }
          update.raiseHorizon(horizon);
          if (journal > journalHorizon(update)) {
            update.put(JOURNAL, "", Milestone.newBuilder().setStamp(journal).build());
          }
        });
  }

  private void raiseOwn(CatalogView catalogView, Ages ages, long limit) {
    Set<Integer> due =
        Sets.filter(
            Retention.ownHorizons(catalogView).keySet(),
            branch -> Retention.nextHorizon(catalogView, branch, ages, limit) != 0);
    for (List<Integer> some : Iterables.partition(due, RELEASES_PER_UPDATE)) {
      catalog.change(
          lane.deadline(UPDATE_MILLIS),
          update -> {
            for (int branch : some) {
              if (Retention.own(update, branch) == Retention.own(catalogView, branch)) {
                Retention.raiseHorizon(update, branch, ages, limit);
              }
            }
          });
    }
  }

  /**
   * Lets go of the deleted tags at which the later poll has shown no transaction to be open. A
   * silent node may have one until no transaction from before the deletion can have lasted.
   */
  private void release(Map<String, Pin> lingering, Fences.Poll poll) {
    Map<String, Pin> unread =
        Maps.filterEntries(
            lingering,
            row ->
                row.getValue().getStamp() < poll.oldestSnapshot()
                    && Pins.lingersSince(row.getKey()) < poll.unheardSince());
    for (List<String> keys : Iterables.partition(unread.keySet(), RELEASES_PER_UPDATE)) {
      catalog.change(
          lane.deadline(UPDATE_MILLIS),
          update -> keys.forEach(key -> update.remove(Pins.LINGERING, key)));
    }
  }

  /** A shard with an undecided prepare will ask the other participants' journals about it. */
  private long decidedEverywhere(Fences.Poll poll) {
    long decided = Long.MAX_VALUE;
    for (Shard shard : catalog.view().shards()) {
      decided = Math.min(decided, poll.report().getDecidedOrDefault(shard.getId(), 0));
    }
    return decided;
  }
}
