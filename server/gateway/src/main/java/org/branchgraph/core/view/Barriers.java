package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.Upkeep;
import org.branchgraph.core.shard.route.Router;

/**
 * Gets all shards of a branch to close one stamp that is at or above their last commits. Without
 * that promise, a later write could be stamped below a fork and leak into it.
 */
final class Barriers {

  private final Router router;
  private final Catalog catalog;
  private final Clock clock;
  private final Lane lane;

  /** Only for branches on several shards, where concurrent callers save much by sharing. */
  private final Map<Integer, Batcher<Deadline, Long>> shared = new HashMap<>();

  Barriers(Router router, Catalog catalog, Clock clock) {
    this.router = router;
    this.catalog = catalog;
    this.clock = clock;
    lane = router.lane();
  }

  long pass(Branch branch, Deadline deadline) {
    if (catalog.view().onlyShardOf(branch.getId()) != null) {
      return close(List.of(branch), 0, deadline);
    }
    shared.keySet().removeIf(layer -> catalog.view().branch(layer) == null);
    return shared
        .computeIfAbsent(
            branch.getId(),
            unused -> new Batcher<>(lane, all -> close(List.of(branch), 0, longest(all))))
        .submit(deadline)
        .await(deadline, "a majority of the shards of '" + branch.getName() + "'");
  }

  private Deadline longest(List<Deadline> deadlines) {
    return new Deadline(lane, deadlines.stream().mapToLong(Deadline::nanos).max().orElseThrow());
  }

  /** One stamp for all the branches, at least so far above what their shards have issued. */
  long close(List<Branch> branches, long margin, Deadline deadline) {

    // A mirror's fork point is another cluster's stamp, and nothing commits on a mirror.
    long floor =
        branches.stream()
            .mapToLong(branch -> branch.getMirror() ? 0 : branch.getForkedAt())
            .reduce(0, Math::max);
    for (int tries = 0; ; tries++) {
      List<ReplicaStatus> before = onShards(branches, deadline, shard -> status(shard, deadline));
      long stamp =
          before.stream()
                  .mapToLong(ReplicaStatus::getClock)
                  .reduce(Math.max(clock.now(), floor), Math::max)
              + margin;

      List<ReplicaStatus> after =
          onShards(branches, deadline, shard -> closeShard(shard, stamp, deadline));
      // A majority in the same term proves that whoever gave the clock was no deposed leader.
      if (reigns(before).equals(reigns(after))) {
        return stamp;
      }
      deadline.backOff(tries, UNAVAILABLE.because("the branch's shards keep changing leaders"));
    }
  }

  private ReplicaStatus closeShard(Shard shard, long stamp, Deadline deadline) {
    return router.leaderCall(
        shard.getId(), ShardCalls.UPKEEP, Upkeep.newBuilder().setClose(stamp).build(), deadline);
  }

  private ReplicaStatus status(Shard shard, Deadline deadline) {
    StatusRequest request = StatusRequest.getDefaultInstance();
    return router.leaderCall(shard.getId(), ShardCalls.LEADER_STATUS, request, deadline);
  }

  /** Calls each shard once, however many of the branches it holds. */
  private List<ReplicaStatus> onShards(
      List<Branch> branches, Deadline deadline, Function<Shard, ReplicaStatus> call) {
    return router.routed(
        deadline,
        map -> {
          Map<Shard, Integer> lastLayers = new LinkedHashMap<>();
          for (Branch branch : branches) {
            int layer = branch.getId();
            map.shardsOf(layer).forEach(shard -> lastLayers.merge(shard, layer, Math::max));
          }
          List<Promise<ReplicaStatus>> calls = new ArrayList<>();
          lastLayers.forEach(
              (shard, layer) ->
                  calls.add(
                      lane.spawn(() -> Router.requireUnsplit(layer, shard, call.apply(shard)))));
          return Promise.awaitAll(calls);
        });
  }

  private static List<List<Long>> reigns(List<ReplicaStatus> statuses) {
    return statuses.stream()
        .map(status -> List.of((long) status.getShard().getId(), status.getTerm()))
        .toList();
  }
}
