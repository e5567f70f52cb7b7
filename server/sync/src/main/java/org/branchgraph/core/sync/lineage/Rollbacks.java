package org.branchgraph.core.sync.lineage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterHistory;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Timeline;
import org.branchgraph.api.Timeline.Rollback;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Timelines;

/**
 * Finds timelines that ran twice. A cluster that is put back together with its memory never starts,
 * so it goes on in the timeline that it was in. It learns that from another cluster, which shows it
 * a plan of that timeline that it has never made.
 */
public final class Rollbacks {
  private final CatalogView catalog;
  private final Timelines timelines;
  private final SentLog log;

  public Rollbacks(CatalogView catalog, Timelines timelines) {
    this.catalog = catalog;
    this.timelines = timelines;
    log = new SentLog(catalog);
  }

  /** By timeline. Both runs have the last plan of this history that such a mirror holds. */
  public Map<Long, Rollback> shownBy(Holdings holdings) {
    Map<Long, Rollback> found = new HashMap<>();
    List<Long> plans = log.stamps();
    for (HeldBranch held : holdings.getBranchesList()) {
      if (!endsAtOwnPlan(held)) {
        continue;
      }
      long last = held.getPublishedList().getLast();
      for (Timeline own : timelines.list()) {
        if (own.getId() == held.getTimelineOfOrDefault(last, 0) && lacks(own, last)) {
          long shared =
              held.getPublishedList().stream().filter(plans::contains).reduce(0L, Math::max);
          Rollback earlier = found.getOrDefault(own.getId(), Rollback.getDefaultInstance());
          found.put(
              own.getId(),
              between(
                  own, Math.max(shared, earlier.getAfter()), Math.max(last, earlier.getUntil())));
        }
      }
    }
    return found;
  }

  /** The timelines with the rollbacks that a study's runs show, before any take-over. */
  ClusterHistory shownBy(TimelineTree heard) {
    ClusterHistory.Builder found = ClusterHistory.newBuilder();
    for (Timeline own : timelines.list()) {
      Timeline told = heard.get(own.getId());
      if (Timelines.hasSent(told) && lacks(own, told.getLastSent())) {
        found.addTimelines(Timelines.withRollback(own, between(own, 0, told.getLastSent())));
      }
    }
    return found.build();
  }

  /** A mirror of a mirror ends at a stamp of another cluster. */
  private boolean endsAtOwnPlan(HeldBranch held) {
    return held.getBranch().getCluster() == Runs.cluster(catalog)
        && !held.getName().isEmpty()
        && held.getPublishedCount() > 0
        && !held.getName().contains("/");
  }

  /** A plan after the last of an earlier timeline is no sign: the next may have begun on a copy. */
  private boolean lacks(Timeline own, long plan) {
    return log.denies(plan)
        && plan > own.getSentUntil()
        && (own.getId() == timelines.present() || plan < own.getLastSent())
        && !Timelines.isLostIn(own.getRollback(), plan);
  }

  private Rollback between(Timeline own, long shared, long lost) {
    long after = Math.max(shared, Math.max(own.getPartedAt(), own.getSentUntil()));
    return Rollback.newBuilder()
        .setAfter(after)
        .setUntil(lost)
        .addAllKept(log.stamps().stream().filter(plan -> after < plan && plan < lost).toList())
        .build();
  }
}
