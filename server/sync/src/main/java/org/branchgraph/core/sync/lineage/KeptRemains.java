package org.branchgraph.core.sync.lineage;

import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.compare.BasePin;

/**
 * Says which {@code Remains} a mirror must keep for later merges. That depends on the source's
 * other branches, which the mirror cannot see, so the source tells it.
 */
final class KeptRemains {
  private KeptRemains() {}

  /** Pruning spares no remains of the branch's sweeps up to this stamp. */
  static long after(CatalogView catalog, Branch branch) {
    if (branch.getParent() != 0 || Pins.hold(catalog, branch.getId(), branch.getRestoredAt())) {
      return 0;
    }
    long oldest =
        branch.getMirror()
            ? branch.getDescent().getRemainsKeptAfter()
            : Retention.horizon(catalog, branch.getId());
    for (Branch fork :
        catalog.branches().filter(each -> each.getParent() == branch.getId()).toList()) {
      oldest = Math.min(oldest, fork.getForkedAt());
    }
    for (Pin pin : Pins.on(catalog, branch.getId()).values()) {
      oldest = Math.min(oldest, pin.getStamp());
    }
    boolean mergedWithOtherTrunk =
        BasePin.all(catalog).stream()
            .map(
                pin ->
                    Set.copyOf(List.of(trunk(catalog, pin.source()), trunk(catalog, pin.target()))))
            .anyMatch(trunks -> trunks.size() > 1 && trunks.contains(branch.getId()));
    return mergedWithOtherTrunk ? 0 : oldest;
  }

  private static int trunk(CatalogView catalog, int id) {
    Branch branch = catalog.branch(id);
    while (branch != null && branch.getParent() != 0) {
      branch = catalog.branch(branch.getParent());
    }
    return branch == null ? id : branch.getId();
  }
}
