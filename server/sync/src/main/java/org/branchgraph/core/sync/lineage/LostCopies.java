package org.branchgraph.core.sync.lineage;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.branchgraph.api.Descent;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.Losses;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.PublishedStamps;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.Copy;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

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
    Set<GlobalSnapshot> lost = new LinkedHashSet<>();
    for (Branch copy : catalog.branches().filter(Descents::isCopied).toList()) {
      for (Published each : PublishedStamps.of(copy)) {
        if (historyOf(catalog, copy.getId(), each.getStamp()) != null) {
          lost.add(descents.name(copy.getId(), each.getStamp()));
        }
      }
    }
    return lost;
  }

  /**
   * This cluster's own snapshots with those of the names that it may have lost. They show what the
   * two histories share, so a rescue is merged from them.
   */
  public static List<Snapshot> survivors(
      CatalogView catalog, Retained retained, Pauses pauses, Collection<GlobalSnapshot> names) {
    Descents descents = new Descents(catalog);
    return names.stream()
        .filter(name -> LostCommits.isIn(pauses.givenUp(), name.getStamp()))
        .filter(
            name ->
                catalog.branch(descents.localId(name)) instanceof Branch own
                    && own.getDeletedAt() == 0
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

  public static boolean include(CatalogView catalog, Layer layer) {
    return historyOf(catalog, layer.id(), layer.stamp()) != null;
  }

  /**
   * Null unless the copy is lost at the stamp. A source may go back more than once, so only copies
   * with an equal result are known to continue each other.
   */
  public static @Nullable Object historyOf(CatalogView catalog, int layer, long stamp) {
    Copy copy = catalog.get(Copies.TABLE, Integer.toString(layer));
    Branch branch = catalog.branch(layer);
    if (branch == null || (copy == null && PublishedStamps.find(branch, stamp) == null)) {
      return null;
    }
    Object source = copy == null ? layer : copy.getSource();
    Descents descents = new Descents(catalog);
    GlobalSnapshot name = descents.name(layer, stamp);
    SentStamp sent = SentStamp.in(branch, stamp);
    Losses told = KnownLosses.of(catalog, Copies.originOf(catalog, branch), name.getCluster());
    Optional<Long> range = sent.rangeIn(told.getStampsMap());
    int own = descents.localId(name);
    if (own != 0) {
      boolean lost =
          (sent.plannedAt() == 0 && range.isPresent())
              || new SentLog(catalog).disowns(catalog.branch(own), sent, new Pauses(catalog));
      return lost ? source : null;
    }
    if (range.isEmpty() && sent.plannedAt() != 0) {
      range = sent.rangeIn(told.getPlansMap());
    } else if (sent.plannedAt() == 0 && !mayBeLostWithItsBackup(descents, branch, stamp, told)) {
      return null;
    }
    boolean inherited = Predecessors.of(catalog).contains(name.getCluster());
    return range.<Object>map(from -> inherited ? source : from).orElse(null);
  }

  /**
   * A restored branch sends what it was given without a plan. All of that is of one history, so it
   * is not lost if the backup went on past the loss.
   */
  private static boolean mayBeLostWithItsBackup(
      Descents descents, Branch copy, long stamp, Losses told) {
    return descents.of(copy).getOwnList().stream()
        .map(Descent.Segment::getAfter)
        .filter(restoredAt -> stamp <= restoredAt)
        .findFirst()
        .map(restoredAt -> new SentStamp(stamp, restoredAt))
        .map(
            sent ->
                sent.rangeIn(told.getStampsMap()).isPresent()
                    || sent.wasPlannedIn(told.getPlansMap()))
        .orElse(true);
  }
}
