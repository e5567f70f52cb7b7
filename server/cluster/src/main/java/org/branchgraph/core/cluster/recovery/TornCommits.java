package org.branchgraph.core.cluster.recovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.Empty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Figure;
import org.branchgraph.core.catalog.KeptStamps;
import org.branchgraph.core.catalog.Resumption;
import org.branchgraph.core.catalog.Resumptions;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.SharedCommit;
import org.branchgraph.core.shard.SharedCommitList;
import org.branchgraph.core.shard.SharedCommitService;
import org.branchgraph.core.shard.SharedCommitVerdict;
import org.branchgraph.core.shard.route.Router;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines the branches of a shard that lacks its part of a commit. That happens if a cluster is
 * put back from snapshots of different moments, so it is checked once after each full stop.
 */
public final class TornCommits {
  private static final Logger LOG = LoggerFactory.getLogger(TornCommits.class);
  private static final long CHECK_MILLIS = 30_000;
  private static final int SHARDS_AT_ONCE = 128;

  private final Catalog catalog;
  private final Router router;
  private Promise<Done> checking = Promise.of(Done.DONE);

  public TornCommits(Catalog catalog, Router router) {
    this.catalog = catalog;
    this.router = router;
  }

  /** For the node that has the duties. It does not wait. */
  public void startIfDue() {
    CatalogView view = catalog.view();
    if (checking.isDone()
        && ClusterVersion.isInForce(ClusterVersion.SINCE_0_4_1, view)
        && Resumptions.last(view) instanceof Resumption last
        && last.getAwaitedCount() == 0
        && last.getEra() != Figure.ERA_CHECKED.in(view)) {
      checking = router.lane().start(() -> check(List.copyOf(view.shards()), last.getEra()));
    }
  }

  private void check(List<Shard> shards, long era) {
    Deadline deadline = router.lane().deadline(CHECK_MILLIS);
    Map<Shard, Long> kept = findOlderShards(shards, deadline);
    catalog.change(
        deadline,
        update -> {
          if (Figure.ERA_CHECKED.in(update) != era) {
            Figure.ERA_CHECKED.set(update, era);
            if (!kept.isEmpty()) {
              new KeptStamps(update, kept).quarantineAsTheyAre();
            }
          }
        });
  }

  /** Each with the stamp up to which it has lost nothing. */
  private Map<Shard, Long> findOlderShards(List<Shard> shards, Deadline deadline) {
    Empty empty = Empty.getDefaultInstance();
    ListMultimap<Integer, SharedCommit> expected = ArrayListMultimap.create();
    askAll(shards, id -> router.leaderCall(id, SharedCommitService.LIST, empty, deadline))
        .forEach(
            list -> list.getCommitsList().forEach(each -> expected.put(each.getOther(), each)));
    List<Shard> asked =
        shards.stream().filter(shard -> expected.containsKey(shard.getId())).toList();
    List<SharedCommitVerdict> verdicts =
        askAll(
            asked,
            id -> {
              var commits = SharedCommitList.newBuilder().addAllCommits(expected.get(id)).build();
              return router.leaderCall(id, SharedCommitService.JUDGE, commits, deadline);
            });
    Map<Shard, Long> kept = new LinkedHashMap<>();
    for (int i = 0; i < asked.size(); i++) {
      if (verdicts.get(i).hasWholeUntil()) {
        LOG.warn(
            "Shard {} lacks a commit that another has, so its disks are older",
            asked.get(i).getId());
        kept.put(asked.get(i), verdicts.get(i).getWholeUntil());
      }
    }
    return kept;
  }

  private <R> List<R> askAll(List<Shard> shards, IntFunction<R> call) {
    return Parallel.map(router.lane(), shards, SHARDS_AT_ONCE, shard -> call.apply(shard.getId()));
  }
}
