package org.branchgraph.core.sync.backup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.ViewReader;

/**
 * The merges that mirrors' sources have made. This cluster has no pins for their bases, which the
 * mirrors' forks need all the same, so a backup takes them from the markers.
 */
public final class MirroredMerges {
  private static final int MIRRORS_AT_ONCE = 16;

  private final Map<Integer, List<Version>> markers = new HashMap<>();

  /** Returns whether any of the mirrors had not been read before. */
  public boolean read(
      ViewReader reader, CatalogView catalog, List<Branch> mirrors, Deadline deadline) {
    List<Branch> unread =
        mirrors.stream().filter(each -> !markers.containsKey(each.getId())).toList();
    Lookups lookups = new Lookups(reader);
    Parallel.forEach(
        reader.lane(),
        unread,
        MIRRORS_AT_ONCE,
        mirror -> {
          Layer own = Snapshots.view(catalog, mirror, Snapshots.lastPublished(mirror)).top();
          ScanSpec spec = own.spec(0, false).setHistory(true).build();
          List<Version> found = lookups.versions(spec, List.of(Markers.ALL), deadline).getFirst();
          markers.put(
              mirror.getId(),
              found.stream()
                  .filter(each -> each.hasValue() && Markers.isMarker(each.getKey()))
                  .toList());
        });
    return !unread.isEmpty();
  }

  /** Those whose bases this cluster has, in a copy or in a branch of its own. */
  public List<BasePin> bases(CatalogView catalog, Retained retained) {
    if (markers.values().stream().allMatch(List::isEmpty)) {
      return List.of();
    }
    Descents descents = new Descents(catalog);
    ListMultimap<GlobalBranch, Branch> branches = ArrayListMultimap.create();
    for (Branch branch : catalog.branches().toList()) {
      descents
          .own(branch, Long.MAX_VALUE)
          .forEach(end -> branches.put(GlobalBranch.of(end), branch));
    }
    List<BasePin> bases = new ArrayList<>();
    markers.forEach(
        (target, ofTarget) -> {
          for (Version marker : ofTarget.reversed()) {
            GlobalSnapshot merged = Markers.read(marker, descents);
            long stamp = merged.getStamp();
            branches.get(GlobalBranch.of(merged)).stream()
                .filter(
                    each -> stamp > each.getForkedAt() && isStored(catalog, retained, each, stamp))
                .filter(each -> descents.name(each.getId(), stamp).equals(merged))
                .min(Comparator.comparing(Branch::getMirror))
                .ifPresent(
                    each -> bases.add(new BasePin(each.getId(), stamp, target, marker.getStamp())));
          }
        });
    return bases;
  }

  /** A deleted branch stays only for its forks and merges, and else could go during the backup. */
  private static boolean isStored(
      CatalogView catalog, Retained retained, Branch branch, long stamp) {

    return retained.holds(branch, stamp)
        && (BranchStatus.of(branch).isLive()
            || !retained.forkPoints(branch).isEmpty()
            || !catalog.rows(CatalogTable.PINS, branch.getId() + Pins.MERGE).isEmpty());
  }
}
