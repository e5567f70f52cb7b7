package org.branchgraph.core.collector.prune;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.branchgraph.core.branch.Layers;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.DamagedStretches;
import org.branchgraph.core.catalog.MergeRules;
import org.branchgraph.core.catalog.Picked;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.PlanPins;
import org.branchgraph.core.catalog.Purges;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.RecordedSweeps;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.collector.fence.Milestone;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.route.LayerStates;
import org.branchgraph.core.shard.route.Router;

/**
 * Removes deleted branches, in two steps. A layer is erased once the horizon has passed its
 * deletion, nothing descends from it or has its tags, it is no merge base, and no running backup or
 * export reads it, unless it was purged. For a while its shards then refuse to read it, so that a
 * node with an old catalog does not take it for empty; after that its row goes and its id is free.
 */
public final class DeletedBranchEraser {
  /** Keyed by decimal branch id: when the layer was erased. */
  private static final CatalogTable<Milestone> ERASED =
      new CatalogTable<>("erased", Milestone.parser());

  private static final long MOURNING = 5 * 60 * Stamps.SECOND;
  private static final int PER_UPDATE = 128;
  private static final int AT_ONCE = 16;

  /** Mostly the reads': each looks at the ranges that its store has cleared in the last moments. */
  private static final long NANOS_PER_LAYER = 600_000;

  /** That cost comes after the call and on other nodes, where this one's pacer cannot see it. */
  private static final long PAUSE_MILLIS = 80;

  private static final long CALL_MILLIS = 10_000;

  private final Catalog catalog;
  private final Clock clock;
  private final Router router;

  public DeletedBranchEraser(Catalog catalog, Clock clock, Router router) {
    this.catalog = catalog;
    this.clock = clock;
    this.router = router;
  }

  static boolean isErased(CatalogView catalog, Branch branch) {
    return BranchStatus.of(branch).isDeleted() && catalog.get(ERASED, key(branch.getId())) != null;
  }

  public void run() {
    CatalogView catalogView = catalog.view();
    long now = clock.now();
    Ages ages = Ages.now(catalog, clock);
    long mourned = ages.ago(MOURNING);
    Milestone erased = Milestone.newBuilder().setStamp(now).build();
    advance(
        router.lane().offload(() -> erasable(catalogView, ages)).await(),
        LayerState.Life.DROPPED,
        (update, layers) -> {
          for (int layer : layers) {
            update.put(ERASED, key(layer), erased);
            Retention.forget(update, layer);
            DamagedStretches.forget(update, layer);
            RecordedSweeps.forget(update, layer);
            Picked.forget(update, layer);
            BranchLabels.forget(update, layer);
            MergeRules.forget(update, layer);
            if (Pins.forgottenUntil(update, layer) != 0) {
              update.remove(Pins.FORGOTTEN, Integer.toString(layer));
            }
            Pins.on(update, layer).keySet().forEach(pin -> update.remove(CatalogTable.PINS, pin));
            update
                .rows(Pins.ABROAD, layer + "/")
                .keySet()
                .forEach(pin -> update.remove(Pins.ABROAD, pin));
          }
        });
    advance(
        router.lane().offload(() -> erasedBefore(catalogView, mourned)).await(),
        LayerState.Life.FORGOTTEN,
        (update, layers) -> {
          for (int layer : layers) {
            update.remove(ERASED, key(layer));
            update.remove(CatalogTable.BRANCHES, key(layer));
          }
          Layers.passOver(update, layers);
        });
  }

  /** Forks come before their parents. */
  private static List<Integer> erasable(CatalogView catalog, Ages ages) {
    Collection<Branch> all = catalog.branches().toList();
    List<Branch> standing = all.stream().filter(branch -> !isErased(catalog, branch)).toList();
    Multiset<Integer> forks = HashMultiset.create(Lists.transform(standing, Branch::getParent));
    standing.forEach(heir -> forks.addAll(heir.getTagHoldersList()));
    List<Integer> erasable = new ArrayList<>();
    for (Branch leaf : standing.stream().filter(each -> !forks.contains(each.getId())).toList()) {
      Branch branch = leaf;
      while (branch != null
          && isUnneeded(branch, catalog, ages)
          && !forks.contains(branch.getId())) {
        erasable.add(branch.getId());
        forks.remove(branch.getParent());
        branch = catalog.branch(branch.getParent());
      }
    }
    return erasable;
  }

  private static boolean isUnneeded(Branch branch, CatalogView catalog, Ages ages) {
    return Rebases.mayBeErased(branch, catalog)
        && (Purges.covers(branch) || !PlanPins.hold(catalog, branch.getId(), ages))
        && !Pins.lingerOn(catalog, branch)
        && catalog.rows(CatalogTable.PINS, branch.getId() + Pins.MERGE).isEmpty();
  }

  private static List<Integer> erasedBefore(CatalogView catalog, long stamp) {
    return catalog.rows(ERASED, "").entrySet().stream()
        .filter(row -> row.getValue().getStamp() < stamp)
        .map(row -> Integer.valueOf(row.getKey()))
        .toList();
  }

  /** The shards first, then the catalog, so that a step cut short is taken again. */
  private void advance(
      List<Integer> layers,
      LayerState.Life life,
      BiConsumer<Catalog.Update, List<Integer>> record) {
    for (List<Integer> some : Lists.partition(layers, PER_UPDATE)) {
      for (List<Integer> few : Lists.partition(some, AT_ONCE)) {
        router
            .rpc()
            .pacer()
            .spend(router.lane(), NANOS_PER_LAYER * few.size(), () -> tellShards(few, life));
        if (few.size() == AT_ONCE && router.rpc().pacer().hasClients()) {
          router.lane().sleep(PAUSE_MILLIS);
        }
      }
      catalog.change(
          router.lane().deadline(CALL_MILLIS),
          update ->
              record.accept(
                  update, some.stream().filter(layer -> isBuried(update, layer)).toList()));
    }
  }

  /** False if another coordinator has finished the job meanwhile. */
  private static boolean isBuried(CatalogView catalog, int layer) {
    Branch branch = catalog.branch(layer);
    return branch != null && Rebases.mayBeErased(branch, catalog);
  }

  private Done tellShards(List<Integer> layers, LayerState.Life life) {
    Parallel.forEach(router.lane(), layers, AT_ONCE, layer -> tellShards(layer, life));
    return Done.DONE;
  }

  private void tellShards(int layer, LayerState.Life life) {
    CatalogView catalogView = catalog.view();
    if (isBuried(catalogView, layer)) {
      LayerState state =
          LayerState.newBuilder()
              .setLayer(layer)
              .setLife(life)
              .setEpoch(Long.MAX_VALUE)
              .setKnownIn(catalogView.version())
              .build();
      LayerStates.tell(router, state, router.lane().deadline(CALL_MILLIS));
    }
  }

  private static String key(int layer) {
    return Integer.toString(layer);
  }
}
