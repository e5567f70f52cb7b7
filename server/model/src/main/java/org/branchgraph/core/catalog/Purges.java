package org.branchgraph.core.catalog;

import java.util.List;

/** A purge is stored as a deletion that is older than any horizon. */
public final class Purges {
  private static final long DELETED_AT = 1;

  private Purges() {}

  /** Takes the branch's whole line. */
  public static void purge(Catalog.Update update, Branch branch) {
    for (Branch each : Rebases.lines(update.unguarded(), List.of(branch))) {
      update.put(each.toBuilder().setDeletedAt(DELETED_AT).clearTagHolders());
    }
    callForBurial(update);
  }

  public static boolean covers(Branch branch) {
    return branch.getDeletedAt() == DELETED_AT;
  }

  /** Has the collector erase what it can, without waiting for the horizon to rise. */
  public static void callForBurial(Catalog.Update update) {
    Figure.PURGES.set(update, Figure.PURGES.in(update) + 1);
  }
}
