package org.branchgraph.core.merge;

import java.util.Optional;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.StrayHolds;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.merge.base.MergeReceipts;
import org.branchgraph.core.merge.base.PinSweep;
import org.branchgraph.core.merge.job.Endings;
import org.branchgraph.core.merge.job.JobLease;
import org.branchgraph.core.merge.land.Landing;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;

/** Finishes the large merges whose nodes have fallen silent, and clears away what merges leave. */
public final class MergeJanitor {
  private static final long WATCH_MILLIS = 1000;
  private static final long RELEASE_MILLIS = 5000;
  private static final long SWEEP_MILLIS = 60_000;
  private static final long SILENCE_MAX = 6 * Stamps.SECOND;

  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final MergeFactory factory;
  private long purgesSeen;

  public MergeJanitor(Catalog catalog, Clock clock, Router router, MergeFactory factory) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.factory = factory;
    lane = router.lane();
  }

  public void register(Duties duties) {
    duties.every(WATCH_MILLIS, this::watch);
    duties.every(WATCH_MILLIS, this::releaseStrayHolds);
    duties.every(WATCH_MILLIS, this::releasePurgedBases);
    duties.every(SWEEP_MILLIS, this::sweep);
  }

  private void watch() {
    for (Job seen : catalog.view().rows(JobLease.JOBS, "").values()) {
      // Weak reads wait for this, and a driver may die between its decision and telling of it.
      lane.start(() -> Landing.announce(catalog, router, seen, lane.deadline(WATCH_MILLIS)));
      // A driver's clock may be ahead as well as behind.
      if (Math.abs(clock.now() - seen.getTouchedAt()) > SILENCE_MAX) {
        JobLease.claim(
                lane,
                catalog,
                clock,
                lane.deadline(SWEEP_MILLIS),
                update ->
                    Optional.ofNullable(JobLease.jobOn(update, seen.getTarget()))
                        .filter(seen::equals)
                        .map(Job::toBuilder))
            .ifPresent(this::finish);
      }
    }
  }

  private void releaseStrayHolds() {
    CatalogView catalogView = catalog.view();
    StrayHolds.all(catalogView)
        .forEach(
            (target, epoch) -> {
              Job job = JobLease.jobOn(catalogView, target);
              if (job == null || job.getEpoch() != epoch) {
                lane.start(() -> release(target, epoch)).settle();
              }
            });
  }

  private void release(int target, long epoch) {
    Deadline deadline = lane.deadline(RELEASE_MILLIS);
    Landing.release(catalog, router, target, epoch, deadline);
    catalog.change(deadline, update -> StrayHolds.forget(update, target, epoch));
  }

  private void finish(JobLease driver) {
    Landing landing = factory.landing(driver, Integer.MAX_VALUE);
    lane.start(landing::finish).onDone(unused -> driver.stop());
  }

  private void sweep() {
    long oldest = Ages.now(catalog, clock).ago(MergeReceipts.LIFETIME);
    catalog.change(lane.deadline(SWEEP_MILLIS), update -> Endings.expire(update, oldest));
    factory.settleAbandonedPins(lane.deadline(SWEEP_MILLIS));
    releaseBases();
  }

  /** A purge promises its space at once, and a merge base would keep it until the next sweep. */
  private void releasePurgedBases() {
    long purges = CatalogScalar.PURGES.in(catalog.view());
    if (purges != purgesSeen) {
      releaseBases();
      purgesSeen = purges;
    }
  }

  private void releaseBases() {
    long now = clock.now();
    CatalogView catalogView = catalog.refresh(lane.deadline(SWEEP_MILLIS));
    PinSweep pins = lane.offload(() -> new PinSweep(catalogView, now)).await();
    catalog.change(lane.deadline(SWEEP_MILLIS), pins::applyTo);
  }
}
