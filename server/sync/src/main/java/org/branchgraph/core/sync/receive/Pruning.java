package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Pruned;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.sync.lineage.Copies;

/** Deletes mirrors for their source, apart from those that the partner has tagged or protected. */
public record Pruning(Caller caller, String origin, long now) {
  private static final int MIRRORS_MAX = 1000;

  public Pruned prune(Catalog.Update update, List<HeldBranch> mirrors) {
    if (mirrors.size() > MIRRORS_MAX) {
      throw INVALID_ARGUMENT.because("prune at most 1,000 mirrors in a call");
    }
    Revoked.guardAgainst(update, caller.token());
    Pruned.Builder pruned = Pruned.newBuilder();
    for (HeldBranch listed : mirrors) {
      String name = origin + "/" + listed.getName();
      Branch branch = update.branchNamed(name);
      if (branch == null) {
        // The reply to an earlier try may have been lost.
        pruned.addDeleted(name);
      } else if (Copies.at(update, branch.getId()) instanceof Copies.Held mirror
          && isAsListed(mirror, listed)
          && mayGo(update, branch)) {
        Copies.prune(update, mirror, now);
        pruned.addDeleted(name);
      } else {
        pruned.addKept(name);
      }
    }
    return pruned.build();
  }

  private static boolean isAsListed(Copies.Held mirror, HeldBranch listed) {
    return mirror.copy().getSource().equals(listed.getBranch())
        && listed.getPublishedList().contains(mirror.last());
  }

  private static boolean mayGo(Catalog.Update update, Branch mirror) {
    return mirror.getWritersCount() == 0
        && update.rows(CatalogTable.PINS, mirror.getId() + Pins.TAG).isEmpty();
  }
}
