package org.branchgraph.core.sync.lineage;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.protobuf.Int64Value;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.branchgraph.api.Losses;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.Table;

/**
 * The stretches between two plans in which the cluster stopped or its catalog was revived. Only
 * then can it have gone back in time, so whatever was sent at such a stamp is of a lost history.
 * Like those of {@link LostCommits}, each range is from above its key up to its value.
 */
public final class Pauses {
  private static final Table<Int64Value> TABLE = new Table<>("pause", Int64Value.parser());

  private static final int KEPT = 1024;

  /** Every file of an export has them. */
  private static final int TOLD_IN_RUNS = 32;

  private final CatalogView catalog;
  private final NavigableMap<Long, Long> pauses = new TreeMap<>();
  private final Supplier<NavigableMap<Long, Long>> givenUp = Suppliers.memoize(this::findGivenUp);

  Pauses(CatalogView catalog) {
    this.catalog = catalog;
    catalog
        .rows(TABLE, "")
        .forEach((from, to) -> pauses.put(HexFormat.fromHexDigitsToLong(from), to.getValue()));
  }

  /** Records the one that a plan with this stamp ends, if any. 0 stands for a plan of mirrors. */
  public static Pauses endedBy(Catalog.Update update, long stamp, long era) {
    Pauses all = new Pauses(update.unguarded());
    if (LostCommits.isIn(all.pauses, stamp)) {
      throw UNAVAILABLE.because("another sync or backup has overtaken this one; try again");
    }
    SentLog log = new SentLog(update.unguarded());
    long last = log.lastStamp();
    if (stamp - 1 > last && !log.endsIn(era)) {
      all.pauses.put(last, stamp - 1);
      update.put(TABLE, HexFormat.of().toHexDigits(last), Int64Value.of(stamp - 1));
      if (all.pauses.size() > KEPT) {
        update.remove(TABLE, HexFormat.of().toHexDigits(all.pauses.pollFirstEntry().getKey()));
      }
    }
    return all;
  }

  /** A pause starts at a plan, and stays on record for longer. 0 if there is none. */
  long lastStartBefore(long stamp) {
    return Objects.requireNonNullElse(pauses.lowerKey(stamp), 0L);
  }

  boolean includes(long stamp) {
    return LostCommits.isIn(pauses, stamp);
  }

  /** Whether what a partner was sent at this stamp may have commits that this cluster lacks. */
  public boolean mayHaveLost(long stamp) {
    return LostCommits.isIn(doubted(KEPT), stamp);
  }

  /** As {@link #mayHaveLost}, for a partner to judge by. Revivals of shards are included. */
  public Map<Long, Long> doubtedAfter(long stamp) {
    Map<Long, Long> later = new TreeMap<>();
    withRevivals(doubted(TOLD_IN_RUNS))
        .forEach(
            (from, to) -> {
              if (to > stamp) {
                later.merge(Math.max(from, stamp), to, Math::max);
              }
            });
    return later;
  }

  /** The newest of the ranges. */
  public static Map<Long, Long> forRun(NavigableMap<Long, Long> ranges) {
    return newest(ranges, TOLD_IN_RUNS);
  }

  /** For a cluster that is restored from this one, and has no record of plans to judge by. */
  public Losses forBackup() {
    return Losses.newBuilder()
        .setCluster(Runs.cluster(catalog))
        .putAllPlans(withRevivals(new TreeMap<>(pauses)))
        .build();
  }

  /** The stamps at which a sync, export or backup can only be of a lost history. */
  public NavigableMap<Long, Long> givenUp() {
    return givenUp.get();
  }

  private NavigableMap<Long, Long> findGivenUp() {
    // Earlier releases kept no record, so the first pause may have their plans in it.
    long recordedAfter = Figure.REMAINS_SINCE.in(catalog);
    NavigableMap<Long, Long> certain = new TreeMap<>();
    pauses.forEach(
        (from, to) -> {
          if (recordedAfter != 0 && to > recordedAfter) {
            certain.put(Math.max(from, recordedAfter), to);
          }
        });
    return withRevivals(certain);
  }

  /** Those that {@link #givenUp} leaves out, wholly or in part, and that end after the stamp. */
  public Map<Long, Long> unrecordedAfter(long stamp) {
    long recordedAfter = Figure.REMAINS_SINCE.in(catalog);
    // A cluster that has always kept the record has it from stamp 1 on.
    return Maps.filterValues(
        recordedAfter == 0 ? pauses : pauses.headMap(recordedAfter - 1), to -> to > stamp);
  }

  /** So many pauses, of which the oldest then stands for all the time before it. */
  private NavigableMap<Long, Long> doubted(int most) {
    NavigableMap<Long, Long> ranges = newest(pauses, most);
    if (ranges.size() == most) {
      ranges.put(0L, ranges.pollFirstEntry().getValue());
    }
    return ranges;
  }

  private static NavigableMap<Long, Long> newest(NavigableMap<Long, Long> all, int most) {
    NavigableMap<Long, Long> ranges = new TreeMap<>();
    all.descendingMap().entrySet().stream()
        .limit(most)
        .forEach(range -> ranges.put(range.getKey(), range.getValue()));
    return ranges;
  }

  private NavigableMap<Long, Long> withRevivals(NavigableMap<Long, Long> ranges) {
    LostCommits.ranges(catalog).forEach((from, to) -> ranges.merge(from, to, Math::max));
    return ranges;
  }
}
