package org.branchgraph.core.transaction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.Router;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StatusRequest;

/** Finds the newest stamp at which this side of a partition can serve a branch. */
final class Fallbacks {
  /** Asking all shards of a huge branch would make one failure cost nodes squared. */
  private static final int SHARDS_SAMPLED = 32;

  private static final long POLL_MILLIS = 200;
  private static final long KEPT_MILLIS = 700;

  private final Rpc rpc;
  private final Router router;
  private final Catalog catalog;
  private final Map<Integer, Promise<Long>> recentPolls = new HashMap<>();

  Fallbacks(Rpc rpc, Router router, Catalog catalog) {
    this.rpc = rpc;
    this.router = router;
    this.catalog = catalog;
  }

  /** A stamp that serves the spans, and probably the rest of the layer; 0 if none does. */
  long stampFor(int layer, List<Span> spans, Deadline deadline) {
    Set<Integer> needed = new LinkedHashSet<>();
    spans.forEach(
        span -> needed.add(catalog.view().shardAt(Keys.position(layer, span.getFrom())).getId()));
    List<Promise<Long>> required = needed.stream().map(this::poll).toList();
    List<Promise<Long>> sampled =
        catalog.view().shardsOf(layer).stream()
            .limit(SHARDS_SAMPLED)
            .map(Shard::getId)
            .map(this::poll)
            .toList();
    long stamp = Long.MAX_VALUE;
    for (Promise<Long> safe : required) {
      stamp = Math.min(stamp, safe.await(deadline, "a replica"));
    }
    for (Promise<Long> safe : sampled) {
      long served = safe.await(deadline, "a replica");
      stamp = served == 0 ? stamp : Math.min(stamp, served);
    }
    return stamp;
  }

  private Promise<Long> poll(int shard) {
    Promise<Long> poll = recentPolls.get(shard);
    if (poll == null) {
      poll = rpc.lane().spawn(() -> bestSafeStamp(shard));
      recentPolls.put(shard, poll);
      rpc.lane().schedule(KEPT_MILLIS, () -> recentPolls.remove(shard));
    }
    return poll;
  }

  private long bestSafeStamp(int shard) {
    Deadline deadline = rpc.lane().deadline(POLL_MILLIS);
    List<Promise<ReplicaStatus>> replies = new ArrayList<>();
    for (String node : router.members(shard)) {
      replies.add(
          router.send(
              node, shard, ShardCalls.STATUS, StatusRequest.getDefaultInstance(), deadline));
    }
    long best = 0;
    for (Promise<ReplicaStatus> reply : replies) {
      best = reply.settle() == null ? Math.max(best, reply.await().getSafe()) : best;
    }
    return best;
  }
}
