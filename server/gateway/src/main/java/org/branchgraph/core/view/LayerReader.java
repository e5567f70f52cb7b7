package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;
import static org.branchgraph.core.shard.route.Router.Patience.IMPATIENT;
import static org.branchgraph.core.shard.route.Router.Patience.PATIENT;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.GetRequest;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.LayerPagesMessage;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ScanLayerRequest;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;

/**
 * Reads one layer as it is stored, tombstones included. It spreads a read over the layer's shards,
 * and puts the answers together.
 */
public final class LayerReader {
  /**
   * What a client's read may bring from one shard, and from all, before it has drawn the memory.
   */
  private static final int ROOM_ON_ONE_SHARD = 2 << 20;

  private static final int ROOM_ON_ALL_SHARDS = 8 << 20;

  /** One shard's part of a read. A room of 0 has no limit. */
  private interface Call {
    LayerPagesMessage ask(int shard, List<Span> spans, int room);
  }

  private final Router router;

  LayerReader(Router router) {
    this.router = router;
  }

  /**
   * A weak read. This lane's own replica can mostly answer it at once. It does not wait for a shard
   * to find a leader.
   *
   * @param recent whether the replica chooses the stamp, as with {@link Freshness#RECENT}
   */
  public LayerPages get(
      int layer,
      long stamp,
      boolean recent,
      List<Span> spans,
      int limit,
      boolean content,
      Deadline deadline) {
    int shard = router.shardToRead(router.map(), spans.getFirst().position(layer));
    Replica replica = content ? null : router.replicaHere(shard);
    LayerPages found =
        replica == null ? null : replica.reads().get(layer, stamp, recent, spans, limit);
    if (found != null
        && found.forgottenIn() <= router.map().version()
        && deadline.account().tryCover(Pages.weight(found.pages()))) {
      return found;
    }
    GetRequest.Builder request =
        GetRequest.newBuilder()
            .setLayer(layer)
            .setStamp(stamp)
            .setFreshness(recent ? Freshness.RECENT : Freshness.EXACT)
            .setLimit(limit)
            .setContent(content);
    return get(request.build(), spans, deadline, IMPATIENT);
  }

  /**
   * If shards were left to pick their stamps, the result has the highest, and holds only if it is
   * valid until then.
   *
   * @param request without its spans
   */
  public LayerPages get(
      GetRequest request, List<Span> spans, Deadline deadline, Router.Patience patience) {
    Call call =
        (shard, some, room) -> {
          GetRequest part =
              request.toBuilder().addAllSpans(Span.toMessages(some)).setRoom(room).build();
          return request.getFreshness() == Freshness.LATEST
              ? router.leaderCall(shard, ShardCalls.GET, part, deadline)
              : router.replicaCall(shard, ShardCalls.GET, part, deadline, patience);
        };
    return router.routed(deadline, map -> spread(map, request.getLayer(), spans, call, deadline));
  }

  public Page scan(ScanSpec spec, Span span, Deadline deadline) {
    return scan(spec, List.of(span), deadline).getFirst();
  }

  public List<Page> scan(ScanSpec spec, List<Span> spans, Deadline deadline) {
    return scan(spec, spans, deadline, PATIENT).pages();
  }

  public LayerPages scan(
      ScanSpec spec, List<Span> spans, Deadline deadline, Router.Patience patience) {
    return router.routed(
        deadline,
        map -> {
          Call call =
              (shard, some, room) -> {
                ScanSpec.Builder bounded = spec.toBuilder().setRoom(room);
                if (spec.hasCatalogVersion()) {
                  bounded.setCatalogVersion(map.version());
                }
                ScanLayerRequest part = request(bounded.build(), some);
                return router.replicaCall(shard, ShardCalls.SCAN, part, deadline, patience);
              };
          return spread(map, spec.getLayer(), spans, call, deadline);
        });
  }

  /** For {@link ShardCalls#SCAN}. */
  public static ScanLayerRequest request(ScanSpec spec, List<Span> spans) {
    return ScanLayerRequest.newBuilder().setSpec(spec).addAllSpans(Span.toMessages(spans)).build();
  }

  private LayerPages spread(
      CatalogView map, int layer, List<Span> spans, Call call, Deadline deadline) {
    Fiber.giveWayIfDue();
    LayerPages reply = askShards(map, layer, spans, call, deadline);
    if (reply.forgottenIn() > router.map().version()) {
      throw WRONG_SHARD.because("this node has not heard which branches have been erased");
    }
    return reply;
  }

  private LayerPages askShards(
      CatalogView map, int layer, List<Span> spans, Call call, Deadline deadline) {
    int first = router.shardToRead(map, spans.getFirst().position(layer));
    int together = 1;
    while (together < spans.size()
        && router.shardToRead(map, spans.get(together).position(layer)) == first) {
      together++;
    }
    if (together == spans.size()) {
      return new Tally(call, deadline, 1).ask(first, spans, true);
    }
    Map<Integer, List<Integer>> indexesByShard = new LinkedHashMap<>();
    for (int i = 0; i < spans.size(); i++) {
      int shard = router.shardToRead(map, spans.get(i).position(layer));
      indexesByShard.computeIfAbsent(shard, unused -> new ArrayList<>()).add(i);
    }
    Tally tally = new Tally(call, deadline, indexesByShard.size());
    List<Promise<LayerPages>> replies = new ArrayList<>();
    indexesByShard.forEach(
        (shard, indexes) -> {
          List<Span> some = Lists.transform(indexes, spans::get);
          replies.add(router.lane().spawn(() -> tally.ask(shard, some, shard == first)));
        });
    return combine(spans.size(), List.copyOf(indexesByShard.values()), Promise.awaitAll(replies));
  }

  /** Charges the replies of one read to its caller's account. */
  private static final class Tally {
    private final Call call;
    private final Deadline deadline;
    private final int room;
    private long weight;

    Tally(Call call, Deadline deadline, int shards) {
      this.call = call;
      this.deadline = deadline;
      room = Math.min(ROOM_ON_ONE_SHARD, ROOM_ON_ALL_SHARDS / shards);
    }

    /** Only the part with the read's first span, which must move on, is given more room. */
    LayerPages ask(int shard, List<Span> spans, boolean leading) {
      Account account = deadline.account();
      if (!account.isMetered()) {
        return LayerPages.of(call.ask(shard, spans, 0));
      }
      for (int bytes = room; ; ) {
        int bound = bytes;
        LayerPages reply =
            account.fetch(
                () -> LayerPages.of(call.ask(shard, spans, bound)),
                each -> weight + Pages.weight(each.pages()),
                deadline);
        if (reply.roomNeeded() == 0 || !leading) {
          weight += Pages.weight(reply.pages());
          return reply;
        }
        bytes = reply.roomNeeded();
        account.cover(weight + (long) Pages.COPIES * (bytes + ROOM_ON_ONE_SHARD), deadline);
      }
    }
  }

  private static LayerPages combine(
      int spans, List<List<Integer>> indexes, List<LayerPages> replies) {
    List<Page> pages = Arrays.asList(new Page[spans]);
    LayerPages all = replies.getFirst();
    for (int part = 0; part < replies.size(); part++) {
      LayerPages reply = replies.get(part);
      if (reply.contention() != null) {
        return reply;
      }
      for (int i = 0; i < reply.pages().size(); i++) {
        pages.set(indexes.get(part).get(i), reply.pages().get(i));
      }
      all = all.and(reply, pages);
    }
    return all;
  }
}
