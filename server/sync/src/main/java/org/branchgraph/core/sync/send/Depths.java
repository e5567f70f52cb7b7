package org.branchgraph.core.sync.send;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.view.Layer;

/** How many layers each branch inherits. A chain of forks is walked once for all its members. */
public final class Depths {
  private final CatalogView catalog;
  private final Map<Integer, Integer> known = new HashMap<>();

  public Depths(CatalogView catalog) {
    this.catalog = catalog;
  }

  public int of(Branch branch) {
    Deque<Integer> heirs = new ArrayDeque<>();
    int id = branch.getId();
    while (!known.containsKey(id)) {
      Layer origin = Snapshots.origin(catalog, Snapshots.branch(catalog, id));
      if (origin == null) {
        known.put(id, 0);
      } else {
        heirs.push(id);
        id = origin.id();
      }
    }
    int depth = known.get(id);
    while (!heirs.isEmpty()) {
      known.put(heirs.pop(), ++depth);
    }
    return depth;
  }
}
