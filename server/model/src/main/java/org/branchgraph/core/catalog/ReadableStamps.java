package org.branchgraph.core.catalog;

import java.util.ArrayList;
import java.util.List;

/**
 * Which stamps of a layer stay readable: all from {@link #keptFrom} on, and earlier ones that a
 * fork point, a pin or a publication holds. Pruning keeps what these rules name, and readers are
 * offered no more. They may be offered less: pruning also spares what a deleted fork or a lingering
 * pin holds, for work that is under way.
 */
public final class ReadableStamps {
  private ReadableStamps() {}

  /** The layer has all its versions from this stamp on, once it is pruned to that horizon. */
  public static long keptFrom(CatalogView catalog, Branch branch, long horizon) {
    if (!branch.getMirror()) {
      return Retention.lowerToOwn(catalog, branch.getId(), horizon);
    }
    // A mirror's stamps are another cluster's; what counts is when they settled here.
    return branch.getPublishedList().stream()
        .filter(published -> published.getSettledAt() <= horizon)
        .mapToLong(Published::getStamp)
        .max()
        .orElse(0);
  }

  /** Whether a stamp after the branch's fork point is readable without a fork or a pin. */
  public static boolean needsNoPin(CatalogView catalog, Branch branch, long stamp) {
    return branch.getMirror()
        ? branch.getPublishedList().stream().anyMatch(each -> each.getStamp() == stamp)
        : stamp >= Math.max(keptFrom(catalog, branch, catalog.horizon()), branch.getRestoredAt());
  }

  /**
   * The layers on which a hold of that layer's stamp counts: itself first, and then those of its
   * ancestors that it was at the stamp. Before it was forked, a branch is its parent.
   */
  public static List<Integer> layersHeld(CatalogView catalog, int layer, long stamp) {
    List<Integer> layers = new ArrayList<>(1);
    Branch branch = catalog.branch(layer);
    while (branch != null) {
      layers.add(branch.getId());
      branch = stamp < branch.getForkedAt() ? catalog.branch(branch.getParent()) : null;
    }
    return layers;
  }

  /** Whether pruning has left all that the branch, which is no mirror, showed at the stamp. */
  public static boolean isSpared(CatalogView catalog, Branch branch, long stamp) {
    return stamp >= catalog.horizon()
        || stamp == branch.getForkedAt()
        || Retention.holds(catalog, branch, stamp)
        || Pins.hold(catalog, branch.getId(), stamp);
  }
}
