package org.branchgraph.core.merge.base;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.sync.lineage.LostCopies;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/** Finds a snapshot on this cluster: in the branch that made it, or in any copy of that. */
final class StoredSnapshots {
  private final CatalogView catalog;
  private final Descents descents;
  private final Histories histories;
  private final Retained retained;
  private final View near;
  private final List<Layer> damaged;
  private final Supplier<ListMultimap<GlobalBranch, Branch>> copies =
      Suppliers.memoize(this::findCopies);
  private final Map<GlobalSnapshot, Optional<View>> found = new HashMap<>();

  /**
   * The near side's layers come early, since what two views share need not be compared.
   *
   * @param damaged the snapshots whose missing records a side lacks too. They come first
   */
  StoredSnapshots(CatalogView catalog, View near, List<Layer> damaged) {
    this.catalog = catalog;
    this.near = near;
    this.damaged = damaged;
    descents = new Descents(catalog);
    histories = new Histories(catalog);
    retained = new Retained(catalog);
  }

  Optional<View> view(GlobalSnapshot snapshot) {
    return found.computeIfAbsent(snapshot, unused -> views(snapshot).findFirst());
  }

  boolean holds(Branch branch, long stamp) {
    boolean erasable = Rebases.mayBeErased(branch, catalog);
    return erasable ? retained.isPinned(branch, stamp) : retained.holds(branch, stamp);
  }

  String describe(GlobalSnapshot snapshot) {
    String branch =
        branchesOf(snapshot)
            .map(Branch::getName)
            .filter(name -> !name.isEmpty())
            .findFirst()
            .map(name -> "'" + name + "'")
            .orElse(
                descents.localId(snapshot) == 0 ? "another cluster's branch" : "a deleted branch");
    return branch + " at stamp " + snapshot.getStamp();
  }

  /** One for each branch that has it. Those of a lost history go by an alias. */
  Stream<View> views(GlobalSnapshot snapshot) {
    return Stream.concat(
        named(snapshot).filter(view -> !isLost(view)),
        Stream.of(LostCopies.alias(snapshot)).flatMap(this::named).filter(this::isLost));
  }

  boolean isLost(View view) {
    return histories.isLost(view.top());
  }

  private Stream<View> named(GlobalSnapshot snapshot) {
    return branchesOf(snapshot)
        .filter(branch -> holds(branch, snapshot.getStamp()))
        .filter(branch -> isAsTheSidesHadIt(branch, snapshot.getStamp()))
        .map(branch -> Snapshots.view(catalog, branch, snapshot.getStamp()));
  }

  /**
   * A side that stands on a damaged snapshot lacks the same records. One that merged it has them.
   */
  private boolean isAsTheSidesHadIt(Branch branch, long stamp) {
    return !RevivedMirrors.isDamaged(branch, stamp)
        || damaged.stream()
            .anyMatch(layer -> layer.id() == branch.getId() && layer.stamp() == stamp);
  }

  private Stream<Branch> branchesOf(GlobalSnapshot snapshot) {
    Stream<Branch> likely =
        Stream.concat(
                Stream.concat(damaged.stream(), near.layers().stream()).map(Layer::id),
                Stream.of(descents.localId(snapshot)))
            .map(catalog::branch)
            .filter(Objects::nonNull);
    Stream<Branch> others =
        Stream.of(GlobalBranch.of(snapshot)).flatMap(each -> copies.get().get(each).stream());
    return Stream.concat(likely, others)
        .distinct()
        .filter(branch -> snapshot.getStamp() > branch.getForkedAt())
        .filter(branch -> descents.name(branch.getId(), snapshot.getStamp()).equals(snapshot));
  }

  private ListMultimap<GlobalBranch, Branch> findCopies() {
    ListMultimap<GlobalBranch, Branch> all = ArrayListMultimap.create();
    for (Branch copy : catalog.branches().filter(Descents::isCopied).toList()) {
      descents.own(copy, Long.MAX_VALUE).forEach(end -> all.put(GlobalBranch.of(end), copy));
    }
    return all;
  }
}
