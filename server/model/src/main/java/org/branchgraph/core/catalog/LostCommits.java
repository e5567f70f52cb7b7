package org.branchgraph.core.catalog;

import com.google.common.base.Splitter;
import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;

/**
 * The stamps at which a sync or backup may have carried commits that a shard has lost, in a revival
 * or by a return to a copy that is older than the catalog.
 */
public final class LostCommits {
  /**
   * Keyed by the last stamp that surely lost nothing, and the shard's range of positions; the last
   * stamp that was sent by then. A key without a range stands for all positions.
   */
  private static final CatalogTable<Int64Value> TABLE =
      new CatalogTable<>("lost-after", Int64Value.parser());

  /** Its one row has the highest stamp that was sent. */
  private static final CatalogTable<Int64Value> SENT =
      new CatalogTable<>("last-sent", Int64Value.parser());

  private record Loss(long kept, long sent, long from, long to) {
    boolean includes(long stamp) {
      return kept < stamp && stamp <= sent;
    }

    boolean touches(int layer) {
      return Keys.firstPosition(layer) < to && Keys.firstPosition(layer + 1) > from;
    }
  }

  private LostCommits() {}

  public static void noteSent(Catalog.Update update, long stamp) {
    update.put(SENT, "", Int64Value.of(Math.max(stamp, lastSent(update))));
  }

  /** Records that each of the shards may lack what was sent after its stamp. */
  static void after(Catalog.Update update, Map<Shard, Long> kept) {
    kept.forEach((shard, stamp) -> after(update, shard, stamp));
    SentMarks.forget(update, kept.keySet());
  }

  private static void after(Catalog.Update update, Shard shard, long kept) {
    long sent = lastSent(update);
    if (sent > kept) {
      String key =
          LongStream.of(kept, shard.getFrom(), shard.getTo())
              .mapToObj(HexFormat.of()::toHexDigits)
              .collect(Collectors.joining("-"));
      update.put(TABLE, key, Int64Value.of(sent));
    }
  }

  static long lastSent(CatalogView catalog) {
    Int64Value row = catalog.get(SENT, "");
    return row == null ? 0 : row.getValue();
  }

  /** Each is from above its key up to its value. */
  public static Map<Long, Long> ranges(CatalogView catalog) {
    Map<Long, Long> ranges = new TreeMap<>();
    losses(catalog).forEach(loss -> ranges.merge(loss.kept(), loss.sent(), Math::max));
    return ranges;
  }

  public static boolean mayBeIn(CatalogView catalog, long stamp) {
    return isIn(ranges(catalog), stamp);
  }

  public static boolean isIn(Map<Long, Long> ranges, long stamp) {
    return ranges.entrySet().stream()
        .anyMatch(range -> range.getKey() < stamp && stamp <= range.getValue());
  }

  /** The same for one branch, which only the shards of its own and its ancestors' layers affect. */
  public static boolean mayBeIn(CatalogView catalog, int branch, long stamp) {
    return losses(catalog).anyMatch(loss -> loss.includes(stamp) && affects(catalog, loss, branch));
  }

  private static boolean affects(CatalogView catalog, Loss loss, int layer) {
    Branch branch = catalog.branch(layer);
    return branch == null
        || loss.touches(layer)
        || (branch.getParent() != 0 && affects(catalog, loss, branch.getParent()));
  }

  private static Stream<Loss> losses(CatalogView catalog) {
    return catalog.rows(TABLE, "").entrySet().stream()
        .map(row -> loss(row.getKey(), row.getValue().getValue()));
  }

  private static Loss loss(String key, long sent) {
    long[] parts =
        Splitter.on('-').splitToStream(key).mapToLong(HexFormat::fromHexDigitsToLong).toArray();
    return parts.length == 1
        ? new Loss(parts[0], sent, 0, Long.MAX_VALUE)
        : new Loss(parts[0], sent, parts[1], parts[2]);
  }
}
