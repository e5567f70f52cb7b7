package org.branchgraph.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Room;

/**
 * Gives back the space of dead content. It counts what is alive in the packs that may have lost
 * some, and moves that out of the deadest. So it writes in proportion to what it frees.
 *
 * <p>Only new packs get new places. So a pack that no place names at one moment is dead for good.
 */
final class Repacker {
  private static final double DEAD_SHARE_MAX = 1 / 3.0;
  private static final double DEAD_SHARE_MAX_ON_LOW_DISK = 0.1;
  private static final int FREE_BYTES_PER_MOVED = 2;

  /** A round reads all places around its packs, and frees nothing before its end. */
  private static final int FULL_PACKS_PER_ROUND = 16;

  /** The write buffer waits while a step's moves are checked. */
  private static final int MOVES_PER_STEP = 16_384;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Move(byte[] key, Place from, Place to) {}

  private final DiskColumns columns;
  private final Supplier<Room> room;
  private final Upkeep upkeep;
  private final Runnable onNewTier;

  Repacker(DiskColumns columns, Supplier<Room> room, Upkeep upkeep, Runnable onNewTier) {
    this.columns = columns;
    this.room = room;
    this.upkeep = upkeep;
    this.onNewTier = onNewTier;
  }

  /** Returns false if it stopped for want of room. */
  synchronized boolean run() throws IOException {
    count(columns.packs.all().stream().filter(pack -> pack.mayHaveShrunk).toList());
    columns.remove(columns.packs.all().stream().filter(pack -> pack.liveBytes == 0).toList());
    columns.flush();
    for (List<Pack> due = due(); !due.isEmpty(); due = due()) {
      List<Pack> round = thoseWithRoom(due);
      if (round.isEmpty()) {
        return false;
      }
      Set<Long> numbers = round.stream().map(p -> p.file.number()).collect(Collectors.toSet());
      for (Interval keys : keysOf(round)) {
        for (Interval left = keys; !left.isEmpty(); ) {
          left = step(numbers, left);
        }
      }
      columns.remove(round);
      columns.flush();
    }
    return true;
  }

  private void count(List<Pack> packs) {
    // First, so that a loss which the count misses marks them again.
    packs.forEach(pack -> pack.mayHaveShrunk = false);
    Runnable rests = upkeep.rests(() -> false);
    Map<Long, Long> liveBytes = new HashMap<>();
    for (Interval keys : keysOf(packs)) {
      try (SourceCursor places = placesAmong(keys)) {
        for (; places.valid(); places.next()) {
          if (Place.decode(places.value()) instanceof Place place) {
            liveBytes.merge(place.pack(), (long) place.length(), Long::sum);
          }
          rests.run();
        }
      }
    }
    packs.forEach(pack -> pack.liveBytes = liveBytes.getOrDefault(pack.file.number(), 0L));
  }

  /** The deadest first. */
  private List<Pack> due() {
    double deadShareMax = room.get().isLow() ? DEAD_SHARE_MAX_ON_LOW_DISK : DEAD_SHARE_MAX;
    return columns.packs.all().stream()
        .filter(pack -> pack.deadShare() > deadShareMax)
        .sorted(Comparator.comparingDouble(Pack::deadShare).reversed())
        .toList();
  }

  private List<Pack> thoseWithRoom(List<Pack> due) {
    long allowed = room.get().freeBytes() / FREE_BYTES_PER_MOVED;
    List<Pack> round = new ArrayList<>();
    long bytes = 0;
    for (Pack pack : due) {
      if (bytes < FULL_PACKS_PER_ROUND * columns.tableBytes && bytes + pack.liveBytes <= allowed) {
        bytes += pack.liveBytes;
        round.add(pack);
      }
    }
    return round;
  }

  /** Disjoint, and in order. */
  private static List<Interval> keysOf(List<Pack> packs) {
    List<Interval> joined = new ArrayList<>();
    packs.stream()
        .map(pack -> pack.file.keys())
        .sorted(Comparator.comparing(Interval::from, Arrays::compareUnsigned))
        .forEach(
            keys ->
                joined.add(
                    !joined.isEmpty() && joined.getLast().overlaps(keys)
                        ? joined.removeLast().span(keys)
                        : keys));
    return joined;
  }

  /** Moves some content out of the packs, and returns the keys that are left. */
  private Interval step(Set<Long> packs, Interval keys) throws IOException {
    Runnable rests = upkeep.rests(() -> false);
    List<Move> moves = new ArrayList<>();
    try (NewFiles.Writer writer = new NewFiles.Writer(columns, Long.MAX_VALUE);
        SourceCursor places = placesAmong(keys)) {
      for (long bytes = 0;
          places.valid() && bytes < columns.tableBytes && moves.size() < MOVES_PER_STEP;
          places.next()) {
        if (Place.decode(places.value()) instanceof Place from && packs.contains(from.pack())) {
          byte[] packed = columns.packs.reader.readUnchecked(from);
          moves.add(new Move(places.key(), from, writer.packs.move(places.key(), packed, from)));
          bytes += packed.length;
        }
        rests.run();
      }
      if (!moves.isEmpty()) {
        writer.packs.finish();
        enter(moves, keys, writer);
        onNewTier.run();
      }
      return keys.startingAt(places.valid() ? places.key() : keys.to());
    }
  }

  /** What has been erased or replaced since it was copied stays so. */
  private void enter(List<Move> moves, Interval keys, NewFiles.Writer writer) throws IOException {
    synchronized (columns) {
      boolean lostAny = false;
      try (SourceCursor now = placesAmong(keys)) {
        for (Move move : moves) {
          now.seek(move.key());
          if (now.valid() && move.from().equals(Place.decode(now.value()))) {
            writer.places.add(move.key(), move.to().encode());
          } else {
            lostAny = true;
          }
        }
      }
      columns.add(List.of(), writer.finish(), _ -> {});
      if (lostAny) {
        columns.packs.noteErased(keys);
      }
    }
  }

  private SourceCursor placesAmong(Interval keys) {
    SourceCursor places = new SourceCursor();
    try {
      columns.readPlaces(keys.in(Column.CONTENT), places);
      places.start();
      return places;
    } catch (RuntimeException | Error e) {
      places.close();
      throw e;
    }
  }
}
