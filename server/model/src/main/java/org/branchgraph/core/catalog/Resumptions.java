package org.branchgraph.core.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's record of the shards that have entered the clock's era. Any other may have run on
 * after the rest had stopped, and so have old commits above the present time.
 */
public final class Resumptions {
  private static final CatalogTable<Resumption> TABLE =
      new CatalogTable<>("resumption", Resumption.parser());

  private static final CatalogTable<Comparison> COMPARISON =
      new CatalogTable<>("comparison", Comparison.parser());

  private Resumptions() {}

  /** Null unless the shards have been compared in part, in that era. */
  public static @Nullable Comparison comparison(CatalogView catalog, long era) {
    return catalog.get(COMPARISON, "") instanceof Comparison row && row.getEra() == era
        ? row
        : null;
  }

  public static void record(Catalog.Update update, Comparison comparison) {
    update.put(COMPARISON, "", comparison);
  }

  /** Null until the first is recorded. */
  public static @Nullable Resumption last(CatalogView catalog) {
    return catalog.get(TABLE, "");
  }

  public static void record(Catalog.Update update, Resumption resumption) {
    update.put(TABLE, "", resumption);
  }

  /** The layer's shards that the record does not have in this era. */
  public static List<Shard> lacking(Resumption record, long era, CatalogView catalog, int layer) {
    if (record.getEra() != era) {
      return catalog.shardsOf(layer);
    }
    return record.getAwaitedCount() == 0
        ? List.of()
        : catalog.shardsOf(layer).stream()
            .filter(shard -> record.getAwaitedList().contains(shard.getId()))
            .toList();
  }
}
