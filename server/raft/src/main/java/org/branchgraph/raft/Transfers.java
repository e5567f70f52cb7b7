package org.branchgraph.raft;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.KeyRange;

/**
 * What a node's snapshot transfers share: a rate, room, and the right to overwrite part of the
 * store.
 */
final class Transfers {
  private record Holder(Lane lane, StateMachine machine) {}

  /** So long a snapshot that did not fit is not tried again. */
  private static final long REFUSAL_NANOS = 20_000_000_000L;

  /** One lane of forks makes its replicas log more, and a node's part of main less. */
  private static final long BUSY_RECORDS_PER_SECOND = 100;

  private static final long SECOND_NANOS = 1_000_000_000L;

  private final long bytesPerSecond;
  private final long quietBytesPerSecond;
  private final LongSupplier loggedRecords;
  private final Map<Integer, Long> unloadedBytes = new HashMap<>();
  private final Map<Integer, Long> refusedAtNanos = new TreeMap<>();
  private final Map<Integer, Holder> holders = new ConcurrentSkipListMap<>();
  private final Map<Integer, List<KeyRange>> claims = new HashMap<>();
  private long freeAtNanos = Long.MIN_VALUE;
  private long countedAtNanos;
  private long countedRecords;
  private boolean busy;

  Transfers(long bytesPerSecond, long quietBytesPerSecond, LongSupplier loggedRecords) {
    this.quietBytesPerSecond = quietBytesPerSecond;
    this.loggedRecords = loggedRecords;
    this.bytesPerSecond = bytesPerSecond;
  }

  void register(int group, Lane lane, StateMachine machine) {
    holders.put(group, new Holder(lane, machine));
  }

  void forget(int group) {
    holders.remove(group);
  }

  /** Waits for the turn of so many bytes, read from the store or written to it. */
  void pace(Lane lane, int bytes) {
    lane.sleep(reserve(lane.nanos(), bytes) / 1_000_000);
  }

  private synchronized long reserve(long nowNanos, int bytes) {
    long passed = Math.abs(nowNanos - countedAtNanos);
    if (passed >= SECOND_NANOS / 4) {
      long records = loggedRecords.getAsLong();
      // An old count says nothing of the present.
      busy =
          passed > SECOND_NANOS
              || records - countedRecords
                  > BUSY_RECORDS_PER_SECOND * (double) passed / SECOND_NANOS;
      countedRecords = records;
      countedAtNanos = nowNanos;
    }
    long start = Math.max(freeAtNanos, nowNanos);
    freeAtNanos = start + bytes * SECOND_NANOS / (busy ? bytesPerSecond : quietBytesPerSecond);
    return start - nowNanos;
  }

  /**
   * Reserves ranges for an incoming snapshot, unless another member here holds part of them. That
   * is so while this node's copy of a split shard lags: its replay, or its own snapshot, would
   * overwrite the child's. Waits.
   */
  boolean claim(int group, Lane lane, List<KeyRange> ranges) {
    if (!tryClaim(group, ranges)) {
      return false;
    }
    for (Holder other : List.copyOf(Maps.filterKeys(holders, each -> each != group).values())) {
      if (SnapshotRanges.overlap(
          lane.on(other.lane(), () -> SnapshotRanges.heldBy(other.machine())).await(), ranges)) {
        return false;
      }
    }
    return true;
  }

  private synchronized boolean tryClaim(int group, List<KeyRange> ranges) {
    boolean free =
        claims.values().stream().noneMatch(claimed -> SnapshotRanges.overlap(claimed, ranges));
    if (free) {
      claims.put(group, ranges);
    }
    return free;
  }

  /**
   * Notes how much of a group's snapshot is spooled and not loaded, and returns the sum for all.
   */
  synchronized long noteUnloaded(int group, long bytes) {
    unloadedBytes.put(group, bytes);
    return unloadedBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  synchronized void refuse(int group, long nowNanos) {
    refusedAtNanos.put(group, nowNanos);
  }

  synchronized List<Integer> withoutRoom(long nowNanos) {
    refusedAtNanos.values().removeIf(nanos -> nowNanos - nanos > REFUSAL_NANOS);
    return List.copyOf(refusedAtNanos.keySet());
  }

  synchronized void release(int group) {
    unloadedBytes.remove(group);
    claims.remove(group);
  }
}
