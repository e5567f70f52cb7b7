package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.store.Store;

/**
 * The shard's side of {@link Delta}. A small layer is simply scanned. For a large one, the leader
 * finds the changed records once, through the journal or else by one scan, and keeps the list for
 * the pages and intervals that follow.
 */
public final class ChangeService {
  static final Method<ChangesRequest, Page> CHANGES =
      new Method<>("compare.changes", ChangesRequest.parser(), Page.parser());

  private static final long SMALL_LAYER_BYTES = 256 << 10;
  private static final long KEPT_BYTES_MAX = 64 << 20;
  private static final long KEPT_MILLIS = 30_000;
  private static final int SPANS_MAX = 1000;

  /** Well within a caller's patience for one try. */
  private static final long BUILD_WAIT_MILLIS = 250;

  private record Place(int shard, int layer) {}

  /** Holds the versions above {@code since} that the store had once {@code settled} was closed. */
  private record Kept(long since, long settled, Promise<ChangeIndex> index) {}

  private final Rpc rpc;
  private final Lane lane;
  private final Store store;
  private final Replicas replicas;
  private final Map<Place, Kept> kept = new LinkedHashMap<>();
  private final Set<Place> usedLately = new HashSet<>();

  private ChangeService(Rpc rpc, Store store, Replicas replicas) {
    this.rpc = rpc;
    this.store = store;
    this.replicas = replicas;
    lane = rpc.lane();
  }

  public static void serve(Rpc rpc, Store store, Replicas replicas) {
    ChangeService service = new ChangeService(rpc, store, replicas);
    rpc.serve(CHANGES, service::changes);
    rpc.lane().every(KEPT_MILLIS, service::forgetUnused);
  }

  private Page changes(int shard, ChangesRequest request) {
    Replica replica = replicas.get(shard);
    ReadRequest read = request.getRead();
    Span span = read.getSpans(0);
    replica.awaitReadable(read.getLayer(), span, settled(read), true);
    Span held = Spans.before(span, read.getLayer(), replica.shard().getTo());
    if (store.approximateBytes(Spans.stored(read.getLayer(), heldPart(replica, read.getLayer())))
        <= SMALL_LAYER_BYTES) {
      return read(shard, read, List.of(span));
    }
    Promise<ChangeIndex> index = index(replica, request);
    lane.spawn(() -> index.await(lane.deadline(BUILD_WAIT_MILLIS), "an index")).settle();
    if (!index.isDone()) {
      return Page.newBuilder().setResume(span.getFrom()).build();
    }
    List<Span> spans = index.await().spans(held, read.getSince(), read.getStamp(), SPANS_MAX + 1);
    ByteString resume = held.equals(span) ? ByteString.EMPTY : held.getTo();
    if (spans.size() > SPANS_MAX) {
      resume = spans.removeLast().getFrom();
    }
    Page page = read(shard, read, spans);
    return page.getResume().isEmpty() ? page.toBuilder().setResume(resume).build() : page;
  }

  /** The spans' pages as one, up to the first that is cut short. */
  private Page read(int shard, ReadRequest read, List<Span> spans) {
    ReadRequest narrowed = read.toBuilder().clearSpans().addAllSpans(spans).build();
    Page.Builder joined = Page.newBuilder();
    Deadline deadline = lane.deadline(KEPT_MILLIS);
    for (Page page :
        rpc.call(rpc.self(), shard, ShardCalls.READ, narrowed, deadline).await().getPagesList()) {
      joined.addAllVersions(page.getVersionsList());
      if (!page.getResume().isEmpty()) {
        return joined.setResume(page.getResume()).build();
      }
    }
    return joined.build();
  }

  private Promise<ChangeIndex> index(Replica replica, ChangesRequest request) {
    ReadRequest read = request.getRead();
    Place place = new Place(replica.id(), read.getLayer());
    long since = read.getSince();
    Kept known = kept.get(place);
    if (known != null && known.index().failure() == null) {
      if (known.since() <= since && settled(read) <= known.settled()) {
        usedLately.add(place);
        return known.index();
      } else if (!known.index().isDone()) {
        // One build at a time. The caller asks again.
        return new Promise<>();
      }
      // Now and then cover the other caller's needs too, or two could displace each other for ever.
      since = lane.random().nextBoolean() ? Math.min(since, known.since()) : since;
    }
    long settled = Math.max(settled(read), replica.status(read.getLayer()).getSafe());
    Kept next = new Kept(since, settled, new Promise<>());
    boolean journaled = since >= request.getJournaledSince();
    Promise<ChangeIndex> index = next.index();
    kept.remove(place);
    kept.put(place, next);
    usedLately.add(place);
    index.follow(lane.spawn(() -> build(replica, read.getLayer(), next, journaled)));
    index.onDone(unused -> forgetOldest());
    return index;
  }

  private ChangeIndex build(Replica replica, int layer, Kept wanted, boolean journaled) {
    long since = wanted.since();
    Span held = heldPart(replica, layer);
    long term = replica.status(layer).getTerm();
    replica.awaitReadable(layer, held, wanted.settled(), true);
    long[] hashes = journaled ? replica.changedHashes(layer, since) : null;
    ChangeIndex index =
        lane.offload(() -> ChangeIndex.build(store, layer, held, since, hashes)).await();
    // A replica that led throughout has not had its records replaced by a snapshot, or moved away.
    if (term == 0 || term != replica.status(layer).getTerm()) {
      throw WRONG_REPLICA.because("the leader of shard " + replica.id() + " has changed");
    }
    return index;
  }

  private void forgetOldest() {
    long bytes = 0;
    for (Place place : List.copyOf(kept.keySet()).reversed()) {
      Promise<ChangeIndex> index = Invariants.present(kept.get(place), "an index").index();
      bytes += index.isDone() && index.failure() == null ? index.await().weight() : 0;
      if (bytes > KEPT_BYTES_MAX) {
        kept.remove(place);
      }
    }
  }

  private void forgetUnused() {
    kept.keySet().retainAll(usedLately);
    usedLately.clear();
  }

  private static Span heldPart(Replica replica, int layer) {
    long first = Keys.firstPosition(layer);
    return Spans.hashes(
        Math.max(0, replica.shard().getFrom() - first), replica.shard().getTo() - first);
  }

  private static long settled(ReadRequest read) {
    return read.getSettledAt() == 0 ? read.getStamp() : read.getSettledAt();
  }
}
