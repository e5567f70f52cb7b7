package org.branchgraph.core.cluster;

import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;

/**
 * Jobs that one node does for the whole cluster: the one that leads the catalog. A deposed leader
 * may go on for a moment, so a job must guard its changes rather than count on being alone.
 */
public final class Duties {
  private final Lane lane;
  private final CatalogService catalog;

  public Duties(Lane control, CatalogService catalog) {
    lane = control;
    this.catalog = catalog;
  }

  /** Ask on the control lane. */
  public boolean isMine() {
    return catalog.isLeader() && catalog.view().version() > 0;
  }

  /** Runs the job in a fiber of the control lane, again and again, while the duties are here. */
  public void every(long pauseMillis, Runnable job) {
    lane.execute(() -> lane.every(pauseMillis, () -> runWhenMine(job)));
  }

  /** Failures go under the job's own name, and are forgotten once the duties have moved. */
  private void runWhenMine(Runnable job) {
    if (!isMine()) {
      lane.failingJobs().ended(job, null, lane.nanos());
    }
    catalog.awaitLead();
    if (isMine()) {
      Failure failure = lane.start(job).settle();
      lane.failingJobs().ended(job, failure, lane.nanos());
    }
  }
}
