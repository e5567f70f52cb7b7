package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Lists;
import java.util.List;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * Keeps the entities that a user has changed within retention, in any layer of a view. Losing an
 * incoming link is a change. So if a set of entities has no young member and no link from outside,
 * nothing outside has linked to it for all of that time.
 */
public final class Youth {
  private Youth() {}

  /**
   * A sync or backup leaves out the writes that changed nothing, and links that came and went. So
   * whatever it brought counts as written at its stamp. A load by files has the stamp of its start,
   * and counts as written at its end.
   */
  public static boolean isAllYoung(CatalogView catalog, Branch branch, long old) {
    Ages ages = Ages.at(catalog, old);
    long ownOld = ages.before(old, Retention.of(catalog, branch.getId()) - catalog.retention());
    for (Branch each = branch; each != null; ) {
      Branch parent = catalog.branch(each.getParent());
      long longerBy = Retention.of(catalog, each.getId()) - catalog.retention();
      if ((each.getRestoredAt() != 0 && each.getRestoredAt() > ages.before(old, longerBy))
          || (each.getLoadedAt() != 0 && each.getLoadedAt() > ownOld)
          || (parent != null && parent.getMirror() && each.getForkedAt() > old)) {
        return true;
      }
      each = parent;
    }
    return false;
  }

  /**
   * A change since its flag keeps an entity too, however long ago: a transaction that is not fenced
   * may have seen a link to it then, and hold it without having read it.
   */
  static void spare(BranchAccess branch, View view, List<Candidate> candidates, long retained) {
    long old = candidates.stream().mapToLong(each -> each.oldUpTo(retained)).min().orElse(retained);
    for (Layer layer : view.layers()) {
      if (layer.stamp() > old) {
        spare(branch, layer, candidates, old, retained);
      }
    }
  }

  private static void spare(
      BranchAccess branch, Layer layer, List<Candidate> candidates, long old, long retained) {
    branch
        .reading()
        .history(
            layer,
            old,
            Lists.transform(candidates, each -> Spans.entity(each.id, Part.HEADER, Part.IN)),
            (version, index) -> spare(candidates.get(index), version, retained));
  }

  /** For a caller that reads the entity's history anyway. */
  static void spare(Candidate candidate, Version version, long retained) {
    boolean byUser = !Keys.part(version.getKey()).isCollectors() && !Remains.areIn(version);
    if (byUser && version.getStamp() > candidate.oldUpTo(retained)) {
      candidate.state = Candidate.State.KEPT;
    }
  }
}
