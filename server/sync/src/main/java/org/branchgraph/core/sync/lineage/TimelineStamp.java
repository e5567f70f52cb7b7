package org.branchgraph.core.sync.lineage;

import org.branchgraph.api.Descent;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.PublishedStamps;

/**
 * A snapshot's stamp, with the timeline that it is from. Two histories of a cluster can both have
 * the stamp, and another graph there.
 *
 * @param timeline 0 if it was sent by a release that had none
 * @param plannedAt for such a snapshot, the stamp of the plan that sent it, if that is known
 */
public record TimelineStamp(long stamp, long timeline, long plannedAt) {
  /** Of a stamp that the branch was given by a sync or a restore. */
  public static TimelineStamp in(Branch copy, long stamp) {
    Published published = PublishedStamps.find(copy, stamp);
    if (published == null) {
      return new TimelineStamp(stamp, timelineAfter(copy, stamp), 0);
    }
    // A mirror always ends at the stamp of a plan.
    boolean ends =
        BranchStatus.of(copy).kind() == BranchStatus.Kind.MIRROR
            && published.equals(copy.getPublishedList().getLast());
    return new TimelineStamp(
        stamp, published.getTimeline(), ends ? stamp : published.getPlannedAt());
  }

  /** That of the restore, or else the sync, which brought the stamp. */
  private static long timelineAfter(Branch copy, long stamp) {
    return copy.getDescent().getOwnList().stream()
        .skip(1)
        .filter(segment -> stamp <= segment.getAfter())
        .map(Descent.Segment::getRestoredFrom)
        .findFirst()
        .or(
            () ->
                copy.getPublishedList().stream()
                    .filter(later -> stamp <= later.getStamp())
                    .map(Published::getTimeline)
                    .findFirst())
        .orElse(copy.getRestoredFrom());
  }
}
