package org.branchgraph.core.sync.send;

import com.google.common.collect.Iterables;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.MirrorExports;

/**
 * Where the last exports with mirrors left each branch. A mirror has a stamp of its own, and the
 * newest, by which such an export is known, may be that of other exports too.
 */
final class MirrorExportLog {
  private static final CatalogTable<MirrorExports> TABLE =
      new CatalogTable<>("mirror-export", MirrorExports.parser());

  private static final int STAMPS_KEPT = 32;

  private final List<Map<Integer, Long>> exports;

  /** Of those with the stamp that an export of these goals may be meant to go on from. */
  MirrorExportLog(CatalogView catalog, long since, List<Snapshot> goals) {
    Set<Integer> asked = stamps(goals).keySet();
    exports =
        at(catalog, since).getExportsList().stream()
            .map(MirrorExports.Export::getGoalsMap)
            .filter(export -> !Collections.disjoint(export.keySet(), asked))
            .toList();
  }

  boolean isEmpty() {
    return exports.isEmpty();
  }

  /** The stamp that the partner has of the branch, whichever of them it was given; else 0. */
  long stampOf(int branch) {
    Set<Long> stamps =
        exports.stream().map(export -> export.getOrDefault(branch, 0L)).collect(Collectors.toSet());
    return stamps.size() == 1 ? Iterables.getOnlyElement(stamps) : 0;
  }

  /** The export that this one goes on from stays too, in case this one fails. */
  static void add(Catalog.Update update, List<Snapshot> goals, long since) {
    CatalogView catalog = update.unguarded();
    if (goals.stream().noneMatch(goal -> Snapshots.branch(catalog, goal.getBranch()).getMirror())) {
      return;
    }
    catalog.rows(TABLE, "").entrySet().stream()
        .sorted(Comparator.comparingLong(row -> -row.getValue().getVersion()))
        .map(Map.Entry::getKey)
        .skip(STAMPS_KEPT)
        .filter(old -> !old.equals(Long.toString(since)))
        .forEach(old -> update.remove(TABLE, old));
    var export = MirrorExports.Export.newBuilder().putAllGoals(stamps(goals)).build();
    long newest = Collections.max(export.getGoalsMap().values());
    MirrorExports.Builder same = at(update, newest).toBuilder().setVersion(update.version());
    if (!same.getExportsList().contains(export)) {
      same.addExports(export);
    }
    update.put(TABLE, Long.toString(newest), same.build());
  }

  private static Map<Integer, Long> stamps(List<Snapshot> goals) {
    return goals.stream().collect(Collectors.toMap(Snapshot::getBranch, Snapshot::getStamp));
  }

  private static MirrorExports at(CatalogView catalog, long stamp) {
    MirrorExports row = catalog.get(TABLE, Long.toString(stamp));
    return row == null ? MirrorExports.getDefaultInstance() : row;
  }
}
