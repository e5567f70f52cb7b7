package org.branchgraph.core.collector.prune;

import java.util.List;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.collector.scan.CommitRate;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * Has the store give back the space of one lane's replicas. That rewrites what is left of a shard,
 * so it waits until a good part of the shard is gone, and costs in proportion to what it frees.
 */
public final class Reclaimer {
  private static final long CHECK_MILLIS = 2000;
  private static final long FREED_BYTES_MIN = 256 << 10;
  private static final int SHARD_PER_FREED = 4;
  private static final int REST_PER_WORK = 10;

  /**
   * About what commits write in ten minutes, for each one a second. A store that takes that much
   * soon rewrites itself, and forcing it would only take the disk and the cores from the commits.
   */
  private static final long FREED_BYTES_PER_COMMIT_RATE = 600 * 100;

  private final Lane lane;
  private final Replicas replicas;
  private final Store store;
  private final CommitRate commits;

  public Reclaimer(Lane lane, Replicas replicas, Store store, CommitRate commits) {
    this.commits = commits;
    this.lane = lane;
    this.replicas = replicas;
    this.store = store;
  }

  public void start() {
    lane.every(CHECK_MILLIS, this::reclaimAll);
  }

  private void reclaimAll() {
    long began = lane.nanos();
    for (Replica replica : replicas.all()) {
      long worthwhile = Math.max(FREED_BYTES_MIN, commits.lately() * FREED_BYTES_PER_COMMIT_RATE);
      if (replica.hasState() && replica.freedBytes() >= worthwhile) {
        reclaim(replica);
      }
    }
    lane.sleep(REST_PER_WORK * (lane.nanos() - began) / 1_000_000);
  }

  private void reclaim(Replica replica) {
    Shard shard = replica.shard();
    List<KeyRange> ranges = KeyRange.ofRecords(shard.getFrom(), shard.getTo());
    long size =
        lane.offload(() -> ranges.stream().mapToLong(store::approximateBytes).sum()).await();
    if (replica.freedBytes() * SHARD_PER_FREED >= size) {
      replica.reclaiming();
      lane.offload(
              () -> {
                ranges.forEach(store::reclaim);
                return Done.DONE;
              })
          .await();
    }
  }
}
