package org.branchgraph.core.catalog;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The revivals that this catalog has come through, and which folders took part in each. */
public final class CatalogRevivals {
  /** Keyed by their place in the order, in hexadecimal digits. */
  public static final Table<CatalogRevival> TABLE =
      new Table<>("catalog-revival", CatalogRevival.parser());

  private CatalogRevivals() {}

  /** Oldest first. */
  public static List<CatalogRevival> all(CatalogView view) {
    List<CatalogRevival> recorded = List.copyOf(view.rows(TABLE, "").values());
    Shard group = view.get(Table.CATALOG_GROUP, "0");
    // Earlier releases recorded only the number of their last revival.
    return recorded.isEmpty() && group != null && group.getRevival() != 0
        ? List.of(CatalogRevival.newBuilder().setId(group.getRevival()).build())
        : recorded;
  }

  public static List<Long> ids(CatalogView view) {
    return all(view).stream().map(CatalogRevival::getId).toList();
  }

  public static void add(Catalog.Update update, CatalogRevival revival) {
    List<CatalogRevival> all = new ArrayList<>(all(update));
    all.add(revival);
    for (int place = 0; place < all.size(); place++) {
      update.put(TABLE, HexFormat.of().toHexDigits(place), all.get(place));
    }
  }
}
