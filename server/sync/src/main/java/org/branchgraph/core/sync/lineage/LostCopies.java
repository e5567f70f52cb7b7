package org.branchgraph.core.sync.lineage;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.PublishedStamps;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;

/**
 * Copies that may show commits which their source has lost, in a revival or by going back to a cold
 * copy. The source's branch goes on under the same name, and is another graph at those stamps.
 */
public final class LostCopies {
  private LostCopies() {}

  /**
   * The name under which merges know what was lost of the branch, as if that were a fork of it. The
   * alias of an alias is the branch.
   */
  public static GlobalBranch alias(GlobalBranch branch) {
    return new GlobalBranch(~branch.cluster(), branch.id());
  }

  public static GlobalSnapshot alias(GlobalSnapshot snapshot) {
    return alias(GlobalBranch.of(snapshot)).at(snapshot.getStamp());
  }

  /** The lost snapshots of which this cluster has a copy. */
  public static Set<GlobalSnapshot> all(CatalogView catalog) {
    Descents descents = new Descents(catalog);
    Histories histories = new Histories(catalog);
    Set<GlobalSnapshot> lost = new LinkedHashSet<>();
    for (Branch copy : catalog.branches().filter(Descents::isCopied).toList()) {
      for (Published each : PublishedStamps.of(copy)) {
        GlobalSnapshot name = descents.name(copy.getId(), each.getStamp());
        if (histories.isLost(histories.place(copy, name))) {
          lost.add(name);
        }
      }
    }
    return lost;
  }

  /**
   * This cluster's own snapshots with those names. Where a name is a lost snapshot's, the own one
   * shows what the two histories share, so a rescue is merged from it.
   */
  public static List<Snapshot> survivors(
      CatalogView catalog, Retained retained, Collection<GlobalSnapshot> names) {
    Descents descents = new Descents(catalog);
    return names.stream()
        .filter(
            name ->
                catalog.branch(descents.localId(name)) instanceof Branch own
                    && BranchStatus.of(own).isLive()
                    && name.getStamp() > own.getForkedAt()
                    && descents.name(own.getId(), name.getStamp()).equals(name)
                    && retained.holds(own, name.getStamp()))
        .map(name -> Snapshots.of(name.getBranch(), name.getStamp()))
        .toList();
  }

  /** Whether a copy of the snapshot has another fork point than the branch that has its id now. */
  public static boolean startedElsewhere(CatalogView catalog, GlobalSnapshot lost, Branch own) {
    Descents descents = new Descents(catalog);
    long start = descents.of(own).getOwnList().getLast().getAfter();
    return catalog
        .branches()
        .filter(copy -> PublishedStamps.find(copy, lost.getStamp()) != null)
        .flatMap(copy -> descents.of(copy).getOwnList().stream())
        .anyMatch(
            made ->
                GlobalBranch.of(made).equals(GlobalBranch.of(lost)) && made.getAfter() != start);
  }
}
