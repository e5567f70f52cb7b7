package org.branchgraph.core.compare;

import com.google.common.base.Splitter;
import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's pin of a snapshot that is merged into the target.
 *
 * @param mergedAt the target's stamp from which it holds the snapshot; 0 while the merge is
 *     undecided, and for the pins of release 0.1.0
 */
public record BasePin(int source, long stamp, int target, long mergedAt) {
  /** Keyed as the pin is. */
  private static final CatalogTable<Int64Value> MERGED_AT =
      new CatalogTable<>("merged-at", Int64Value.parser());

  public static @Nullable BasePin in(CatalogView catalog, String key) {
    Pin row = catalog.get(CatalogTable.PINS, key);
    if (row == null || !Pins.isOwnedBy(key, Pins.MERGE)) {
      return null;
    }
    int target = Integer.parseInt(Splitter.on('/').splitToList(key).get(2));
    Int64Value at = catalog.get(MERGED_AT, key);
    return new BasePin(row.getBranch(), row.getStamp(), target, at == null ? 0 : at.getValue());
  }

  public static List<BasePin> all(CatalogView catalog) {
    return catalog.rows(CatalogTable.PINS, "").keySet().stream()
        .map(key -> in(catalog, key))
        .filter(Objects::nonNull)
        .toList();
  }

  /** How the keys of all pins from one branch to another begin. */
  public static String pair(int source, int target) {
    return source + Pins.MERGE + target + "/";
  }

  public String key() {
    return pair(source, target) + HexFormat.of().toHexDigits(stamp);
  }

  public void put(Catalog.Update update) {
    update.put(CatalogTable.PINS, key(), Pins.of(source, stamp));
    update.put(MERGED_AT, key(), Int64Value.of(mergedAt));
  }

  public void remove(Catalog.Update update) {
    update.remove(CatalogTable.PINS, key());
    update.remove(MERGED_AT, key());
  }
}
