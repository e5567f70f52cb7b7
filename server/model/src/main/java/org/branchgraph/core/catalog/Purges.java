package org.branchgraph.core.catalog;

import com.google.common.collect.Iterables;
import java.util.List;

/** A purge is stored as a deletion that is older than any horizon. */
public final class Purges {
  private static final long DELETED_AT = 1;

  private Purges() {}

  /** Takes the branch's whole line, and the copies that a restore made only for it. */
  public static void purge(Catalog.Update update, Branch branch) {
    List<Branch> line = List.copyOf(Rebases.lines(update.unguarded(), List.of(branch)));
    for (Branch each : Iterables.concat(line, RestoredCopies.onlyUnder(update.unguarded(), line))) {
      update.put(each.toBuilder().setDeletedAt(DELETED_AT).clearTagHolders());
    }
    callForBurial(update);
  }

  public static boolean covers(BranchOrBuilder branch) {
    return branch.getDeletedAt() == DELETED_AT;
  }

  /** Has the collector erase what it can, without waiting for the horizon to rise. */
  public static void callForBurial(Catalog.Update update) {
    CatalogScalar.PURGES.set(update, CatalogScalar.PURGES.in(update) + 1);
  }
}
