package org.branchgraph.core.merge;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.StrayHolds;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;

/** Finishes the large merges whose nodes have fallen silent, and clears away what merges leave. */
public final class MergeJanitor {
  private static final long WATCH_MILLIS = 1000;
  private static final long RELEASE_MILLIS = 5000;
  private static final long SWEEP_MILLIS = 60_000;
  private static final long SILENCE_MAX = 6 * Stamps.SECOND;

  private final Gateway gateway;

  private MergeJanitor(Gateway gateway) {
    this.gateway = gateway;
  }

  public static void register(Gateway gateway, Duties duties) {
    MergeJanitor janitor = new MergeJanitor(gateway);
    duties.every(WATCH_MILLIS, janitor::watch);
    duties.every(WATCH_MILLIS, janitor::releaseStrayHolds);
    duties.every(SWEEP_MILLIS, janitor::sweep);
  }

  private void watch() {
    for (Job seen : gateway.catalog().view().rows(JobLease.JOBS, "").values()) {
      // Weak reads wait for this, and a driver may die between its decision and telling of it.
      gateway
          .lane()
          .start(() -> Landing.announce(gateway, seen, gateway.lane().deadline(WATCH_MILLIS)));
      // A driver's clock may be ahead as well as behind.
      if (Math.abs(gateway.clock().now() - seen.getTouchedAt()) > SILENCE_MAX) {
        JobLease.claim(
                gateway,
                gateway.lane().deadline(SWEEP_MILLIS),
                update ->
                    Optional.ofNullable(JobLease.jobOn(update, seen.getTarget()))
                        .filter(seen::equals)
                        .map(Job::toBuilder))
            .ifPresent(this::finish);
      }
    }
  }

  private void releaseStrayHolds() {
    CatalogView catalog = gateway.catalog().view();
    StrayHolds.all(catalog)
        .forEach(
            (target, epoch) -> {
              Job job = JobLease.jobOn(catalog, target);
              if (job == null || job.getEpoch() != epoch) {
                gateway.lane().start(() -> release(target, epoch)).settle();
              }
            });
  }

  private void release(int target, long epoch) {
    Deadline deadline = gateway.lane().deadline(RELEASE_MILLIS);
    Landing.release(gateway, target, epoch, deadline);
    gateway.catalog().change(deadline, update -> StrayHolds.forget(update, target, epoch));
  }

  private void finish(JobLease driver) {
    Landing landing = new Landing(driver, Integer.MAX_VALUE);
    gateway.lane().start(landing::finish).onDone(unused -> driver.stop());
  }

  private void sweep() {
    long oldest = gateway.ages().ago(MergeReceipts.LIFETIME);
    gateway
        .catalog()
        .change(
            gateway.lane().deadline(SWEEP_MILLIS),
            update -> {
              Map<String, Ending> endings = update.unguarded().rows(Landing.ENDINGS, "");
              Maps.filterValues(endings, ending -> ending.getAt() < oldest)
                  .keySet()
                  .forEach(key -> update.remove(Landing.ENDINGS, key));
            });
    SourcePin.settleAbandoned(gateway, gateway.lane().deadline(SWEEP_MILLIS));
    long now = gateway.clock().now();
    CatalogView catalog = gateway.catalog().refresh(gateway.lane().deadline(SWEEP_MILLIS));
    PinSweep pins = gateway.lane().offload(() -> new PinSweep(catalog, now)).await();
    gateway.catalog().change(gateway.lane().deadline(SWEEP_MILLIS), pins::applyTo);
  }
}
