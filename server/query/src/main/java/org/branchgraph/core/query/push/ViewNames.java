package org.branchgraph.core.query.push;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/** Names views for other nodes, and compares them. */
final class ViewNames {
  private ViewNames() {}

  /** It leaves out the layers that have nothing yet. */
  static ViewName of(View view, CatalogView catalog) {
    ViewName.Builder name = ViewName.newBuilder().addAllRevivals(RevivalLog.ids(catalog));
    for (Layer layer : view.layers()) {
      if (!(catalog.branch(layer.id()) instanceof Branch branch)) {
        throw Failure.Kind.EXPIRED.because("the branch was deleted, and its records are gone");
      } else if (!layer.isUnborn()) {
        name.addLayersBuilder()
            .setId(layer.id())
            .setCreatedIn(branch.getCreatedIn())
            .setStamp(layer.stamp())
            .setSameSince(layer.stamp())
            .setSettledAt(layer.settledAt())
            .setPinned(layer.pinned());
      }
    }
    return name.build();
  }

  static Layer layer(ViewLayer named) {
    return new Layer(named.getId(), named.getStamp(), named.getSettledAt(), named.getPinned());
  }

  static View view(ViewName name) {
    return new View(name.getLayersList().stream().map(ViewNames::layer).toList());
  }

  /** Without so many of its nearest layers. */
  static ViewName below(ViewName view, int depth) {
    List<ViewLayer> layers = view.getLayersList();
    return view.toBuilder()
        .clearLayers()
        .addAllLayers(layers.subList(depth, layers.size()))
        .build();
  }

  /** Its farthest layer alone, at a stamp that the caller must check to be retained. */
  static ViewName farthestAt(ViewName view, long stamp) {
    ViewLayer.Builder layer = view.getLayersList().getLast().toBuilder();
    return view.toBuilder()
        .clearLayers()
        .addLayers(layer.setStamp(stamp).setSameSince(stamp).setPinned(true))
        .build();
  }

  /** The same for all stamps of the nearest layer. */
  static ViewName atAnyStamp(ViewName view) {
    ViewLayer.Builder top = view.getLayers(0).toBuilder();
    return view.toBuilder().setLayers(0, top.clearStamp().clearSameSince().clearPinned()).build();
  }

  /** Whether two states of one layer have the same records. */
  static boolean areSame(ViewLayer one, ViewLayer other) {
    return one.getSameSince() <= other.getStamp() && other.getSameSince() <= one.getStamp();
  }

  /** Whether no version that the layer has at its stamp can have been pruned. */
  static boolean isRetained(ViewLayer layer, CatalogView catalog) {
    long stamp = layer.getStamp();
    Branch branch = catalog.branch(layer.getId());
    if (branch == null
        || branch.getCreatedIn() != layer.getCreatedIn()
        || Quarantine.covers(branch)) {
      return false;
    }
    boolean isCurrent =
        branch.getMirror()
            ? branch.getPublishedList().stream().anyMatch(each -> each.getStamp() == stamp)
            : stamp >= catalog.horizon();
    return isCurrent
        || Pins.hold(catalog, layer.getId(), stamp)
        || catalog
            .branches()
            .filter(fork -> fork.getParent() == layer.getId() && fork.getForkedAt() == stamp)
            .anyMatch(fork -> !BranchReader.mayBeErased(fork, catalog));
  }
}
