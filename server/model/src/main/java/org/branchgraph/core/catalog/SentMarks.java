package org.branchgraph.core.catalog;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.Collection;

/**
 * The stamp of the last sync in either direction, export or backup that each shard has logged. A
 * shard with an earlier one is older than the catalog. They are kept by position, so that they
 * outlast splits.
 */
public final class SentMarks {
  private static final Table<SentRanges> TABLE = new Table<>("sent-marks", SentRanges.parser());

  private final RangeMap<Long, Long> marks = TreeRangeMap.create();

  public SentMarks(CatalogView catalog) {
    if (catalog.get(TABLE, "") instanceof SentRanges row) {
      for (SentRanges.Marked each : row.getRangesList()) {
        marks.put(Range.closedOpen(each.getFrom(), each.getTo()), each.getStamp());
      }
    }
  }

  public long expectedOf(Shard shard) {
    return marks.subRangeMap(positions(shard)).asMapOfRanges().values().stream()
        .reduce(0L, Math::max);
  }

  public long last() {
    return marks.asMapOfRanges().values().stream().reduce(0L, Math::max);
  }

  /** The shards must have logged the stamp. */
  public static void raise(Catalog.Update update, Collection<Shard> shards, long stamp) {
    SentMarks next = new SentMarks(update);
    for (Shard shard : shards) {
      next.marks.putCoalescing(positions(shard), Math.max(stamp, next.expectedOf(shard)));
    }
    next.store(update);
  }

  static void forget(Catalog.Update update, Collection<Shard> shards) {
    SentMarks next = new SentMarks(update);
    shards.forEach(shard -> next.marks.remove(positions(shard)));
    next.store(update);
  }

  private void store(Catalog.Update update) {
    SentRanges.Builder row = SentRanges.newBuilder();
    marks
        .asMapOfRanges()
        .forEach(
            (range, stamp) ->
                row.addRangesBuilder()
                    .setFrom(range.lowerEndpoint())
                    .setTo(range.upperEndpoint())
                    .setStamp(stamp));
    update.put(TABLE, "", row.build());
  }

  private static Range<Long> positions(Shard shard) {
    return Range.closedOpen(shard.getFrom(), shard.getTo());
  }
}
