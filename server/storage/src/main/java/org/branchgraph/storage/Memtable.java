package org.branchgraph.storage;

import static java.util.Arrays.compareUnsigned;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.PackedContent;

/**
 * Recent batches in a {@link ChangeLog}. A write only appends, and a read of one position follows a
 * hash chain. Key order comes later and in bulk: the changes are sorted in segments, by a thread in
 * the background or by a reader that finds too many unsorted. Readers see a batch whole or not at
 * all, and one thread at a time appends.
 */
final class Memtable extends Shared {
  /** A position with a longer chain is looked up in the segments. */
  private static final int CHAIN_STEPS_MAX = 48;

  /** A reader sorts so many changes for itself alone. */
  private static final int UNSORTED_MAX = 1024;

  /** Once readers have sorted so many alone, sorting once for all costs less than going on. */
  private static final int SORTED_ALONE_MAX = 128 << 10;

  /** Sorting this many takes a few milliseconds, which a lane may have to wait. */
  private static final int SEGMENT_CHANGES = 32 << 10;

  /** Every read looks at each of them. */
  private static final int CLEARS_MAX = 512;

  private static final int PREFETCHED = 16;
  private static final int SIZE_SAMPLES = 512;

  /** The changes from one number to below another, sorted. */
  private record Segment(int from, int to, Map<Column, int[]> sorted) {
    int[] of(Column column) {
      return Objects.requireNonNull(sorted.get(column));
    }
  }

  /** A range that was cleared when the log had so many changes. */
  private record Cleared(Column column, Interval keys, int at) {}

  /** How much of it readers may see. */
  private record Extent(int changes, int clears) {}

  private final ChangeLog log;
  private final long firstSequence;
  private final Consumer<ChangeLog> recycler;
  private final Queue<Cleared> clears = new ConcurrentLinkedQueue<>();
  private final AtomicInteger sortedAlone = new AtomicInteger();
  private volatile Extent extent = new Extent(0, 0);

  /** Newest first, with no gaps. */
  private volatile List<Segment> segments = List.of();

  /**
   * @param number higher than that of all earlier memtables
   */
  Memtable(ChangeLog log, long number, Consumer<ChangeLog> recycler) {
    this.log = log;
    this.recycler = recycler;
    firstSequence = number << Integer.SIZE;
  }

  /** What the batch takes in a log. */
  static int bytes(Batch batch) {
    long bytes = 0;
    for (Batch.Change change : batch.changes()) {
      bytes +=
          switch (change) {
            case Batch.Put put -> ChangeLog.HEADER_BYTES + put.key().length + put.value().length;
            case Batch.PutPacked put ->
                ChangeLog.HEADER_BYTES + put.key().length + put.packed().length;
            case Batch.Delete delete -> ChangeLog.HEADER_BYTES + delete.key().length;
            case Batch.Clear _ -> 0;
          };
    }
    return Math.toIntExact(bytes);
  }

  boolean hasRoom(int changes, int bytes) {
    return log.hasRoom(changes, bytes) && extent.clears() < CLEARS_MAX;
  }

  boolean isEmpty() {
    Extent now = extent;
    return now.changes() == 0 && now.clears() == 0;
  }

  void append(Batch batch) {
    int cleared = extent.clears();
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put put -> log.append(put.column(), put.key(), put.value(), false);
        case Batch.PutPacked put -> log.append(Column.CONTENT, put.key(), put.packed(), true);
        case Batch.Delete delete -> log.append(delete.column(), delete.key(), null, false);
        case Batch.Clear(KeyRange range) -> {
          if (!Interval.of(range).isEmpty()) {
            clears.add(new Cleared(range.column(), Interval.of(range), log.count()));
            cleared++;
          }
        }
      }
    }
    extent = new Extent(log.count(), cleared);
  }

  /** Adds what it has of the range now, as older than what the reading has already. */
  void read(KeyRange range, SourceCursor reading) {
    Extent seen = extent;
    int clearsLeft = seen.clears();
    if (clearsLeft > 0) {
      for (Cleared cleared : clears) {
        if (clearsLeft-- > 0
            && cleared.column() == range.column()
            && cleared.keys().overlaps(Interval.of(range))) {
          reading.clears.add(new MergedSource.Clear(cleared.keys(), firstSequence + cleared.at()));
        }
      }
    }
    IntList found = new IntArrayList();
    if (Prefixes.isSingle(range) && follow(range, 0, seen.changes(), CHAIN_STEPS_MAX, found)) {
      add(log.sorted(found.toIntArray()), range, seen, reading);
      return;
    }
    List<Segment> sorted = segments;
    found.clear();
    if (gather(range, end(sorted), seen.changes(), found)
        && sortedAlone.addAndGet(found.size()) <= SORTED_ALONE_MAX) {
      add(log.sorted(found.toIntArray()), range, seen, reading);
    } else {
      sorted = sorted();
    }
    for (Segment segment : sorted) {
      add(segment.of(range.column()), range, seen, reading);
    }
  }

  private void add(int[] sorted, KeyRange range, Extent seen, SourceCursor reading) {
    if (sorted.length > 0) {
      SortedSource source = new SortedChanges(sorted, range.to(), seen.changes());
      source.seek(range.from());
      if (source.key != null) {
        reading.sources.add(source);
      }
    }
  }

  /** Finds the changes between two numbers that have the range's prefixes, unless they are many. */
  private boolean gather(KeyRange range, int from, int to, IntList found) {
    if (Prefixes.isSingle(range)) {
      return follow(range, from, to, UNSORTED_MAX, found);
    }
    long first = Prefixes.of(range.from());
    long last = Prefixes.of(range.to());
    for (int change = from; change < to && found.size() < UNSORTED_MAX; change++) {
      long prefix = log.prefix(change);
      if (prefix >= first && prefix <= last && log.isIn(change, range.column())) {
        found.add(change);
      }
    }
    return found.size() < UNSORTED_MAX;
  }

  private boolean follow(KeyRange range, int from, int to, int stepsMax, IntList found) {
    long prefix = Prefixes.of(range.from());
    int change = log.head(range.column(), prefix);
    for (int steps = 0; change >= from && steps < stepsMax; steps++) {
      if (change < to && log.prefix(change) == prefix && log.isIn(change, range.column())) {
        found.add(change);
      }
      change = log.earlier(change);
    }
    return change < from;
  }

  boolean isSortDue() {
    return extent.changes() - end(segments) >= SEGMENT_CHANGES;
  }

  /** Sorts all that is unsorted, along with the last segments if they are short. */
  void sort() {
    sorted();
  }

  private synchronized List<Segment> sorted() {
    sortedAlone.set(0);
    int to = extent.changes();
    int from = end(segments);
    if (from < to) {
      List<Segment> all = new ArrayList<>(segments);
      while (!all.isEmpty()
          && to - all.getFirst().from() <= Math.min(SEGMENT_CHANGES, 3L * (to - from))) {
        from = all.removeFirst().from();
      }
      Map<Column, int[]> sorted = new EnumMap<>(Column.class);
      for (Column column : Column.values()) {
        IntList changes = new IntArrayList();
        for (int change = from; change < to; change++) {
          if (log.isIn(change, column)) {
            changes.add(change);
          }
        }
        sorted.put(column, log.sorted(changes.toIntArray()));
      }
      all.addFirst(new Segment(from, to, sorted));
      segments = all;
    }
    return segments;
  }

  private static int end(List<Segment> segments) {
    return segments.isEmpty() ? 0 : segments.getFirst().to();
  }

  /** From a sample, since lanes ask this often, and sorting would hold them up. */
  long approximateBytes(KeyRange range) {
    long first = Prefixes.of(range.from());
    long last = Prefixes.below(range.to());
    int changes = extent.changes();
    int stride = Math.ceilDiv(changes, SIZE_SAMPLES);
    long bytes = 0;
    for (int from = 0; from < changes; from += stride) {
      int count = Math.min(stride, changes - from);
      // At even steps it could meet the same change of every batch.
      int change = from + Math.floorMod(HashCommon.murmurHash3(from), count);
      long prefix = log.prefix(change);
      if (prefix >= first && prefix <= last && log.isIn(change, range.column())) {
        bytes += (long) log.size(change) * count;
      }
    }
    return bytes;
  }

  @Override
  void free() {
    recycler.accept(log);
  }

  /** Of sorted changes, each key's newest below a number. */
  private final class SortedChanges extends SortedSource {
    private final int[] sorted;
    private final byte[] end;
    private final int seen;
    private int at;
    private int steps;

    SortedChanges(int[] sorted, byte[] end, int seen) {
      this.sorted = sorted;
      this.end = end;
      this.seen = seen;
    }

    @Override
    boolean isDeletion() {
      return log.isDeletion(sorted[at]);
    }

    @Override
    byte[] value() {
      byte[] value = log.value(sorted[at]);
      return log.isPacked(sorted[at]) ? PackedContent.unpack(value) : value;
    }

    @Override
    byte[] packedValue() {
      int change = sorted[at];
      return log.isPacked(change)
          ? log.value(change)
          : PackedContent.pack((from, length) -> log.value(change, from, length), valueBytes());
    }

    @Override
    int valueBytes() {
      return log.valueBytes(sorted[at]);
    }

    @Override
    long sequence() {
      return firstSequence + sorted[at];
    }

    @Override
    void next() {
      int current = sorted[at];
      if (++steps % PREFETCHED == 0) {
        log.prefetch(sorted, at + 1, at + 2 + PREFETCHED);
      }
      do {
        at++;
      } while (at < sorted.length
          && log.prefix(sorted[at]) == prefix
          && log.compareKeys(sorted[at], current) == 0);
      arrive();
    }

    @Override
    void seek(byte[] target) {
      at = log.search(sorted, target);
      arrive();
    }

    private void arrive() {
      while (at < sorted.length && sorted[at] >= seen) {
        at++;
      }
      byte[] found = at < sorted.length ? log.key(sorted[at]) : null;
      arriveAt(found != null && compareUnsigned(found, end) < 0 ? found : null);
    }
  }
}
