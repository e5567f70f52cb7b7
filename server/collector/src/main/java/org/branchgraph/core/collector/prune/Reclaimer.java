package org.branchgraph.core.collector.prune;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.collector.scan.CommitRate;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Room;
import org.branchgraph.core.store.Store;

/**
 * Has the store give back the space of one lane's replicas. That rewrites what is left of a shard,
 * so it waits until a good part of the shard is gone, and costs in proportion to what it frees.
 */
public final class Reclaimer {
  private static final long CHECK_MILLIS = 2000;
  private static final long FREED_BYTES_MIN = 256 << 10;
  private static final int SHARD_PER_FREED = 4;
  private static final long CONTENT_REST_MILLIS = 60_000;
  private static final KeyRange ALL_CONTENT =
      KeyRange.ofPositions(Column.CONTENT, 0, Long.MAX_VALUE);

  /**
   * About what commits write in ten minutes, for each one a second. A store that takes that much
   * soon rewrites itself, and forcing it would only take the disk and the cores from the commits.
   */
  static final long FREED_BYTES_PER_COMMIT_RATE = 600 * 100;

  private final Lane lane;
  private final Replicas replicas;
  private final Store store;
  private final CommitRate commits;

  /** The shards for whose last compaction there was no room. */
  private final Set<Integer> owed = new HashSet<>();

  /** Ended stages and erased content, which are always worth it. */
  private final List<KeyRange> dead = new ArrayList<>();

  private boolean hasBeenFull;
  private Deadline contentRest;

  public Reclaimer(Lane lane, Replicas replicas, Store store, CommitRate commits) {
    this.commits = commits;
    this.lane = lane;
    this.replicas = replicas;
    this.store = store;
    contentRest = lane.deadline(0);
  }

  public void start() {
    lane.every(CHECK_MILLIS, this::reclaimAll);
  }

  private void reclaimAll() {
    Room room = store.room();
    if (room.isFull() && !hasBeenFull) {
      // What was freed before the node started has not been counted.
      hasBeenFull = true;
      replicas.all().forEach(replica -> owed.add(replica.id()));
    }
    if (room.isLow() || room.isFull() || contentRest.passed()) {
      noteErasedContent();
    }
    reclaimDead();
    for (Replica replica : replicas.all()) {
      // A replica can lose its state while the store is asked for its size.
      if (replica.hasState()
          && (owed.remove(replica.id()) || isWorthwhile(replica, room))
          && replica.hasState()) {
        reclaim(replica);
      }
    }
  }

  /**
   * The store cannot tell how much content a range had until it has compacted its keys, which is
   * cheap. It then moves content only if much is dead.
   */
  private void noteErasedContent() {
    List<KeyRange> erased =
        replicas.all().stream()
            .flatMap(replica -> replica.state().freed.takeErasedContent().stream())
            .toList();
    if (!erased.isEmpty()
        && lane.offload(() -> store.approximateBytes(ALL_CONTENT)).await() >= FREED_BYTES_MIN) {
      dead.addAll(erased);
      contentRest = lane.deadline(CONTENT_REST_MILLIS);
    }
  }

  /** One for which there is no room waits for the next round. */
  private void reclaimDead() {
    replicas.all().forEach(replica -> dead.addAll(replica.takeEndedStages()));
    dead.removeIf(range -> lane.offload(() -> store.reclaim(range)).await());
  }

  private boolean isWorthwhile(Replica replica, Room room) {
    long freed = replica.freedBytes();
    if (freed < FREED_BYTES_MIN || room.isFull()) {
      return freed >= FREED_BYTES_MIN;
    }
    return (room.isLow() || freed >= commits.lately() * FREED_BYTES_PER_COMMIT_RATE)
        && freed * SHARD_PER_FREED >= bytesOf(replica, lane, store);
  }

  static long bytesOf(Replica replica, Lane lane, Store store) {
    List<KeyRange> ranges = rangesOf(replica);
    return lane.offload(() -> ranges.stream().mapToLong(store::approximateBytes).sum()).await();
  }

  private void reclaim(Replica replica) {
    List<KeyRange> ranges = rangesOf(replica);
    replica.reclaiming();
    if (lane.offload(() -> ranges.stream().map(store::reclaim).toList()).await().contains(false)) {
      owed.add(replica.id());
    }
  }

  private static List<KeyRange> rangesOf(Replica replica) {
    Shard shard = replica.shard();
    return KeyRange.ofRecords(shard.getFrom(), shard.getTo());
  }
}
