package org.branchgraph.core.catalog;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.SentRanges.Marked;

/**
 * The stamp of the last sync in either direction, export or backup that each shard has logged. A
 * shard with an earlier one is older than the catalog. They are kept by position, so that they
 * outlast splits.
 */
public final class SentMarks {
  /** Keyed by all three numbers, so that marks which are raised side by side never conflict. */
  private static final CatalogTable<Marked> TABLE =
      new CatalogTable<>("sent-mark", Marked.parser());

  private final RangeMap<Long, Long> marks = TreeRangeMap.create();

  public SentMarks(CatalogView catalog) {
    this(catalog.rows(TABLE, "").values().stream());
  }

  /** Where rows overlap, the highest counts. */
  private SentMarks(Stream<Marked> rows) {
    rows.sorted(Comparator.comparingLong(Marked::getStamp))
        .forEach(row -> marks.put(positions(row), row.getStamp()));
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
    List<Marked> raised = rows(positions(shards), stamp);
    raised.forEach(row -> update.put(TABLE, key(row), row));
    Collection<Marked> known = update.unguarded().rows(TABLE, "").values();
    SentMarks next = new SentMarks(Stream.concat(known.stream(), raised.stream()));
    known.stream().filter(next::hides).forEach(row -> update.remove(TABLE, key(row)));
  }

  private boolean hides(Marked row) {
    return !marks.subRangeMap(positions(row)).asMapOfRanges().containsValue(row.getStamp());
  }

  static void forget(Catalog.Update update, Collection<Shard> shards) {
    RangeSet<Long> lost = positions(shards);
    for (Marked row : update.rows(TABLE, "").values()) {
      if (lost.intersects(positions(row))) {
        update.remove(TABLE, key(row));
        rows(lost.complement().subRangeSet(positions(row)), row.getStamp())
            .forEach(rest -> update.put(TABLE, key(rest), rest));
      }
    }
  }

  private static List<Marked> rows(RangeSet<Long> positions, long stamp) {
    Marked.Builder row = Marked.newBuilder().setStamp(stamp);
    return positions.asRanges().stream()
        .map(range -> row.setFrom(range.lowerEndpoint()).setTo(range.upperEndpoint()).build())
        .toList();
  }

  private static String key(Marked row) {
    return row.getFrom() + "-" + row.getTo() + "-" + row.getStamp();
  }

  private static RangeSet<Long> positions(Collection<Shard> shards) {
    return TreeRangeSet.create(shards.stream().map(SentMarks::positions).toList());
  }

  private static Range<Long> positions(Marked row) {
    return Range.closedOpen(row.getFrom(), row.getTo());
  }

  private static Range<Long> positions(Shard shard) {
    return Range.closedOpen(shard.getFrom(), shard.getTo());
  }
}
