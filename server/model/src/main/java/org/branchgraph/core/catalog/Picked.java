package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;

/**
 * The branches that have given or taken a cherry-pick. That pins no base, so only this tells
 * pruning that they share entities, whose remains later merges need.
 */
public final class Picked {
  /** Keyed by decimal branch id. */
  private static final CatalogTable<Int64Value> TABLE =
      new CatalogTable<>("picked", Int64Value.parser());

  private Picked() {}

  /** No pick of the branch is later than this stamp; 0 if it has had none. */
  public static long until(CatalogView catalog, int branch) {
    Int64Value row = catalog.get(TABLE, Integer.toString(branch));
    return row == null ? 0 : row.getValue();
  }

  public static void note(Catalog.Update update, int branch, long until) {
    if (until > until(update, branch)) {
      update.put(TABLE, Integer.toString(branch), Int64Value.of(until));
    }
  }

  public static void forget(Catalog.Update update, int branch) {
    if (until(update, branch) != 0) {
      update.remove(TABLE, Integer.toString(branch));
    }
  }
}
