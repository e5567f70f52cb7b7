package org.branchgraph.core.merge.base;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.merge.base.Ancestry.Stretch;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.sync.lineage.Histories.Placed;
import org.branchgraph.core.sync.lineage.LostCopies;
import org.branchgraph.core.view.View;

/**
 * Checks that a side really had a merge's base. Stamps alone do not show that: a study may hold
 * {@code main} at noon in one history of its cluster, while the base is {@code main} at noon in
 * another. Such a base serves only if it has no commit from after the two parted, as when a cluster
 * was put back from an older copy. Any later commit would pass for one that the side has undone.
 *
 * <p>Timelines give the latest point at which they can have parted. A rollback with memory leaves
 * no record, so unless both began from the same commits, {@link Witnesses} must show the rest.
 */
record RivalHistories(
    CatalogView catalog, Histories histories, Ancestry ancestry, StoredSnapshots stored) {

  /** The side holds so much of each branch. */
  boolean sideHad(View base, View side, Map<GlobalBranch, Long> held) {
    Placed placed = histories.place(base.top());
    GlobalBranch branch = GlobalBranch.of(placed.name());
    List<Placed> inherited =
        histories.ancestorsOf(side).stream()
            .filter(each -> GlobalBranch.of(each.name()).equals(branch))
            .filter(each -> each.name().getStamp() >= placed.name().getStamp())
            .toList();
    if (inherited.stream().anyMatch(each -> covers(each, side, placed, base))) {
      return true;
    }
    long last = held.getOrDefault(branch, 0L);
    long lost = held.getOrDefault(LostCopies.alias(branch), 0L);
    return Stream.of(branch.at(last == lost ? 0 : last), LostCopies.alias(branch).at(lost))
        .filter(merged -> merged.getStamp() >= placed.name().getStamp())
        .filter(
            merged ->
                inherited.stream().noneMatch(each -> each.name().getStamp() == merged.getStamp()))
        .anyMatch(merged -> covers(merged, placed, base));
  }

  /** A merged snapshot of which there is no copy is of the present history. */
  private boolean covers(GlobalSnapshot merged, Placed placed, View base) {
    return stored
        .view(merged)
        .map(view -> covers(histories.place(view.top()), view, placed, base))
        .orElseGet(() -> merged.getCluster() == placed.name().getCluster() && !stored.isLost(base));
  }

  /** The heir is the holder, or descends from it. */
  private boolean covers(Placed holder, View heir, Placed placed, View base) {
    long parting = histories.holdsUntil(holder, placed);
    if (parting == Long.MAX_VALUE) {
      return true;
    } else if (parting == 0 || hasCommitAfter(base, parting)) {
      return false;
    }
    return histories.startedAlike(holder, placed)
        || ancestry.witnesses(base, readable(viewOf(holder).orElse(heir))).showBaseWasHeld();
  }

  /** The target of a small merge stands for all its commits, and has no stamp to be read at. */
  private View readable(View side) {
    return side.stamp() < Long.MAX_VALUE
        ? side
        : ancestry.latest(Snapshots.branch(catalog, side.top().id()));
  }

  private boolean hasCommitAfter(View base, long parting) {
    return base.layers().stream()
        .filter(layer -> layer.stamp() > parting)
        .map(layer -> new Stretch(Snapshots.branch(catalog, layer.id()), layer, parting))
        .anyMatch(ancestry::hasCommit);
  }

  private Optional<View> viewOf(Placed snapshot) {
    return Stream.of(snapshot.name(), LostCopies.alias(snapshot.name()))
        .flatMap(stored::views)
        .filter(view -> histories.place(view.top()).mark().timeline() == snapshot.mark().timeline())
        .findFirst();
  }
}
