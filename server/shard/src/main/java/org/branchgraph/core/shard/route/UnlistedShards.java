package org.branchgraph.core.shard.route;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The shards that this node has seen split off, and that its copy of the catalog lacks. A split is
 * logged before it is listed, so a node that loses the catalog in between can find them only here.
 */
final class UnlistedShards {
  private final Catalog catalog;
  private final Batcher<Done, Done> searches;
  private final TreeMap<Long, Shard> byStart = new TreeMap<>();
  private Supplier<List<Shard>> stored = List::of;

  UnlistedShards(Lane lane, Catalog catalog) {
    this.catalog = catalog;
    searches = new Batcher<>(lane, unused -> note(lane.offload(stored).await()));
  }

  /** The supplier runs on a worker. */
  void findAmong(Supplier<List<Shard>> replicas) {
    stored = replicas;
  }

  /** For a caller that has met a split. Waits. */
  void search(Deadline deadline) {
    if (!catalog.isInReach()) {
      searches.submit(Done.DONE).endsBy(deadline);
    }
  }

  /** The one that has taken the position from the listed shard, or else that shard. */
  Shard holderOf(long position, Shard listed) {
    Map.Entry<Long, Shard> nearest = current().floorEntry(position);
    return nearest != null && nearest.getKey() > listed.getFrom() ? nearest.getValue() : listed;
  }

  @Nullable Shard withId(int id) {
    return current().values().stream().filter(each -> each.getId() == id).findAny().orElse(null);
  }

  private TreeMap<Long, Shard> current() {
    if (!byStart.isEmpty() && catalog.isInReach()) {
      byStart.clear();
    }
    return byStart;
  }

  private Done note(List<Shard> shards) {
    shards.stream()
        .filter(each -> catalog.view().shard(each.getId()) == null)
        .forEach(each -> byStart.put(each.getFrom(), each));
    return Done.DONE;
  }
}
