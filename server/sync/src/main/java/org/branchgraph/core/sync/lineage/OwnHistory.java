package org.branchgraph.core.sync.lineage;

import com.google.protobuf.Int64Value;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.ClusterHistory;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.Timelines;
import org.branchgraph.core.compare.Retained;
import org.jspecify.annotations.Nullable;

/** Judges whether what was once sent from this cluster is of its present history. */
final class OwnHistory {
  /** As data format 4 left them: the stretches between two plans in which the cluster stopped. */
  private static final CatalogTable<Int64Value> PAUSES =
      new CatalogTable<>("pause", Int64Value.parser());

  final ClusterHistory message;
  private final TimelineTree history;
  private final long present;
  private final long sentUntil;
  private final Map<Long, Long> pauses;
  private final Retained retained;

  OwnHistory(CatalogView catalog, Timelines timelines) {
    present = timelines.present();
    sentUntil = timelines.sentUntil();
    retained = new Retained(catalog);
    pauses = HeardHistories.ranges(catalog, PAUSES, "");
    Map<Long, Long> revivals = LostCommits.ranges(catalog);
    Map<Long, Long> lostPlans = new TreeMap<>(revivals);
    // The record of plans began with remains, so an earlier pause may have had some.
    long recordedAfter = CatalogScalar.REMAINS_SINCE.in(catalog);
    pauses.forEach(
        (from, to) -> {
          if (recordedAfter != 0 && to > recordedAfter) {
            lostPlans.merge(Math.max(from, recordedAfter), to, Math::max);
          }
        });
    message =
        ClusterHistory.newBuilder()
            .setCluster(Runs.cluster(catalog))
            .addAllTimelines(timelines.list())
            .putAllLostPlans(lostPlans)
            .putAllLostStamps(revivals)
            .build();
    history = new TimelineTree(message.getCluster()).add(message);
  }

  /** The branch is null if it is gone. */
  boolean includes(@Nullable Branch branch, TimelineStamp mark) {
    boolean doubtful =
        mark.timeline() == 0
            && branch != null
            && TimelineTree.covers(pauses, mark)
            && !retained.isPinned(branch, mark.stamp());
    return !doubtful && mark.stamp() <= sentUntil && history.includes(present, mark);
  }
}
