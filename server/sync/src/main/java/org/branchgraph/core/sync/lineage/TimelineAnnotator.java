package org.branchgraph.core.sync.lineage;

import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.ClusterHistory;
import org.branchgraph.api.Descent;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.Histories.Placed;

/**
 * Adds this cluster's timelines to a plan's runs and manifest, so that other clusters can tell from
 * which history each snapshot is.
 */
public final class TimelineAnnotator {
  private final CatalogView catalog;
  private final Histories histories;
  private final TimelineTree own;

  public TimelineAnnotator(CatalogView catalog, Histories histories) {
    this.catalog = catalog;
    this.histories = histories;
    own = new TimelineTree(Runs.cluster(catalog)).add(histories.own().message);
  }

  /** Gives the run its stops, and names their timelines and those of its listed ancestors. */
  public Run.Builder stopAt(Run.Builder run, Collection<Long> stops) {
    Branch branch = Snapshots.branch(catalog, run.getBranch().getId());
    Runs.handOn(branch, run.addAllStops(stops));
    stops.forEach(stop -> run.putTimelineOf(stop, histories.markOf(branch, stop).timeline()));
    Descent.Builder descent = run.getDescentBuilder();
    if (descent.getAncestorsCount() > 0 && branch.getDescent().getAncestorsCount() == 0) {
      histories
          .ancestorsOf(Snapshots.inherited(catalog, branch))
          .forEach(each -> name(each, descent));
    }
    return run;
  }

  private void name(Placed ancestor, Descent.Builder descent) {
    TimelineStamp mark = ancestor.mark();
    long timeline =
        ancestor.original() ? histories.timelines().nameOf(mark.stamp()) : mark.timeline();
    descent.putTimelineOf(mark.stamp(), timeline);
    if (timeline == 0) {
      descent.putPlannedAt(mark.stamp(), mark.plannedAt());
    }
  }

  /** Adds the histories of all clusters that made the run's branch. Every chunk has them. */
  public Run.Builder addHistories(Run.Builder run) {
    Branch branch = Snapshots.branch(catalog, run.getBranch().getId());
    long oldest = run.hasBase() ? run.getBaseStamp() : run.getStops(0);
    Set<Long> others = new TreeSet<>(run.getPredecessorsList());
    run.getDescent().getOwnList().forEach(segment -> others.add(segment.getCluster()));
    run.getDescent().getAncestorsList().forEach(ancestor -> others.add(ancestor.getCluster()));
    if (!branch.getMirror()) {
      others.remove(run.getBranch().getCluster());
      // A partner that has the base knows the way there, but a mirror to replace may be older.
      boolean placed =
          run.hasBase() && (!run.getSparesLostMirror() || run.getBase().equals(run.getBranch()));
      run.addHistories(own.since(oldest, placed ? 0 : TimelineTree.EARLIER_IN_RUNS));
    }
    for (long cluster : others) {
      TimelineTree heard = histories.tree(Copies.originOf(catalog, branch), cluster);
      ClusterHistory told = heard.since(oldest, TimelineTree.EARLIER_IN_RUNS).build();
      if (!HeardHistories.isEmpty(told)) {
        run.addHistories(told);
      }
    }
    return run;
  }

  public void addHistories(Manifest.Builder manifest) {
    ClusterHistory message = histories.own().message;
    manifest
        .putAllLostStamps(message.getLostPlansMap())
        .addHistories(message)
        .addAllHistories(HeardHistories.all(catalog));
  }
}
