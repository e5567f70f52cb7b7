package org.branchgraph.core.collector.mark;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.state.ChangedPositions;
import org.jspecify.annotations.Nullable;

/**
 * The segments that a shard's leader gives one mark, kept for the next. They last for one term,
 * since a follower's store may be half restored.
 */
final class ScanCache {
  /** Pruning is in no journal, so what it removed stays in a segment until that is read again. */
  private static final int MARKS_PER_FULL_SCAN = 32;

  private static final int CHANGES_MAX = 500_000;
  private static final long END_OF_TIME = Long.MAX_VALUE - 1;

  final long mark;

  private final Replica replica;
  private final ReplicaStatus began;
  private final Allowance memory;
  private final int marks;
  private final NavigableMap<Long, LayerSegment> segments = new TreeMap<>();
  private Promise<EarlierScan> earlier;
  private long bytes;
  private boolean closed;

  /** Closes the last mark's, and takes over what is still true of it. */
  ScanCache(long mark, Lane lane, Replica replica, Allowance memory, @Nullable ScanCache last) {
    this.mark = mark;
    this.replica = replica;
    this.memory = memory;
    began = replica.status(0);
    // Shards take their full scans in different marks.
    marks = last == null ? replica.id() % (MARKS_PER_FULL_SCAN / 2) : last.marks + 1;
    if (last != null) {
      last.close();
    }
    earlier =
        lane.spawn(
            () -> {
              replica.applyDecisions();
              return last == null || marks % MARKS_PER_FULL_SCAN == 0
                  ? EarlierScan.NONE
                  : last.withChanges();
            });
  }

  /**
   * The segments were read after all entries up to the safe stamp, and perhaps after later ones.
   */
  private EarlierScan withChanges() {
    if (segments.isEmpty()) {
      return EarlierScan.NONE;
    }
    long since = began.getSafe() - 1;
    ChangedPositions changes = replica.changesInBackground(since, END_OF_TIME, CHANGES_MAX);
    boolean complete = changes.until() == END_OF_TIME && replica.journaledAbove() <= since;
    return complete && isCurrent()
        ? new EarlierScan(segments, changes.positions())
        : EarlierScan.NONE;
  }

  /** Waits until a scan of the store would show all that was committed before the mark. */
  EarlierScan earlier() {
    return earlier.await();
  }

  /** Frees the last mark's segments, once this one seems to be over. */
  void forgetEarlier() {
    if (earlier.isDone()) {
      earlier = Promise.of(EarlierScan.NONE);
    }
  }

  boolean isCurrent() {
    return replica.isLeader()
        && replica.status(0).getTerm() == began.getTerm()
        && replica.shard().getTo() == began.getShard().getTo();
  }

  /** A full cache takes no more: every mark reads everything, so eviction would gain nothing. */
  void keep(List<LayerSegment> read) {
    long size = read.stream().mapToLong(LayerSegment::bytes).sum();
    if (!closed && isCurrent() && memory.tryTake(size)) {
      bytes += size;
      read.forEach(segment -> segments.put(segment.from, segment));
    }
  }

  void close() {
    closed = true;
    memory.giveBack(bytes);
    bytes = 0;
  }
}
