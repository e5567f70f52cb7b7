package org.branchgraph.core.merge;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.StrayHolds;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Finishes the large merges whose nodes have fallen silent, and clears away what merges leave. */
public final class MergeJanitor {
  private static final long WATCH_MILLIS = 1000;
  private static final long RELEASE_MILLIS = 5000;
  private static final long SWEEP_MILLIS = 60_000;
  private static final long SILENCE_MAX = 6 * Stamps.SECOND;

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Views views;
  private final ViewReader reader;
  private final HeapBudget heap;
  private final Transactions transactions;

  private MergeJanitor(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    this.views = views;
    this.reader = reader;
    this.heap = heap;
    this.transactions = transactions;
  }

  public static void register(
      Catalog catalog,
      Clock clock,
      Router router,
      Views views,
      ViewReader reader,
      HeapBudget heap,
      Transactions transactions,
      Duties duties) {
    MergeJanitor janitor =
        new MergeJanitor(catalog, clock, router, views, reader, heap, transactions);
    duties.every(WATCH_MILLIS, janitor::watch);
    duties.every(WATCH_MILLIS, janitor::releaseStrayHolds);
    duties.every(SWEEP_MILLIS, janitor::sweep);
  }

  private void watch() {
    for (Job seen : catalog.view().rows(JobLease.JOBS, "").values()) {
      // Weak reads wait for this, and a driver may die between its decision and telling of it.
      router
          .lane()
          .start(
              () -> Landing.announce(catalog, router, seen, router.lane().deadline(WATCH_MILLIS)));
      // A driver's clock may be ahead as well as behind.
      if (Math.abs(clock.now() - seen.getTouchedAt()) > SILENCE_MAX) {
        JobLease.claim(
                router.lane(),
                catalog,
                clock,
                router.lane().deadline(SWEEP_MILLIS),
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
                router.lane().start(() -> release(target, epoch)).settle();
              }
            });
  }

  private void release(int target, long epoch) {
    Deadline deadline = router.lane().deadline(RELEASE_MILLIS);
    Landing.release(catalog, router, target, epoch, deadline);
    catalog.change(deadline, update -> StrayHolds.forget(update, target, epoch));
  }

  private void finish(JobLease driver) {
    Landing landing =
        new Landing(
            catalog, clock, router, views, reader, heap, transactions, driver, Integer.MAX_VALUE);
    router.lane().start(landing::finish).onDone(unused -> driver.stop());
  }

  private void sweep() {
    long oldest = Ages.now(catalog, clock).ago(MergeReceipts.LIFETIME);
    catalog.change(
        router.lane().deadline(SWEEP_MILLIS),
        update -> {
          Map<String, Ending> endings = update.unguarded().rows(Landing.ENDINGS, "");
          Maps.filterValues(endings, ending -> ending.getAt() < oldest)
              .keySet()
              .forEach(key -> update.remove(Landing.ENDINGS, key));
        });
    SourcePin.settleAbandoned(
        catalog, clock, router, views, reader, transactions, router.lane().deadline(SWEEP_MILLIS));
    long now = clock.now();
    CatalogView catalogView = catalog.refresh(router.lane().deadline(SWEEP_MILLIS));
    PinSweep pins = router.lane().offload(() -> new PinSweep(catalogView, now)).await();
    catalog.change(router.lane().deadline(SWEEP_MILLIS), pins::applyTo);
  }
}
