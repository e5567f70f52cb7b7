package org.branchgraph.core.cluster.time;

import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.runtime.Lane;

/** Writes the time to the catalog, for {@link Ages} and {@link WallTimes}. */
public record Heartbeat(Lane lane, Catalog catalog, ClusterClock clock) {
  private static final long PAUSE_MILLIS = 250;
  private static final long UPDATE_MILLIS = 2000;

  public void register(Duties duties) {
    duties.every(PAUSE_MILLIS, this::beatIfDue);
  }

  private void beatIfDue() {
    CatalogView view = catalog.view();
    if (clock.isAgreed()
        && (Ages.isHeartbeatDue(view, clock.now())
            || new WallTimes(view).errorOf(clock.wallOffset()) != 0)) {
      catalog.change(lane.deadline(UPDATE_MILLIS), this::beat);
    }
  }

  private void beat(Catalog.Update update) {
    long last = Ages.lastHeartbeat(update);
    long now = Math.max(clock.now(), last);
    WallTimes times = new WallTimes(update);
    if (times.errorOf(clock.wallOffset()) != 0) {
      times.record(update, last, now, clock.wallOffset());
    }
    Ages.beat(update, now);
  }
}
