package org.branchgraph.core.collector.mark;

import static java.util.Comparator.comparingLong;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.view.Layer;

/** The branches that are swept, and those that they inherit from, as a tree. Immutable. */
final class Lineage {
  private final Int2ObjectMap<Branch> branches = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<List<Branch>> forks = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap oldUpTo = new Int2LongOpenHashMap();

  private final int[] layers;

  static Lineage of(CatalogView catalog, MarkPlan plan) {
    return new Lineage(catalog, plan);
  }

  private Lineage(CatalogView catalog, MarkPlan plan) {
    int alone = plan.getAlone();
    IntPredicate counts = id -> alone == 0 || id == alone;
    for (Branch heir : catalog.branches().toList()) {
      Branch branch = BranchStatus.of(heir).isSwept() && counts.test(heir.getId()) ? heir : null;
      while (branch != null && !branches.containsKey(branch.getId())) {
        // A fork of a time before its parent began inherits nothing from that parent.
        Layer origin = Snapshots.origin(catalog, branch);
        Branch placed =
            place(branch, origin == null ? 0 : origin.id(), counts.test(branch.getId()));
        branches.put(placed.getId(), placed);
        forks.computeIfAbsent(placed.getParent(), unused -> new ArrayList<>()).add(placed);
        branch = catalog.branch(placed.getParent());
      }
    }
    forks.values().forEach(siblings -> siblings.sort(comparingLong(Branch::getForkedAt)));
    layers = branches.keySet().intStream().sorted().toArray();
    oldUpTo.defaultReturnValue(plan.getOld());
    if (plan.getByRetention()) {
      Ages ages = Ages.at(catalog, plan.getRecent());
      for (int layer : Retention.ownHorizons(catalog).keySet()) {
        long longerBy = Retention.of(catalog, layer) - catalog.retention();
        oldUpTo.put(layer, ages.before(plan.getOld(), longerBy));
      }
    }
  }

  /** Every node does this for every branch in every mark, and nearly all stay as they are. */
  private static Branch place(Branch branch, int parent, boolean counts) {
    return counts && parent == branch.getParent()
        ? branch
        : branch.toBuilder()
            .setParent(parent)
            .setDeletedAt(counts ? branch.getDeletedAt() : 1)
            .build();
  }

  /** The layer's versions above this stamp are young. */
  long oldUpTo(int layer) {
    return oldUpTo.get(layer);
  }

  /** The lowest layer that is not below this one, or 0. */
  int firstLayerFrom(int layer) {
    int found = Arrays.binarySearch(layers, layer);
    int index = found < 0 ? -found - 1 : found;
    return index < layers.length ? layers[index] : 0;
  }

  long createdIn(int layer) {
    return branches.getOrDefault(layer, Branch.getDefaultInstance()).getCreatedIn();
  }

  boolean isLive(int layer) {
    Branch branch = branches.get(layer);
    return branch != null && BranchStatus.of(branch).isLive();
  }

  boolean isSwept(int layer) {
    Branch branch = branches.get(layer);
    return branch != null && BranchStatus.of(branch).isSwept();
  }

  /** The layer below this one, or 0. */
  int parent(int layer) {
    Branch branch = branches.get(layer);
    return branch == null ? 0 : branch.getParent();
  }

  long forkedAt(int layer) {
    return branches.getOrDefault(layer, Branch.getDefaultInstance()).getForkedAt();
  }

  boolean hasForks(int layer) {
    return forks.containsKey(layer);
  }

  /** The layer's forks that were taken from one stamp, inclusive, to another, exclusive. */
  List<Branch> forks(int layer, long from, long until) {
    List<Branch> siblings = forks.getOrDefault(layer, List.of());
    return siblings.subList(firstFrom(siblings, from), firstFrom(siblings, until));
  }

  private static int firstFrom(List<Branch> siblings, long stamp) {
    int low = 0;
    int high = siblings.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (siblings.get(middle).getForkedAt() < stamp) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
