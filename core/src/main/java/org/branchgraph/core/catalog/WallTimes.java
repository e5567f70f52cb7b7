package org.branchgraph.core.catalog;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Stamps;

/**
 * Converts between stamps and what the machines' wall clocks showed. The two part ways when those
 * clocks jump, since the cluster's never goes back, nor leaps while it runs.
 */
public final class WallTimes {
  private static final Table<WallOffsets> TABLE = new Table<>("wall", WallOffsets.parser());
  private static final long TOLERANCE = 500 * Stamps.MILLISECOND;
  private static final int OFFSETS_MAX = 200;

  private final List<WallOffset> offsets;

  public WallTimes(CatalogView catalog) {
    WallOffsets row = catalog.get(TABLE, "");
    offsets = row == null ? List.of() : row.getOffsetsList();
  }

  public long toUnixMillis(long stamp) {
    return Stamps.toUnixMillis(stamp + offsetAt(stamp));
  }

  /** The last stamp that was issued by then. The time must be one that a stamp can hold. */
  public long stampAt(Instant time) {
    long wall = Stamps.fromUnixMicros(ChronoUnit.MICROS.between(Instant.EPOCH, time));
    long end = Long.MAX_VALUE;
    for (WallOffset each : offsets.reversed()) {
      if (wall - each.getOffset() >= each.getFrom()) {
        return Math.min(wall - each.getOffset(), end);
      }
      end = each.getFrom();
    }
    return Math.min(wall, end);
  }

  /** How far an offset that was just measured is from the recorded one; 0 if near enough. */
  public long errorOf(long measured) {
    return rounded(rounded(measured) - offsetAt(Long.MAX_VALUE));
  }

  /** The stamp must not be below that of an earlier call. */
  public void record(Catalog.Update update, long from, long measured) {
    List<WallOffset> all = new ArrayList<>(offsets);
    all.add(WallOffset.newBuilder().setFrom(from).setOffset(rounded(measured)).build());
    if (all.size() > OFFSETS_MAX) {
      // A drift leaves many small steps. The least of the older half goes.
      int least =
          IntStream.range(1, OFFSETS_MAX / 2)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      i ->
                          Math.abs(all.get(i + 1).getOffset() - all.get(i).getOffset())
                              + Math.abs(all.get(i).getOffset() - all.get(i - 1).getOffset())))
              .orElseThrow();
      all.remove(least);
    }
    update.put(TABLE, "", WallOffsets.newBuilder().addAllOffsets(all).build());
  }

  private long offsetAt(long stamp) {
    return offsets.reversed().stream()
        .filter(each -> each.getFrom() <= stamp)
        .mapToLong(WallOffset::getOffset)
        .findFirst()
        .orElse(0);
  }

  private static long rounded(long offset) {
    return Math.abs(offset) < TOLERANCE ? 0 : offset;
  }
}
