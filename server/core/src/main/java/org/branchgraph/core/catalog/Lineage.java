package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import java.util.SortedMap;
import org.branchgraph.core.log.Epochs;

/**
 * The revivals that a catalog has come through, each named by its time. Two that knew nothing of
 * each other reach the same versions, and only this tells their catalogs apart. The later one is
 * the operator's last word.
 */
public final class Lineage {
  /** Keyed by the revival's stamp in hexadecimal. The value is the version that it went on from. */
  private static final Table<Int64Value> TABLE = new Table<>("lineage", Int64Value.parser());

  private Lineage() {}

  /** The stamp of the last revival, or 0. Those of earlier releases left none. */
  public static long of(CatalogView view) {
    SortedMap<String, Int64Value> revivals = view.rows(TABLE, "");
    return revivals.isEmpty() ? 0 : HexFormat.fromHexDigitsToLong(revivals.lastKey());
  }

  static void extend(Catalog.Update update, long now) {
    update.put(TABLE, keyOf(Math.max(now, of(update) + 1)), Int64Value.of(update.version()));
  }

  /** Whether the catalog of a later lineage has come through every revival of the earlier. */
  static boolean continues(CatalogView later, CatalogView earlier) {
    SortedMap<String, Int64Value> revivals = later.rows(TABLE, "");
    return of(earlier) == 0
        ? !Epochs.isOfLater(earlier.version(), revivals.firstEntry().getValue().getValue())
        : revivals.containsKey(keyOf(of(earlier)));
  }

  private static String keyOf(long stamp) {
    return HexFormat.of().toHexDigits(stamp);
  }
}
