package org.branchgraph.core.branch;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.BranchUsage;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ActivityService;
import org.branchgraph.core.shard.LayerUsage;
import org.branchgraph.core.shard.LayerUsages;
import org.branchgraph.core.shard.route.Router;

/** Adds up what their shards say of some branches' sizes and commits. */
final class Usage {
  private static final int SHARDS_AT_ONCE = 64;
  private static final long SHARD_MILLIS = 2000;

  /** Of the heap, while its shards are asked about it. */
  private static final int BYTES_PER_BRANCH = 768;

  private final Router router;
  private final CatalogView catalogView;
  private final WallTimes times;
  private final Map<Integer, BranchUsage.Builder> usages = new LinkedHashMap<>();

  Usage(Catalog catalog, Router router) {
    this.router = router;
    catalogView = catalog.view();
    times = new WallTimes(catalogView);
  }

  List<BranchUsage> of(List<Branch> branches, Deadline deadline) {
    deadline.account().reserve((long) branches.size() * BYTES_PER_BRANCH, deadline);
    Map<Integer, LayerUsages.Builder> requests = new LinkedHashMap<>();
    for (Branch branch : branches) {
      BranchUsage.Builder usage =
          BranchUsage.newBuilder().setName(branch.getName()).setOwner(branch.getOwner());
      branch.getPublishedList().forEach(published -> noteWrite(usage, published.getSettledAt()));
      usages.put(branch.getId(), usage);
      for (Shard shard : catalogView.shardsOf(branch.getId())) {
        requests
            .computeIfAbsent(shard.getId(), unused -> LayerUsages.newBuilder())
            .addLayersBuilder()
            .setLayer(branch.getId());
      }
    }
    Deadline patience = deadline.within(deadline.millisLeft() / 2);
    Parallel.forEach(
        router.lane(),
        List.copyOf(requests.entrySet()),
        SHARDS_AT_ONCE,
        each -> ask(each.getKey(), each.getValue().build(), patience.within(SHARD_MILLIS)));
    return usages.values().stream().map(BranchUsage.Builder::build).toList();
  }

  private void ask(int shard, LayerUsages request, Deadline deadline) {
    try {
      router
          .leaderCall(shard, ActivityService.USAGE, request, deadline)
          .getLayersList()
          .forEach(this::add);
    } catch (Failure unreachable) {
      request.getLayersList().forEach(part -> whole(part).setPartial(true));
    }
  }

  private void add(LayerUsage part) {
    BranchUsage.Builder usage = whole(part);
    usage.setBytes(usage.getBytes() + part.getBytes());
    usage.setCommits(usage.getCommits() + part.getCommits());
    usage.setCommitsPerSecond(usage.getCommitsPerSecond() + part.getCommitsPerSecond());
    noteWrite(usage, part.getLastWrite());
  }

  private void noteWrite(BranchUsage.Builder usage, long stamp) {
    long millis = stamp == 0 ? 0 : times.toUnixMillis(stamp);
    usage.setLastWriteUnixMillis(Math.max(usage.getLastWriteUnixMillis(), millis));
  }

  private BranchUsage.Builder whole(LayerUsage part) {
    return Invariants.present(usages.get(part.getLayer()), "a layer that was asked for");
  }
}
