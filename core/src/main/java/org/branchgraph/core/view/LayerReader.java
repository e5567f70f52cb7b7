package org.branchgraph.core.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.ReadReply;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.shard.Router;
import org.branchgraph.core.shard.ShardCalls;

/** Spreads a read of one layer over its shards, and puts the answers together. */
final class LayerReader {
  private final Router router;

  LayerReader(Router router) {
    this.router = router;
  }

  /**
   * If shards were left to pick their stamps, the reply has the highest, and holds only if it is
   * valid until then.
   */
  ReadReply read(ReadRequest request, Deadline deadline, Router.Patience patience) {
    return router.routed(deadline, map -> read(map, dated(request, map), deadline, patience));
  }

  private static ReadRequest dated(ReadRequest request, CatalogView map) {
    return request.hasCatalogVersion()
        ? request.toBuilder().setCatalogVersion(map.version()).build()
        : request;
  }

  private ReadReply read(
      CatalogView map, ReadRequest request, Deadline deadline, Router.Patience patience) {
    if (request.getSpansCount() == 1) {
      return ask(shardOf(map, request, 0), request, deadline, patience);
    }
    Map<Integer, List<Integer>> indexesByShard = new LinkedHashMap<>();
    for (int i = 0; i < request.getSpansCount(); i++) {
      indexesByShard.computeIfAbsent(shardOf(map, request, i), unused -> new ArrayList<>()).add(i);
    }
    if (indexesByShard.size() == 1) {
      return ask(shardOf(map, request, 0), request, deadline, patience);
    }
    List<Promise<ReadReply>> replies = new ArrayList<>();
    indexesByShard.forEach(
        (shard, indexes) -> {
          ReadRequest.Builder part = request.toBuilder().clearSpans();
          indexes.forEach(index -> part.addSpans(request.getSpans(index)));
          replies.add(router.lane().spawn(() -> ask(shard, part.build(), deadline, patience)));
        });
    return combine(request, List.copyOf(indexesByShard.values()), Promise.awaitAll(replies));
  }

  private static int shardOf(CatalogView map, ReadRequest request, int span) {
    return map.shardAt(Keys.position(request.getLayer(), request.getSpans(span).getFrom())).getId();
  }

  private ReadReply ask(
      int shard, ReadRequest request, Deadline deadline, Router.Patience patience) {
    return request.getFreshness() == Freshness.LATEST
        ? router.leaderCall(shard, ShardCalls.READ, request, deadline)
        : router.replicaCall(shard, ShardCalls.READ, request, deadline, patience);
  }

  private static ReadReply combine(
      ReadRequest request, List<List<Integer>> indexes, List<ReadReply> replies) {
    Page[] pages = new Page[request.getSpansCount()];
    ReadReply.Builder all =
        ReadReply.newBuilder().setStamp(request.getStamp()).setValidUntil(Long.MAX_VALUE);
    for (int part = 0; part < replies.size(); part++) {
      ReadReply reply = replies.get(part);
      if (reply.hasContention()) {
        return reply;
      }
      for (int i = 0; i < reply.getPagesCount(); i++) {
        pages[indexes.get(part).get(i)] = reply.getPages(i);
      }
      all.setStamp(Math.max(all.getStamp(), reply.getStamp()))
          .setTookLease(all.getTookLease() || reply.getTookLease())
          .setNewest(Math.max(all.getNewest(), reply.getNewest()))
          .setHorizon(Math.max(all.getHorizon(), reply.getHorizon()))
          .setAhead(Math.max(all.getAhead(), reply.getAhead()))
          .setValidUntil(Math.min(all.getValidUntil(), reply.getValidUntil()));
    }
    return all.addAllPages(Arrays.asList(pages)).build();
  }
}
