package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;
import static org.branchgraph.core.shard.route.Router.Patience.IMPATIENT;
import static org.branchgraph.core.shard.route.Router.Patience.PATIENT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.ReplyRoom;
import org.branchgraph.core.shard.Contention;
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
  /** What a read may bring from one shard, and from all, before it has drawn the memory. */
  private static final int ROOM_ON_ONE_SHARD = 2 << 20;

  private static final int ROOM_ON_ALL_SHARDS = 8 << 20;

  /** However many reads are under way. */
  private static final int ROOM_MIN = 16 << 10;

  /** A read of no more entities, without content, is nearly always small. */
  private static final int FEW_SPANS = 16;

  /** One shard's part of a read. The room bounds its reply. */
  private interface Call {
    LayerPagesMessage ask(int shard, List<Span> spans, int room);
  }

  private final Router router;
  private final HeapBudget heap;
  private final MirrorChecks mirrors;

  LayerReader(Router router, HeapBudget heap, MirrorChecks mirrors) {
    this.mirrors = mirrors;
    this.heap = heap;
    this.router = router;
  }

  public HeapBudget heap() {
    return heap;
  }

  /**
   * A weak read. This lane's own replica can mostly answer it at once. It does not wait for a shard
   * to find a leader.
   */
  public LayerPages getAt(
      int layer, long stamp, List<Span> spans, int limit, boolean content, Deadline deadline) {
    return get(layer, stamp, 0, false, spans, limit, content, deadline);
  }

  /**
   * As {@link #getAt}, but the replica chooses the stamp, as with {@link Freshness#RECENT}.
   *
   * @param lowest 0, or as {@link GetRequest#getLowestStamp}
   */
  public LayerPages getRecent(
      int layer,
      long stamp,
      long lowest,
      List<Span> spans,
      int limit,
      boolean content,
      Deadline deadline) {
    return get(layer, stamp, lowest, true, spans, limit, content, deadline);
  }

  private LayerPages get(
      int layer,
      long stamp,
      long lowest,
      boolean recent,
      List<Span> spans,
      int limit,
      boolean content,
      Deadline deadline) {
    int shard = router.map().shardAt(spans.getFirst().position(layer)).getId();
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
            .setLowestStamp(lowest)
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
    return router.routed(
        deadline,
        map ->
            spread(
                map, request.getLayer(), spans, call, new Tally(deadline), request.getContent()));
  }

  public Page scan(ScanSpec spec, Span span, Deadline deadline) {
    return scan(spec, List.of(span), deadline).getFirst();
  }

  public List<Page> scan(ScanSpec spec, List<Span> spans, Deadline deadline) {
    return scan(spec, spans, deadline, PATIENT).pages();
  }

  public LayerPages scan(
      ScanSpec spec, List<Span> spans, Deadline deadline, Router.Patience patience) {
    return scan(spec, spans, deadline, patience, () -> new Tally(deadline));
  }

  /**
   * Brings about so many bytes at most, so that even the first span may stay unread, and fails
   * rather than wait for memory.
   *
   * @param besides the weight of what the caller holds together with the reply
   */
  LayerPages scanAhead(ScanQueue.Scan scan, int room, LongSupplier besides, Deadline deadline) {
    return scan(
        scan.spec(),
        scan.spans(),
        deadline,
        scan.patience(),
        () -> new AheadTally(room, besides, deadline));
  }

  private LayerPages scan(
      ScanSpec spec,
      List<Span> spans,
      Deadline deadline,
      Router.Patience patience,
      Supplier<Payer> payers) {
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
                LayerPagesMessage answer =
                    router.replicaCall(shard, ShardCalls.SCAN, part, deadline, patience);
                mirrors.checkAnswer(spec, shard, some.getFirst(), answer.getSent(), deadline);
                return answer;
              };
          return spread(map, spec.getLayer(), spans, call, payers.get(), spec.getContent());
        });
  }

  /** For those who ask a shard themselves. */
  public MirrorChecks mirrors() {
    return mirrors;
  }

  /** For {@link ShardCalls#SCAN}. */
  public static ScanLayerRequest request(ScanSpec spec, List<Span> spans) {
    return ScanLayerRequest.newBuilder().setSpec(spec).addAllSpans(Span.toMessages(spans)).build();
  }

  private LayerPages spread(
      CatalogView map, int layer, List<Span> spans, Call call, Payer payer, boolean content) {
    Fiber.giveWayIfDue();
    int first = map.shardAt(spans.getFirst().position(layer)).getId();
    Map<Integer, List<Integer>> parts = partsBeyond(first, map, layer, spans);
    int shards = Math.max(1, parts.size());
    int wanted = payer.room(shards);
    boolean large = content || spans.size() > FEW_SPANS || !areWithinEntities(spans);
    ReplyRoom shared = large ? heap.largeReads : heap.entityReads;
    long paid = payer.deadline().account().covered() / Pages.COPIES;
    long room = Longs.max((long) ROOM_MIN * (large ? 1 : shards), paid, shared.expect(wanted));
    int each = Math.ceilDiv((int) Math.min(room, wanted), shards);
    LayerPages reply;
    try {
      reply =
          parts.isEmpty()
              ? payer.ask(bytes -> call.ask(first, spans, bytes), each, true)
              : askShards(parts, spans, call, payer, each);
    } finally {
      shared.arrived(wanted);
    }
    if (reply.forgottenIn() > router.map().version()) {
      throw WRONG_SHARD.because("this node has not heard which branches have been erased");
    }
    return reply;
  }

  private static boolean areWithinEntities(List<Span> spans) {
    return Iterables.all(spans, Span::isWithinEntity);
  }

  /** The indexes of each shard's spans, with the first shard first. Empty if that has them all. */
  private Map<Integer, List<Integer>> partsBeyond(
      int first, CatalogView map, int layer, List<Span> spans) {
    int together = 1;
    while (together < spans.size()
        && map.shardAt(spans.get(together).position(layer)).getId() == first) {
      together++;
    }
    if (together == spans.size()) {
      return Map.of();
    }
    Map<Integer, List<Integer>> indexesByShard = new LinkedHashMap<>();
    for (int i = 0; i < spans.size(); i++) {
      int shard = map.shardAt(spans.get(i).position(layer)).getId();
      indexesByShard.computeIfAbsent(shard, unused -> new ArrayList<>()).add(i);
    }
    return indexesByShard;
  }

  private LayerPages askShards(
      Map<Integer, List<Integer>> parts, List<Span> spans, Call call, Payer payer, int room) {
    List<Promise<LayerPages>> replies = new ArrayList<>();
    parts.forEach(
        (shard, indexes) -> {
          List<Span> some = Lists.transform(indexes, spans::get);
          IntFunction<LayerPagesMessage> part = bytes -> call.ask(shard, some, bytes);
          boolean leading = replies.isEmpty();
          replies.add(router.lane().spawn(() -> payer.ask(part, room, leading)));
        });
    return combine(spans.size(), List.copyOf(parts.values()), Promise.awaitAll(replies));
  }

  /** Charges the replies of one read to its caller's account. */
  private interface Payer {
    Deadline deadline();

    /** What so many shards may send together, if the node has room. */
    int room(int shards);

    /**
     * @param part asks one shard, given the room for its reply
     * @param leading whether that shard has the read's first span
     */
    LayerPages ask(IntFunction<LayerPagesMessage> part, int room, boolean leading);
  }

  /** Waits for memory. Only the read's first span, which must move on, is given more room. */
  private static final class Tally implements Payer {
    private final Deadline deadline;
    private long weight;

    Tally(Deadline deadline) {
      this.deadline = deadline;
    }

    @Override
    public Deadline deadline() {
      return deadline;
    }

    @Override
    public int room(int shards) {
      return (int) Math.min((long) ROOM_ON_ONE_SHARD * shards, ROOM_ON_ALL_SHARDS);
    }

    @Override
    public LayerPages ask(IntFunction<LayerPagesMessage> part, int room, boolean leading) {
      Account account = deadline.account();
      for (int bytes = room; ; ) {
        int bound = bytes;
        LayerPages reply =
            account.fetch(
                () -> LayerPages.of(part.apply(bound)),
                each -> weight + Pages.weight(each.pages()),
                deadline);
        if (reply.roomNeeded() == 0 || !leading) {
          weight += Pages.weight(reply.pages());
          return reply;
        }
        bytes = reply.roomNeeded();
        account.admitRecord(bytes);
        long before = Math.min(bytes, ROOM_ON_ONE_SHARD);
        account.cover(weight + Pages.COPIES * (before + bytes), deadline);
      }
    }
  }

  /** See {@link #scanAhead}. */
  private static final class AheadTally implements Payer {
    private final int room;
    private final LongSupplier besides;
    private final Deadline deadline;
    private long weight;

    AheadTally(int room, LongSupplier besides, Deadline deadline) {
      this.room = room;
      this.besides = besides;
      this.deadline = deadline;
    }

    @Override
    public Deadline deadline() {
      return deadline;
    }

    @Override
    public int room(int shards) {
      return room;
    }

    @Override
    public LayerPages ask(IntFunction<LayerPagesMessage> part, int room, boolean leading) {
      LayerPages reply = LayerPages.of(part.apply(room));
      weight += Pages.weight(reply.pages());
      if (!deadline.account().tryCover(besides.getAsLong() + weight)) {
        throw Failure.Kind.UNAVAILABLE.because("there is no room to read ahead");
      }
      return reply;
    }
  }

  private static long clockOf(LayerPages reply) {
    return reply.contention() instanceof Contention turned ? turned.getStamp() : reply.stamp();
  }

  private static LayerPages combine(
      int spans, List<List<Integer>> indexes, List<LayerPages> replies) {
    List<Page> pages = Arrays.asList(new Page[spans]);
    LayerPages all = replies.getFirst();
    for (int part = 0; part < replies.size(); part++) {
      LayerPages reply = replies.get(part);
      if (reply.contention() instanceof Contention contention) {
        long clocks = replies.stream().mapToLong(LayerReader::clockOf).reduce(0, Math::max);
        return LayerPages.turnedBack(contention.toBuilder().setStamp(clocks).build());
      }
      for (int i = 0; i < reply.pages().size(); i++) {
        pages.set(indexes.get(part).get(i), reply.pages().get(i));
      }
      all = all.and(reply, pages);
    }
    return all;
  }
}
