package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.Router;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.Upkeep;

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
    if (catalog.view().shardsOf(branch.getId()).size() == 1) {
      return close(branch, deadline);
    }
    shared.keySet().removeIf(layer -> catalog.view().branch(layer) == null);
    return shared
        .computeIfAbsent(
            branch.getId(), unused -> new Batcher<>(lane, all -> close(branch, longest(all))))
        .submit(deadline)
        .await(deadline, "a majority of the shards of '" + branch.getName() + "'");
  }

  private Deadline longest(List<Deadline> deadlines) {
    return new Deadline(lane, deadlines.stream().mapToLong(Deadline::nanos).max().orElseThrow());
  }

  private long close(Branch branch, Deadline deadline) {
    int layer = branch.getId();
    for (int tries = 0; ; tries++) {
      List<ReplicaStatus> before =
          router.onLayer(
              layer,
              deadline,
              shard -> Router.requireUnsplit(layer, shard, status(shard, deadline)));
      long stamp =
          before.stream()
              .mapToLong(ReplicaStatus::getClock)
              .reduce(Math.max(clock.now(), branch.getForkedAt()), Math::max);
      Upkeep close = Upkeep.newBuilder().setClose(stamp).build();
      List<ReplicaStatus> after =
          router.onLayer(
              layer,
              deadline,
              shard ->
                  Router.requireUnsplit(
                      layer,
                      shard,
                      router.leaderCall(shard.getId(), ShardCalls.UPKEEP, close, deadline)));
      // Logging in the same term proves that whoever gave the clock was no deposed leader.
      if (reigns(before).equals(reigns(after))) {
        return stamp;
      }
      deadline.backOff(tries, UNAVAILABLE.because("the branch's shards keep changing leaders"));
    }
  }

  private ReplicaStatus status(Shard shard, Deadline deadline) {
    StatusRequest request = StatusRequest.getDefaultInstance();
    return router.leaderCall(shard.getId(), ShardCalls.LEADER_STATUS, request, deadline);
  }

  private static List<List<Long>> reigns(List<ReplicaStatus> statuses) {
    return statuses.stream()
        .map(status -> List.of((long) status.getShard().getId(), status.getTerm()))
        .toList();
  }
}
