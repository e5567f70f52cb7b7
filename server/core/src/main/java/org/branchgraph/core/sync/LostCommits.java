package org.branchgraph.core.sync;

import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Table;

/** The stamps at which a sync or backup may have carried commits that a revival has given up. */
public final class LostCommits {
  /** Keyed by the last stamp that surely lost nothing; the last one that was sent by then. */
  private static final Table<Int64Value> TABLE = new Table<>("lost-after", Int64Value.parser());

  private LostCommits() {}

  public static void after(Catalog.Update update, long kept) {
    long sent = SentLog.newest(update);
    if (sent > kept) {
      update.put(TABLE, HexFormat.of().toHexDigits(kept), Int64Value.of(sent));
    }
  }

  static boolean mayBeIn(CatalogView catalog, long stamp) {
    return catalog.rows(TABLE, "").entrySet().stream()
        .anyMatch(
            row ->
                HexFormat.fromHexDigitsToLong(row.getKey()) < stamp
                    && stamp <= row.getValue().getValue());
  }
}
