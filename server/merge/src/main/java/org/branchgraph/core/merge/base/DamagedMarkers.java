package org.branchgraph.core.merge.base;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Sets aside the markers of merges that a revival may have left in part. With such a merge's source
 * as the base, what was lost of it would pass for deleted.
 */
final class DamagedMarkers {
  /** The marker of a snapshot, which the layer got at that stamp. */
  record SetAside(GlobalSnapshot merged, int layer, long stamp) {}

  private final Catalog catalog;
  private final Function<View, MergeSide> sides;
  private final Set<GlobalSnapshot> withoutEarlier = new LinkedHashSet<>();
  private final Set<SetAside> setAside = new LinkedHashSet<>();

  DamagedMarkers(Catalog catalog, Function<View, MergeSide> sides) {
    this.catalog = catalog;
    this.sides = sides;
  }

  /**
   * The snapshots that the markers met so far name, where no earlier marker could be looked for.
   */
  Set<GlobalSnapshot> withoutEarlier() {
    return withoutEarlier;
  }

  /** All doubtful markers met so far. */
  Set<SetAside> setAside() {
    return setAside;
  }

  /** The view's markers, with those from before the damage in place of the doubtful ones. */
  List<Version> trusted(View view, List<Version> markers) {
    CatalogView catalogView = catalog.view();
    Descents descents = new Descents(catalogView);
    List<Version> trusted = new ArrayList<>(markers);
    for (Layer layer : markers.isEmpty() ? List.<Layer>of() : view.layers()) {
      Branch branch = Snapshots.branch(catalogView, layer.id());
      new TreeMap<>(descents.of(branch).getDamagedMap())
          .forEach(
              (kept, until) -> {
                // A rebase's own markers are all that ties the branch to its earlier forks.
                Predicate<Version> inStretch =
                    marker ->
                        Math.max(kept, branch.getRebasedAt()) < marker.getStamp()
                            && marker.getStamp() <= Math.min(until, layer.stamp());
                List<Version> doubtful = trusted.stream().filter(inStretch).toList();
                for (Version marker : doubtful) {
                  setAside.add(
                      new SetAside(Markers.read(marker, descents), layer.id(), marker.getStamp()));
                }
                if (trusted.removeIf(inStretch)) {
                  trusted.addAll(earlier(branch, kept, doubtful));
                }
              });
    }
    return trusted;
  }

  private List<Version> earlier(Branch branch, long kept, List<Version> doubtful) {
    CatalogView catalogView = catalog.view();
    if (!new Retained(catalogView).holds(branch, kept)) {
      doubtful.forEach(
          marker -> withoutEarlier.add(Markers.read(marker, new Descents(catalogView))));
      return List.of();
    }
    View whole = Snapshots.view(catalogView, branch, kept);
    return trusted(
        whole,
        List.copyOf(
            sides.apply(whole).newest(Lists.transform(doubtful, Version::getKey)).values()));
  }
}
