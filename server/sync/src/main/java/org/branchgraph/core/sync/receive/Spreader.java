package org.branchgraph.core.sync.receive;

import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.RunSize;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.cluster.hosting.Mover;
import org.branchgraph.core.cluster.placement.Copysets;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.sync.chunk.Retries;

/**
 * Spreads the layers that large runs are about to fill. Left to itself, a shard splits only once it
 * has grown large, and its parts reach other nodes only as copies of all their data.
 */
public record Spreader(Rpc rpc, Catalog catalog, String origin, Deadline deadline) {
  private static final double RECORDS_PER_SHARD_MIN = 100_000;

  /** Of the size at which a shard splits. */
  private static final double SHARE_PER_SHARD_MIN = 1.0 / 256;

  private static final int SHARDS_PER_NODE = 2;

  /** Fewer are filled sooner than they are moved. */
  private static final int SHARDS_TO_MOVE_MIN = 6;

  private static final long POLL_MILLIS = 20;
  private static final long ASK_MILLIS = 1000;

  /** With no step done for so long, a node is in trouble, and the runs go on as things are. */
  private static final long STALL_MILLIS = 8000;

  /** Returns when they are spread, or that takes too long. It may be repeated. */
  public void spread(List<RunSize> runs) {
    CatalogView catalogView = catalog.refresh(deadline);
    if (!NodeRoster.rules(catalogView).getBalance()) {
      return;
    }
    // Many runs are spread already, by starting on different shards.
    int shardsMax =
        Math.min(
            SHARDS_PER_NODE * NodeRoster.present(catalogView).size(),
            Stamps.ISSUERS / 2 - catalogView.shards().size());
    double total = runs.stream().mapToDouble(run -> shardsWorth(catalogView, run)).sum();
    List<ShardLayout> layouts = new ArrayList<>();
    Set<Integer> layers = new HashSet<>();
    List<List<String>> copysets = null;
    for (RunSize run : runs) {
      int shards = (int) Math.round(shardsWorth(catalogView, run) * Math.min(1, shardsMax / total));
      Arrival arrival = Arrival.of(catalogView, origin, run.getRun());
      int layer = arrival.delivery().getLayer();
      if (shards > 1 && isNearlyEmpty(arrival, run) && layers.add(layer)) {
        copysets = copysets == null ? workingCopysets(catalogView) : copysets;
        layouts.add(
            ShardLayout.of(
                catalogView, layer, shards, shards < SHARDS_TO_MOVE_MIN ? List.of() : copysets));
      }
    }
    bringAbout(layouts);
  }

  private static double shardsWorth(CatalogView catalog, RunSize run) {
    double bytesMin = SHARE_PER_SHARD_MIN * NodeRoster.rules(catalog).getSplitBytes();
    return Math.max(
        0, Math.max(run.getRecords() / RECORDS_PER_SHARD_MIN, run.getBytes() / bytesMin));
  }

  private static boolean isNearlyEmpty(Arrival arrival, RunSize left) {
    return arrival.isWritable()
        && arrival.catalog().branch(arrival.delivery().getLayer()) instanceof Branch layer
        && layer.getPublishedCount() == 0
        && arrival.written().stream().mapToLong(each -> each.getRecords()).sum()
            < left.getRecords() / 4
        && arrival.missing().size() == 1;
  }

  private List<List<String>> workingCopysets(CatalogView catalog) {
    List<List<String>> all =
        Copysets.of(catalog).stream()
            .map(set -> set.stream().map(NodeRow::getAddress).toList())
            .filter(set -> set.size() >= NodeRoster.rules(catalog).getReplicas())
            .toList();
    return Parallel.map(
            rpc.lane(),
            all,
            all.size(),
            set -> set.stream().allMatch(this::isWorking) ? set : List.<String>of())
        .stream()
        .filter(set -> !set.isEmpty())
        .toList();
  }

  private boolean isWorking(String node) {
    Empty empty = Empty.getDefaultInstance();
    Deadline soon = deadline.within(ASK_MILLIS);
    return rpc.call(node, Exchange.CONTROL_SLOT, Mover.WILL_LEAD, empty, soon).settle() == null;
  }

  private void bringAbout(List<ShardLayout> layouts) {
    Deadline end = deadline.within(deadline.millisLeft() / 2);
    Deadline stall = end;
    List<Shard> seen = List.of();
    while (!stall.passed()) {
      CatalogView catalogView = catalog.view();
      if (layouts.stream().allMatch(each -> each.isReached(catalogView))) {
        return;
      } else if (layouts.stream().anyMatch(each -> each.hasStep(catalogView))) {
        Retries.update(
            catalog,
            deadline,
            update -> {
              ShardIds ids = new ShardIds(update.unguarded());
              Set<String> joined = new HashSet<>();
              layouts.forEach(each -> each.beginSteps(update, ids, joined));
              return joined;
            });
      }
      List<Shard> shards =
          layouts.stream().flatMap(each -> catalogView.shardsOf(each.layer()).stream()).toList();
      if (!shards.equals(seen)) {
        seen = shards;
        stall = end.within(STALL_MILLIS);
      }
      rpc.lane().sleep(POLL_MILLIS);
    }
  }
}
