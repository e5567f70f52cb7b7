package org.branchgraph.core.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The catalog's record of the shards that have entered the clock's era. Any other may have run on
 * after the rest had stopped, and so have old commits above the present time.
 */
public final class Resumptions {
  private static final Table<Resumption> TABLE = new Table<>("resumption", Resumption.parser());

  private Resumptions() {}

  /** Null until the first is recorded. */
  public static @Nullable Resumption last(CatalogView catalog) {
    return catalog.get(TABLE, "");
  }

  public static void record(Catalog.Update update, Resumption resumption) {
    update.put(TABLE, "", resumption);
  }

  /** Whether the record has all of the layer's shards in this era. */
  public static boolean covers(Resumption resumption, long era, CatalogView catalog, int layer) {
    return resumption.getEra() == era
        && (resumption.getAwaitedCount() == 0
            || catalog.shardsOf(layer).stream()
                .noneMatch(shard -> resumption.getAwaitedList().contains(shard.getId())));
  }
}
