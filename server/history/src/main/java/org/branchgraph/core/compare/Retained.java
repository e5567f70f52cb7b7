package org.branchgraph.core.compare;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.ReadableStamps;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.view.Layer;

/** Which stamps pruning has spared, according to one version of the catalog. */
public final class Retained {
  private final CatalogView catalog;
  private final Supplier<Map<Integer, NavigableSet<Long>>> forkPoints;
  private final Supplier<Map<Integer, NavigableSet<Long>>> forkPointsOfDeleted;
  private final Supplier<Map<Integer, NavigableSet<Long>>> forkPointsOfReplaced;
  private final Supplier<Set<Pin>> pinsThroughForks;
  private final Supplier<Set<Pin>> forksThroughForks;
  private final Map<Integer, Set<Long>> pins = new HashMap<>();

  /** Inside an update, this guards the horizon and the pins that it looks at. */
  public Retained(CatalogView catalog) {
    this.catalog = catalog;
    CatalogView all = catalog instanceof Catalog.Update update ? update.unguarded() : catalog;
    forkPoints =
        Suppliers.memoize(() -> findForkPoints(all, heir -> BranchStatus.of(heir).isLive()));
    forkPointsOfDeleted =
        Suppliers.memoize(
            () -> findForkPoints(all, heir -> heir.getDeletedAt() >= Math.max(1, all.horizon())));
    forkPointsOfReplaced = Suppliers.memoize(() -> findForkPoints(all, readableReplaced(all)));
    pinsThroughForks =
        Suppliers.memoize(
            () -> findThroughForks(all, all.rows(CatalogTable.PINS, "").values().stream()));
    forksThroughForks =
        Suppliers.memoize(
            () ->
                findThroughForks(
                    all,
                    all.branches().map(fork -> Pins.of(fork.getParent(), fork.getForkedAt()))));
  }

  /** Whether the snapshot is stored, and will stay so if it is pinned now. */
  public boolean holds(Branch branch, long stamp) {
    Branch owner = branch;
    while (owner.getParent() != 0 && stamp <= owner.getForkedAt()) {
      Branch parent = catalog.branch(owner.getParent());
      if (parent == null || stamp == owner.getForkedAt()) {
        return parent != null;
      }
      owner = parent;
    }
    return holdsOwn(owner, stamp);
  }

  /**
   * For work that began while a fork lived: until the horizon passes its deletion, it is stored.
   */
  boolean holdsForDeletedFork(Branch branch, long stamp) {
    return forkPointsOfDeleted
        .get()
        .getOrDefault(branch.getId(), Collections.emptyNavigableSet())
        .contains(stamp);
  }

  private boolean holdsOwn(Branch branch, long stamp) {
    return ReadableStamps.needsNoPin(catalog, branch, stamp) || isPinned(branch, stamp);
  }

  /** By a pin, or by a fork that can be read. */
  public boolean isPinned(Branch branch, long stamp) {
    return pinsOf(branch).contains(stamp)
        || forkPoints(branch).contains(stamp)
        || forkPointsOfReplaced
            .get()
            .getOrDefault(branch.getId(), Collections.emptyNavigableSet())
            .contains(stamp)
        || pinsThroughForks.get().contains(Pins.of(branch.getId(), stamp));
  }

  /** As {@link #isPinned}, or by a deleted fork, which may come back or be a merge's base. */
  public boolean isStored(Branch branch, long stamp) {
    return isPinned(branch, stamp)
        || forksThroughForks.get().contains(Pins.of(branch.getId(), stamp));
  }

  Set<Long> pinned(Branch branch) {
    return Sets.union(pinsOf(branch), forkPoints(branch));
  }

  /** The stamps of the branch that live branches descend from. */
  public NavigableSet<Long> forkPoints(Branch branch) {
    return forkPoints.get().getOrDefault(branch.getId(), Collections.emptyNavigableSet());
  }

  private Set<Long> pinsOf(Branch branch) {
    return pins.computeIfAbsent(
        branch.getId(),
        id ->
            Pins.on(catalog, id).values().stream().map(Pin::getStamp).collect(Collectors.toSet()));
  }

  /** A branch that a rebase has replaced is read at its tags, and within retention. */
  private static Predicate<Branch> readableReplaced(CatalogView catalog) {
    Set<Integer> ids = new HashSet<>();
    for (Branch heir : catalog.branches().filter(each -> BranchStatus.of(each).isLive()).toList()) {
      ids.addAll(heir.getTagHoldersList());
      for (Branch old = Rebases.replacedIfKept(catalog, heir);
          old != null;
          old = Rebases.replacedIfKept(catalog, old)) {
        ids.add(old.getId());
      }
    }
    return branch -> ids.contains(branch.getId());
  }

  /** Without the layers that the holds name themselves. */
  private static Set<Pin> findThroughForks(CatalogView catalog, Stream<Pin> holds) {
    Set<Pin> found = new HashSet<>();
    for (Pin pin : holds.toList()) {
      // At its fork point a branch is still its parent, as it is at the stamp before.
      ReadableStamps.layersHeld(catalog, pin.getBranch(), pin.getStamp() - 1).stream()
          .skip(1)
          .forEach(layer -> found.add(Pins.of(layer, pin.getStamp())));
    }
    return found;
  }

  private static Map<Integer, NavigableSet<Long>> findForkPoints(
      CatalogView catalog, Predicate<Branch> isHeir) {
    Map<Integer, NavigableSet<Long>> points = new HashMap<>();
    Set<Integer> visited = new HashSet<>();
    for (Branch heir : catalog.branches().filter(isHeir).toList()) {
      for (Branch branch = heir; visited.add(branch.getId()); ) {
        Layer origin = Snapshots.origin(catalog, branch);
        if (origin != null) {
          points.computeIfAbsent(origin.id(), id -> new TreeSet<>()).add(origin.stamp());
          branch = Snapshots.branch(catalog, origin.id());
        }
      }
    }
    return points;
  }
}
