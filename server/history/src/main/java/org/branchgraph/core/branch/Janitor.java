package org.branchgraph.core.branch;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ChangeReceipts;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.route.LayerStates;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.witness.PanelKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's chores on branches: expiry, shards not yet told of a deletion, old receipts and
 * quotas.
 */
public final class Janitor {
  private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);
  private static final long PERIOD_MILLIS = 1000;
  private static final long RECEIPTS_PERIOD_MILLIS = 30_000;
  private static final long MEASURE_PERIOD_MILLIS = 10_000;
  private static final long STEP_MILLIS = 5000;
  private static final int BATCH = 500;

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;
  private final Lane lane;
  private final Lifecycle lifecycle;

  /** The gateway must be the control lane's. */
  public Janitor(Catalog catalog, Clock clock, Router router) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
    lane = router.lane();
    lifecycle = new Lifecycle(catalog, clock, router);
  }

  public void register(Duties duties) {
    duties.every(PERIOD_MILLIS, this::expire);
    duties.every(MEASURE_PERIOD_MILLIS, new OwnerUsage(catalog, router)::recordOverdrafts);
    duties.every(PERIOD_MILLIS, this::tellShards);
    duties.every(RECEIPTS_PERIOD_MILLIS, this::discardReceipts);
    duties.every(RECEIPTS_PERIOD_MILLIS, this::discardQuotas);
    duties.every(PanelKeeper.PERIOD_MILLIS, new PanelKeeper(catalog, router)::round);
  }

  private void expire() {
    long now = clock.now();
    Ages ages = Ages.at(catalog.view(), now);
    Stream<Branch> all = catalog.view().branches();
    List<Branch> due =
        lane.offload(() -> all.filter(each -> isDue(each, ages, now)).toList()).await();
    inBatches(
        due,
        (update, seen) -> {
          if (Objects.equals(seen, update.branch(seen.getId()))) {
            lifecycle.markDeleted(update, seen);
          }
        });
    for (Branch seen : due) {
      Branch after = catalog.view().branch(seen.getId());
      if (after != null && BranchStatus.of(after).isDeleted()) {
        LOG.info("Deleted branch '{}', whose time to live was over", seen.getName());
      }
    }
  }

  private static boolean isDue(Branch branch, Ages ages, long now) {
    return BranchStatus.of(branch).isLive()
        && branch.getExpiresAt() != 0
        && ages.expiry(branch) <= now;
  }

  private void tellShards() {
    for (List<LayerState> batch :
        Iterables.partition(catalog.view().rows(LayerStates.UNTOLD, "").values(), BATCH)) {
      Deadline deadline = lane.deadline(STEP_MILLIS);
      List<LayerState> told = new ArrayList<>();
      List<Promise<Done>> calls = new ArrayList<>();
      for (LayerState state : Iterables.filter(batch, this::isUntold)) {
        calls.add(
            lane.start(
                () -> {
                  lifecycle.tell(List.of(state), deadline);
                  told.add(state);
                }));
      }
      calls.forEach(Promise::settle);
      inBatches(told, Lifecycle::noteTold);
    }
  }

  private boolean isUntold(LayerState state) {
    return catalog.view().get(LayerStates.UNTOLD, Integer.toString(state.getLayer())) != null;
  }

  private void discardReceipts() {
    CatalogView view = catalog.view();
    Ages ages = Ages.now(catalog, clock);
    inBatches(
        lane.offload(() -> ChangeReceipts.surplus(view, ages)).await(), ChangeReceipts::discard);
  }

  private void discardQuotas() {
    long now = clock.now();
    CatalogView view = catalog.view();
    Map<String, Quota> quotas = view.rows(Packing.QUOTAS, "");
    inBatches(
        Maps.filterValues(quotas, quota -> !Packing.isHeld(view, quota, now)).entrySet(),
        (update, seen) -> {
          // Unguarded, or churning forks would keep it from ending. A lost quota costs little.
          if (Objects.equals(
              seen.getValue(), update.unguarded().get(Packing.QUOTAS, seen.getKey()))) {
            update.remove(Packing.QUOTAS, seen.getKey());
          }
        });
  }

  private <T> void inBatches(Iterable<T> items, BiConsumer<Catalog.Update, T> change) {
    for (List<T> batch : Iterables.partition(items, BATCH)) {
      catalog.change(
          lane.deadline(STEP_MILLIS), update -> batch.forEach(item -> change.accept(update, item)));
    }
  }
}
