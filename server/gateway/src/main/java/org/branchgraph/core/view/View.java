package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;

/** A branch at a stamp: its layer, then its ancestors'. For each record the nearest layer wins. */
public record View(List<Layer> layers) {
  public static View of(CatalogView catalog, Branch branch, long stamp) {
    return of(catalog, branch, stamp, false);
  }

  /** Checks neither retention nor that the stamp is in the past. */
  public static View of(CatalogView catalog, Branch branch, long stamp, boolean pinned) {
    List<Layer> layers = new ArrayList<>(2);
    layers.add(layer(branch, stamp, pinned));
    boolean kept = pinned;
    for (Branch child = branch; child.getParent() != 0; ) {
      Branch parent = catalog.branch(child.getParent());
      if (parent == null) {
        throw NOT_FOUND.because("branch '" + branch.getName() + "' has been deleted");
      }
      long above = layers.getLast().stamp();
      kept |= above >= child.getForkedAt();
      layers.add(below(child, parent, above, kept));
      child = parent;
    }
    return new View(layers);
  }

  /** The parent's layer, as the child sees it at a stamp. */
  public static Layer below(Branch child, Branch parent, long stamp, boolean pinned) {
    if (stamp < child.getForkedAt()) {
      return layer(parent, stamp, pinned);
    }
    return parent.getMirror()
        ? new Layer(parent.getId(), child.getForkedAt(), child.getSettledAt(), true)
        : layer(parent, child.getForkedAt(), true);
  }

  /** The branch's own layer at a stamp. */
  public static Layer layer(Branch branch, long stamp, boolean pinned) {
    if (branch.getParent() != 0 && stamp <= branch.getForkedAt()) {
      return Layer.unborn(branch.getId(), stamp);
    } else if (!branch.getMirror()) {
      // A restored branch's older versions arrived long after their stamps were closed.
      long settledAt = stamp < branch.getSettledAt() ? branch.getSettledAt() : 0;
      return new Layer(branch.getId(), stamp, settledAt, pinned);
    }
    for (Published published : branch.getPublishedList()) {
      if (published.getStamp() == stamp) {
        return new Layer(branch.getId(), stamp, published.getSettledAt(), true);
      }
    }
    throw INVALID_ARGUMENT.because(
        "the mirror '%s' has no snapshot at stamp %s; it has only those that a sync brought"
            .formatted(branch.getName(), stamp));
  }

  /**
   * The layers whose imports of release 0.1.0 it may see unkept. A layer that has kept them has
   * kept those of all below it.
   */
  public List<Layer> withUnkeptImports(CatalogView catalog) {
    List<Layer> unkept = new ArrayList<>();
    for (Layer layer : layers) {
      Branch branch = catalog.branch(layer.id());
      long keptFrom = branch == null ? 0 : branch.getImportsKeptFrom();
      if (keptFrom > layer.stamp()) {
        unkept.add(layer);
      } else if (keptFrom != 0) {
        break;
      }
    }
    return unkept;
  }

  public Layer top() {
    return layers.getFirst();
  }

  public long stamp() {
    return top().stamp();
  }

  /** The layers below the branch's own; none for a branch that is no fork. */
  public List<Layer> inherited() {
    return layers.subList(1, layers.size());
  }
}
