package org.branchgraph.core.catalog;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/** The revivals of shards or of the catalog that this history of the cluster has come through. */
public final class RevivalLog {
  /** Keyed by their place in the order, in hexadecimal digits. */
  public static final CatalogTable<RevivalRecord> TABLE =
      new CatalogTable<>("revival", RevivalRecord.parser());

  private RevivalLog() {}

  /** Oldest first. */
  public static List<RevivalRecord> all(CatalogView view) {
    List<RevivalRecord> recorded = List.copyOf(view.rows(TABLE, "").values());
    Shard group = view.get(CatalogTable.CATALOG_GROUP, "0");
    // Earlier releases recorded only the number of the catalog's last revival.
    return recorded.isEmpty() && group != null && group.getRevival() != 0
        ? List.of(RevivalRecord.newBuilder().setId(group.getRevival()).build())
        : recorded;
  }

  public static List<Long> ids(CatalogView view) {
    return all(view).stream().map(RevivalRecord::getId).toList();
  }

  public static RevivalRecord.Builder newRecord(RandomGenerator random) {
    return RevivalRecord.newBuilder().setId(random.nextLong() | 1);
  }

  public static void add(Catalog.Update update, RevivalRecord revival) {
    List<RevivalRecord> all = new ArrayList<>(all(update));
    all.add(revival);
    for (int place = 0; place < all.size(); place++) {
      update.put(TABLE, HexFormat.of().toHexDigits(place), all.get(place));
    }
  }
}
