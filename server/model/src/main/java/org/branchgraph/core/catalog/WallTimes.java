package org.branchgraph.core.catalog;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;

/**
 * Converts between stamps and what the machines' wall clocks showed. The two part ways when those
 * clocks jump, since the cluster's never goes back, nor leaps while it runs. It then drifts towards
 * them, so their difference is kept as a line with steps and slopes.
 */
public final class WallTimes {
  private static final CatalogTable<WallOffsets> TABLE =
      new CatalogTable<>("wall", WallOffsets.parser());

  /** About as well as the nodes' clocks agree. */
  private static final long TOLERANCE = 20 * Stamps.MILLISECOND;

  private static final int OFFSETS_MAX = 200;

  /** More than the clock drifts between two readings. */
  private static final long JUMP_MIN = 100 * Stamps.MILLISECOND;

  /** The catalog's leader reads the wall clocks at least this often, on up to 1,000 nodes. */
  private static final long NOTICED_WITHIN = 11 * Stamps.SECOND;

  private final List<WallOffset> offsets;

  public WallTimes(CatalogView catalog) {
    WallOffsets row = catalog.get(TABLE, "");
    offsets = row == null ? List.of() : row.getOffsetsList();
  }

  /** The first time for which {@link #stampAt} holds the stamp. */
  public long firstUnixMicrosWith(long stamp) {
    return Stamps.firstUnixMicrosWith(stamp + offsetAt(stamp));
  }

  public long toUnixMillis(long stamp) {
    return Stamps.toUnixMillis(stamp + offsetAt(stamp));
  }

  /**
   * The last stamp that was issued by then. The time must be one that a stamp can hold, and is
   * refused if it is too near a jump to tell on which side it lies.
   */
  public long stampAt(Instant time) {
    long wall = Stamps.fromUnixMicros(ChronoUnit.MICROS.between(Instant.EPOCH, time));
    long end = Long.MAX_VALUE;
    for (int i = offsets.size() - 1; i >= 0; i--) {
      WallOffset each = offsets.get(i);
      long start = start(each);
      long firstWall = start + offsetBefore(offsets, i);
      long lastWall = each.getFrom() + each.getOffset();
      if (wall > each.getDoubtfulFrom() && wall < each.getDoubtfulTo()) {
        throw Failure.Kind.INVALID_ARGUMENT.because(
            "the cluster's wall clocks jumped near %s, so no stamp is known for it; give a stamp, or a time up to %s or from %s"
                .formatted(
                    time,
                    Instant.ofEpochMilli(Stamps.toUnixMillis(each.getDoubtfulFrom())),
                    Instant.ofEpochMilli(Stamps.toUnixMillis(each.getDoubtfulTo()) + 1)));
      } else if (wall >= lastWall) {
        return Math.min(wall - each.getOffset(), end);
      } else if (wall >= firstWall) {
        return interpolate(wall, firstWall, lastWall, start, each.getFrom());
      }
      end = start;
    }
    return Math.min(wall, end);
  }

  /** How far an offset that was just measured is from the recorded one; 0 if near enough. */
  public long errorOf(long measured) {
    long error = measured - offsetAt(Long.MAX_VALUE);
    return Math.abs(error) < TOLERANCE ? 0 : error;
  }

  /** Records an offset that was not yet known at the last heartbeat. */
  public void record(Catalog.Update update, long lastBeat, long now, long after) {
    long before = offsetAt(Long.MAX_VALUE);
    long earliest = lastBeat - NOTICED_WITHIN;
    WallOffset.Builder next = WallOffset.newBuilder().setFrom(now).setOffset(after);
    if (lastBeat != 0 && Math.abs(after - before) > JUMP_MIN) {
      // In doubt a stamp is shown with the earlier of its two times.
      next.setFrom(after < before ? lastBeat : now)
          .setDoubtfulFrom(earliest + Math.min(before, after))
          .setDoubtfulTo(now + after);
    } else if (lastBeat != 0) {
      next.setDriftFrom(Math.max(earliest, offsets.isEmpty() ? 0 : offsets.getLast().getFrom()));
    }
    List<WallOffset> all = new ArrayList<>(offsets);
    all.add(next.build());
    if (all.size() > OFFSETS_MAX) {
      int first =
          IntStream.range(0, OFFSETS_MAX - 1)
              .boxed()
              .min(Comparator.comparingLong(i -> errorOfJoining(all, i)))
              .orElseThrow();
      all.set(first, joined(all, first));
      all.remove(first + 1);
    }
    update.put(TABLE, "", WallOffsets.newBuilder().addAllOffsets(all).build());
  }

  /** One drift in place of two changes. What it can no longer tell is in doubt. */
  private static WallOffset joined(List<WallOffset> all, int first) {
    WallOffset earlier = all.get(first);
    WallOffset later = all.get(first + 1);
    WallOffset.Builder both = later.toBuilder().setDriftFrom(start(earlier));
    long error = errorOfJoining(all, first);
    if (error > 2 * TOLERANCE || earlier.getDoubtfulTo() != 0 || later.getDoubtfulTo() != 0) {
      long from = start(earlier) + Math.min(offsetBefore(all, first), earlier.getOffset());
      long to = later.getFrom() + later.getOffset();
      both.setDoubtfulFrom(earlier.getDoubtfulTo() == 0 ? from : earlier.getDoubtfulFrom())
          .setDoubtfulTo(Math.max(to, later.getDoubtfulTo()));
    }
    return both.build();
  }

  private static long errorOfJoining(List<WallOffset> all, int first) {
    WallOffset earlier = all.get(first);
    WallOffset later = all.get(first + 1);
    long before = offsetBefore(all, first);
    return LongStream.of(earlier.getFrom(), start(later))
        .map(at -> interpolate(at, start(earlier), later.getFrom(), before, later.getOffset()))
        .map(offset -> Math.abs(offset - earlier.getOffset()))
        .reduce(0, Math::max);
  }

  private long offsetAt(long stamp) {
    for (int i = offsets.size() - 1; i >= 0; i--) {
      WallOffset each = offsets.get(i);
      if (stamp >= start(each)) {
        return interpolate(
            stamp, start(each), each.getFrom(), offsetBefore(offsets, i), each.getOffset());
      }
    }
    return 0;
  }

  private static long start(WallOffset change) {
    return change.getDriftFrom() == 0 ? change.getFrom() : change.getDriftFrom();
  }

  private static long offsetBefore(List<WallOffset> all, int index) {
    return index == 0 ? 0 : all.get(index - 1).getOffset();
  }

  /** The value at {@code x} of a line between two points, which stays level after the second. */
  private static long interpolate(long x, long x0, long x1, long y0, long y1) {
    return x >= x1 ? y1 : y0 + (long) ((double) (x - x0) / (x1 - x0) * (y1 - y0));
  }
}
