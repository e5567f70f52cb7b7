package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;
import org.branchgraph.core.shard.route.Bundles;
import org.branchgraph.core.shard.route.Router;

/**
 * Gets all shards of a branch to close one stamp that is at or above their last commits. Without
 * that promise, a later write could be stamped below a fork and leak into it.
 */
final class Barriers {
  /** A shard may keep a fork waiting, so transactions do not share its barrier. */
  private record Kind(int layer, boolean forFork) {}

  /** A shard with its range, so that both halves of a split count as new. */
  private record Span(int shard, long from, long to) {
    static Span of(Shard shard) {
      return new Span(shard.getId(), shard.getFrom(), shard.getTo());
    }
  }

  private final Router router;
  private final Bundles bundles;
  private final Catalog catalog;
  private final Clock clock;
  private final Lane lane;

  /** Only for branches on several shards, where concurrent callers save much by sharing. */
  private final Map<Kind, Batcher<Deadline, Long>> shared = new HashMap<>();

  private long allTries;

  Barriers(Router router, Catalog catalog, Clock clock) {
    this.router = router;
    this.catalog = catalog;
    this.clock = clock;
    lane = router.lane();
    bundles = new Bundles(router);
  }

  long tries() {
    return allTries;
  }

  long pass(Branch branch, boolean forFork, Deadline deadline) {
    if (catalog.view().onlyShardOf(branch.getId()) != null) {
      return close(List.of(branch), 0, forFork, deadline);
    }
    shared.keySet().removeIf(kind -> catalog.view().branch(kind.layer()) == null);
    return shared
        .computeIfAbsent(
            new Kind(branch.getId(), forFork),
            unused -> new Batcher<>(lane, all -> close(List.of(branch), 0, forFork, longest(all))))
        .submit(deadline)
        .await(deadline, "a majority of the shards of '" + branch.getName() + "'");
  }

  private Deadline longest(List<Deadline> deadlines) {
    return new Deadline(lane, deadlines.stream().mapToLong(Deadline::nanos).max().orElseThrow());
  }

  /** One stamp for all the branches, at least so far above what their shards have issued. */
  long close(List<Branch> branches, long margin, boolean forFork, Deadline deadline) {

    // A mirror's fork point is another cluster's stamp, and nothing commits on a mirror.
    long floor =
        branches.stream()
            .mapToLong(branch -> branch.getMirror() ? 0 : branch.getForkedAt())
            .reduce(0, Math::max);
    // Among thousands of shards some leader changes during every try, so each is proven only once.
    Set<Span> proven = new HashSet<>();
    for (int tries = 0; ; tries++) {
      allTries++;
      boolean askingAll = proven.isEmpty();
      Map<Span, ReplicaStatus> before =
          onShards(
              branches,
              proven,
              ShardCalls.LEADER_STATUS,
              StatusRequest.getDefaultInstance(),
              deadline);
      long stamp =
          before.values().stream()
                  .mapToLong(ReplicaStatus::getClock)
                  .reduce(Math.max(clock.now(), floor), Math::max)
              + margin;

      AdminCommand close = AdminCommand.newBuilder().setClose(stamp).setForFork(forFork).build();
      Map<Span, ReplicaStatus> after =
          onShards(branches, proven, ShardCalls.ADMIN_COMMAND, close, deadline);
      for (Map.Entry<Span, ReplicaStatus> asked : before.entrySet()) {
        // A majority in the same term proves that whoever gave the clock was no deposed leader.
        if (after.get(asked.getKey()) instanceof ReplicaStatus closed
            && closed.getTerm() == asked.getValue().getTerm()) {
          proven.add(asked.getKey());
          floor = Math.max(floor, asked.getValue().getClock());
        }
      }
      if (proven.containsAll(before.keySet())) {
        if (!askingAll) {
          // Terms no longer matter: whichever leader closes a stamp binds its successors.
          onShards(branches, Set.of(), ShardCalls.ADMIN_COMMAND, close, deadline);
        }
        return stamp;
      }
      deadline.backOff(tries, UNAVAILABLE.because("the branch's shards keep changing leaders"));
    }
  }

  /** Calls each shard that is not left out once, however many of the branches it holds. */
  private <Q extends MessageLite> Map<Span, ReplicaStatus> onShards(
      List<Branch> branches,
      Set<Span> leftOut,
      Method<Q, ReplicaStatus> method,
      Q request,
      Deadline deadline) {
    return router.routed(
        deadline,
        map -> {
          Map<Shard, Integer> lastLayers = new LinkedHashMap<>();
          for (Branch branch : branches) {
            int layer = branch.getId();
            map.shardsOf(layer).forEach(shard -> lastLayers.merge(shard, layer, Math::max));
          }
          lastLayers.keySet().removeIf(shard -> leftOut.contains(Span.of(shard)));
          List<Integer> ids = lastLayers.keySet().stream().map(Shard::getId).toList();
          List<Promise<ReplicaStatus>> calls = bundles.callLeaders(ids, method, request, deadline);
          Map<Span, ReplicaStatus> statuses = new LinkedHashMap<>();
          lastLayers.forEach(
              (shard, layer) ->
                  statuses.put(
                      Span.of(shard),
                      router.requireUnsplit(layer, shard, calls.get(statuses.size()).await())));
          return statuses;
        });
  }
}
