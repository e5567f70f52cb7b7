package org.branchgraph.raft;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * What a node's snapshot transfers share: a rate, room, and the right to overwrite part of the
 * store.
 */
final class Transfers {
  private record Holder(Lane lane, StateMachine machine) {}

  /** So long a snapshot that did not fit is not tried again. */
  private static final long REFUSAL_NANOS = 20_000_000_000L;

  /** What reading or storing a byte of a snapshot takes. */
  private static final long NANOS_PER_BYTE = 3;

  private static final long SECOND_NANOS = 1_000_000_000L;

  private final long bytesPerSecond;
  private final Map<Integer, Long> unloadedBytes = new HashMap<>();
  private final Map<Integer, Long> refusedAtNanos = new TreeMap<>();
  private final Map<Integer, Holder> holders = new ConcurrentSkipListMap<>();
  private final Map<Integer, List<KeyRange>> claims = new HashMap<>();
  private long freeAtNanos = Long.MIN_VALUE;
  private volatile @Nullable Pacer pacer;

  Transfers(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void paceBy(Pacer node) {
    pacer = node;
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
    if (pacer instanceof Pacer node) {
      node.rest(lane, NANOS_PER_BYTE * bytes);
    }
  }

  private synchronized long reserve(long nowNanos, int bytes) {
    long start = Math.max(freeAtNanos, nowNanos);
    freeAtNanos = start + bytes * SECOND_NANOS / bytesPerSecond;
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
