package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;
import java.util.Map;
import java.util.TreeMap;

/**
 * The holds of large merges that revived shards still have. The survivor may have missed the end of
 * such a merge, and then no job is left that would release its target.
 */
public final class StrayHolds {
  /** Keyed by the target's decimal id: the hold's epoch. */
  private static final CatalogTable<Int64Value> TABLE =
      new CatalogTable<>("stray-holds", Int64Value.parser());

  private StrayHolds() {}

  /** Releasing a hold releases all earlier ones, so only the last is kept. */
  public static void note(Catalog.Update update, int layer, long epoch) {
    Int64Value known = update.get(TABLE, Integer.toString(layer));
    if (known == null || known.getValue() < epoch) {
      update.put(TABLE, Integer.toString(layer), Int64Value.of(epoch));
    }
  }

  /** The epochs, by layer. */
  public static Map<Integer, Long> all(CatalogView catalog) {
    Map<Integer, Long> holds = new TreeMap<>();
    catalog
        .rows(TABLE, "")
        .forEach((layer, epoch) -> holds.put(Integer.parseInt(layer), epoch.getValue()));
    return holds;
  }

  public static void forget(Catalog.Update update, int layer, long epoch) {
    if (Int64Value.of(epoch).equals(update.get(TABLE, Integer.toString(layer)))) {
      update.remove(TABLE, Integer.toString(layer));
    }
  }
}
