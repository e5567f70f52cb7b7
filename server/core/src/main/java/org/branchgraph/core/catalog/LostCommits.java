package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/** The stamps at which a sync or backup may have carried commits that a revival has given up. */
public final class LostCommits {
  /** Keyed by the last stamp that surely lost nothing; the last one that was sent by then. */
  private static final Table<Int64Value> TABLE = new Table<>("lost-after", Int64Value.parser());

  /** Its one row has the highest stamp that was sent. */
  private static final Table<Int64Value> SENT = new Table<>("last-sent", Int64Value.parser());

  private LostCommits() {}

  public static void noteSent(Catalog.Update update, long stamp) {
    update.put(SENT, "", Int64Value.of(Math.max(stamp, lastSent(update))));
  }

  public static void after(Catalog.Update update, long kept) {
    long sent = lastSent(update);
    if (sent > kept) {
      update.put(TABLE, HexFormat.of().toHexDigits(kept), Int64Value.of(sent));
    }
  }

  private static long lastSent(CatalogView catalog) {
    Int64Value row = catalog.get(SENT, "");
    return row == null ? 0 : row.getValue();
  }

  /** Each is from above its key up to its value. */
  public static Map<Long, Long> ranges(CatalogView catalog) {
    Map<Long, Long> ranges = new TreeMap<>();
    catalog
        .rows(TABLE, "")
        .forEach((kept, sent) -> ranges.put(HexFormat.fromHexDigitsToLong(kept), sent.getValue()));
    return ranges;
  }

  public static boolean mayBeIn(CatalogView catalog, long stamp) {
    return isIn(ranges(catalog), stamp);
  }

  public static boolean isIn(Map<Long, Long> ranges, long stamp) {
    return ranges.entrySet().stream()
        .anyMatch(range -> range.getKey() < stamp && stamp <= range.getValue());
  }
}
