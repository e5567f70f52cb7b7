package org.branchgraph.core.collector.prune;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Horizon;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.store.Store;
import org.branchgraph.core.view.ViewReader;

/** Has the shards that one lane leads follow the catalog's horizon, one shard at a time. */
public final class Pruner {
  private static final long CHECK_MILLIS = 1000;

  /** A round walks every record of a busy entity, however few of them have changed. */
  private static final long REST_MILLIS = 10_000;

  private static final int REST_PER_FULL_SCAN = 20;

  private final Rpc rpc;
  private final Catalog catalog;
  private final ViewReader reader;
  private final Lane lane;
  private final Replicas replicas;
  private final Store store;
  private final Map<Integer, HeldVersions> held = new HashMap<>();
  private final Map<Integer, PruneDeferral> backlogs = new HashMap<>();
  private Deadline fullScanRest;

  public Pruner(Rpc rpc, Catalog catalog, ViewReader reader, Replicas replicas, Store store) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.reader = reader;
    this.replicas = replicas;
    this.store = store;
    lane = rpc.lane();
    fullScanRest = lane.deadline(0);
  }

  public void start() {
    lane.every(CHECK_MILLIS, this::pruneAll);
  }

  private void pruneAll() {
    CatalogView catalogView = catalog.view();
    List<Replica> behind =
        replicas.all().stream().filter(each -> isBehind(each, catalogView)).toList();
    List<Replica> due =
        behind.isEmpty() || store.room().isLow()
            ? behind
            : behind.stream().filter(each -> backlog(each).isDue(each.commitsApplied())).toList();
    List<Integer> led = replicas.all().stream().filter(Replica::isLeader).map(Replica::id).toList();
    held.keySet().retainAll(led);
    backlogs.keySet().retainAll(led);
    if (due.isEmpty()) {
      return;
    }
    Holds holds = rpc.pacer().run(lane, () -> new Holds(catalogView));
    boolean mayScan = fullScanRest.passed();
    long scanMillis = 0;
    for (Replica replica : due) {
      // It may have been deposed, or even removed, while the others were pruned.
      if (!replica.isLeader() || !isWorthARound(replica) || !replica.isLeader()) {
        continue;
      }
      long shardBegan = lane.nanos();
      ShardPruning pruning =
          new ShardPruning(
              rpc,
              reader,
              replica,
              store,
              holds,
              held.computeIfAbsent(replica.id(), unused -> new HeldVersions()));
      // A shard that fails is taken up again, from where its log says that it stands.
      lane.start(() -> pruning.run(mayScan)).settle();
      scanMillis += pruning.scannedAll() ? millisSince(shardBegan) : 0;
    }
    if (scanMillis > 0) {
      fullScanRest = lane.deadline(REST_PER_FULL_SCAN * scanMillis);
    }
    lane.sleep(Math.min(REST_MILLIS, catalogView.retention() / Stamps.MILLISECOND));
  }

  private boolean isBehind(Replica replica, CatalogView catalog) {
    Horizon horizon = replica.horizon();
    long reached =
        replica.shard().getBornAt() > catalog.horizon() ? horizon.getReads() : horizon.getPruned();
    return replica.isLeader()
        && (reached < catalog.horizon() || (horizon.getScanDue() && fullScanRest.passed()));
  }

  private boolean isWorthARound(Replica replica) {
    long bytes = Reclaimer.bytesOf(replica, lane, store);
    return backlog(replica).isWorthARound(replica.commitsApplied(), bytes, shardCount())
        || store.room().isLow();
  }

  private PruneDeferral backlog(Replica replica) {
    return backlogs.computeIfAbsent(
        replica.id(), unused -> new PruneDeferral(lane, replica.commitsApplied(), shardCount()));
  }

  private int shardCount() {
    return catalog.view().shards().size();
  }

  private long millisSince(long nanos) {
    return (lane.nanos() - nanos) / 1_000_000;
  }
}
