package org.branchgraph.core.catalog;

import com.google.common.primitives.Longs;
import com.google.protobuf.Int64Value;

/**
 * The branches on which the record of a sweep outlasts the entity's remains. Any backup of them may
 * come back as a merge's base, and the cluster does not know which backups still exist.
 */
public final class RecordedSweeps {
  /** Keyed by decimal branch id. */
  private static final CatalogTable<Int64Value> TABLE =
      new CatalogTable<>("sweeps-recorded", Int64Value.parser());

  private RecordedSweeps() {}

  /**
   * What the branch collects after this stamp keeps its remains, or else the record of its sweep.
   */
  public static long after(CatalogView catalog, int branch) {
    Int64Value row = catalog.get(TABLE, Integer.toString(branch));
    return row == null ? Long.MAX_VALUE : row.getValue();
  }

  /** Pruning cannot pass the present horizon without a catalog that has this update. */
  public static void begin(Catalog.Update update, Branch branch) {
    int id = branch.getId();
    if (!branch.getMirror() && after(update, id) == Long.MAX_VALUE) {
      long pruned =
          Longs.max(update.horizon(), Retention.horizon(update, id), branch.getRestoredAt());
      update.put(TABLE, Integer.toString(id), Int64Value.of(pruned));
    }
  }

  public static void forget(Catalog.Update update, int branch) {
    if (after(update, branch) != Long.MAX_VALUE) {
      update.remove(TABLE, Integer.toString(branch));
    }
  }
}
