package org.branchgraph.core.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;

/**
 * The merges that mirrors' sources have made. This cluster has no pins for their bases, which the
 * mirrors' forks need all the same, so a backup takes them from the markers.
 */
final class MirroredMerges {
  private static final int MIRRORS_AT_ONCE = 16;

  private final Map<Integer, List<Version>> markers = new HashMap<>();

  /** Returns whether any of the mirrors had not been read before. */
  boolean read(Gateway gateway, CatalogView catalog, List<Branch> mirrors, Deadline deadline) {
    List<Branch> unread =
        mirrors.stream().filter(each -> !markers.containsKey(each.getId())).toList();
    Lookups lookups = new Lookups(gateway);
    Parallel.forEach(
        gateway.lane(),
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

  /** Those whose bases some copy has. */
  List<BasePin> bases(CatalogView catalog) {
    if (markers.values().stream().allMatch(List::isEmpty)) {
      return List.of();
    }
    Descents descents = new Descents(catalog);
    Map<GlobalSnapshot, Integer> holders = new HashMap<>();
    Retained retained = new Retained(catalog);
    for (Branch copy : catalog.branches().filter(Branch::getMirror).toList()) {
      boolean erasable = copy.getDeletedAt() != 0 && copy.getDeletedAt() < catalog.horizon();
      copy.getPublishedList().stream()
          .map(Published::getStamp)
          .filter(stamp -> !erasable || retained.isPinned(copy, stamp))
          .forEach(stamp -> holders.putIfAbsent(descents.name(copy.getId(), stamp), copy.getId()));
    }
    List<BasePin> bases = new ArrayList<>();
    markers.forEach(
        (target, ofTarget) -> {
          for (Version marker : ofTarget.reversed()) {
            GlobalSnapshot merged = Markers.read(marker, descents);
            Integer holder = holders.get(merged);
            if (holder != null) {
              bases.add(new BasePin(holder, merged.getStamp(), target, marker.getStamp()));
            }
          }
        });
    return bases;
  }
}
