package org.branchgraph.core.sync.lineage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.view.View;

/**
 * Finds merges between two histories of a cluster, where the one with the later stamps has given up
 * the other. They parted at a stamp that nobody knows, so neither has a snapshot that both held.
 */
public final class RivalHistories {
  private final CatalogView catalog;
  private final Descents descents;
  private final List<Branch> copies;

  public RivalHistories(CatalogView catalog, View source, View target) {
    this.catalog = catalog;
    descents = new Descents(catalog);
    copies =
        Stream.concat(source.layers().stream(), target.layers().stream())
            .map(layer -> Snapshots.branch(catalog, layer.id()))
            .filter(Descents::isCopied)
            .toList();
  }

  /** Whether the base may have commits that a side never had, given what each side holds. */
  public boolean mayPartBefore(
      GlobalSnapshot base, Map<GlobalBranch, Long> one, Map<GlobalBranch, Long> other) {
    long first = lastForeignStamp(base, one);
    long second = lastForeignStamp(base, other);
    long later = Math.max(first, second);
    return later != 0
        && copies.stream()
            .map(copy -> Copies.originOf(catalog, copy))
            .distinct()
            .flatMap(
                origin ->
                    KnownLosses.of(catalog, origin, base.getCluster())
                        .getPlansMap()
                        .entrySet()
                        .stream())
            .filter(range -> range.getKey() < base.getStamp())
            .filter(range -> descents.localId(base) == 0 || !isOfOwnRevival(range))
            .filter(
                range -> Math.min(first, second) <= range.getValue() && range.getValue() < later)
            .anyMatch(
                range ->
                    ownPlans(base, later).stream()
                        .anyMatch(plan -> range.getKey() < plan && plan <= range.getValue()));
  }

  /** The catalog keeps its plans in a revival, so there they show no rival. */
  private boolean isOfOwnRevival(Map.Entry<Long, Long> range) {
    return range.getValue() <= LostCommits.ranges(catalog).getOrDefault(range.getKey(), 0L);
  }

  /** The last that the side has of the base's cluster; if that is this one, of what it has lost. */
  private long lastForeignStamp(GlobalSnapshot base, Map<GlobalBranch, Long> held) {
    long cluster =
        descents.localId(base) == 0 ? base.getCluster() : LostCopies.alias(base).getCluster();
    return held.entrySet().stream()
        .filter(each -> each.getKey().cluster() == cluster)
        .mapToLong(Map.Entry::getValue)
        .reduce(0, Math::max);
  }

  /**
   * This cluster's last plan before the stamp, or the backups that the sides were restored from.
   */
  private List<Long> ownPlans(GlobalSnapshot base, long before) {
    if (descents.localId(base) != 0) {
      return List.of(
          Math.max(
              new SentLog(catalog).lastBefore(before),
              new Pauses(catalog).lastStartBefore(before)));
    }
    List<Long> backups = new ArrayList<>();
    for (Branch copy : copies) {
      List<GlobalSnapshot> ends = descents.own(copy, Long.MAX_VALUE);
      // A branch without a name was restored only as far as a fork point or a base.
      ends.stream()
          .limit(copy.getName().isEmpty() ? 0 : ends.size() - 1)
          .filter(end -> end.getCluster() == base.getCluster())
          .forEach(end -> backups.add(end.getStamp()));
    }
    return backups;
  }
}
