package org.branchgraph.core.sync.lineage;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.Copy;

/** The merge bases that a partner keeps because the last runs of its mirrors have listed them. */
public final class KeptBases {
  private record Key(String origin, Manifest.Base base) {}

  private final Set<Key> listed = new HashSet<>();

  public KeptBases(CatalogView catalog) {
    catalog
        .rows(Copies.TABLE, "")
        .forEach(
            (layer, copy) -> {
              if (copy.getBasesCount() > 0
                  && catalog.branch(Integer.parseInt(layer)) instanceof Branch branch
                  && BranchStatus.of(branch).hasName()) {
                add(copy.getOrigin(), copy.getBasesList());
              }
            });
  }

  /** Those of one branch that this cluster has; none unless it is a mirror. */
  public static List<Snapshot> of(CatalogView catalog, int layer) {
    Copy mirror = catalog.get(Copies.TABLE, Integer.toString(layer));
    return mirror == null
        ? List.of()
        : mirror.getBasesList().stream()
            .flatMap(
                base ->
                    Copies.bases(catalog, mirror.getOrigin(), base.getSource()).stream()
                        .filter(copy -> copy.has(base.getStamp()))
                        .sorted(Comparator.comparing(Copies.Held::isHidden))
                        .limit(1)
                        .map(copy -> Snapshots.of(copy.layer(), base.getStamp())))
            .toList();
  }

  public void add(String origin, List<Manifest.Base> bases) {
    bases.forEach(base -> listed.add(new Key(origin, base)));
  }

  public boolean include(Copy copy, long stamp) {
    var base = Manifest.Base.newBuilder().setSource(copy.getSource()).setStamp(stamp);
    return listed.contains(new Key(copy.getOrigin(), base.build()));
  }

  public boolean areIn(Copies.Held held) {
    return held.branch().getPublishedList().stream()
        .anyMatch(each -> include(held.copy(), each.getStamp()));
  }
}
