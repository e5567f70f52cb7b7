package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageMessage;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * The shard's side of {@link Delta}. A small layer is simply scanned. For a large one, the leader
 * finds the changed records once, through the journal or else by one scan, and keeps the list for
 * the pages and intervals that follow.
 */
public final class ChangeService {
  static final Method<ChangesRequest, PageMessage> CHANGES =
      new Method<>("compare.changes", ChangesRequest.parser(), PageMessage.parser());

  private static final long SMALL_LAYER_BYTES = 256 << 10;
  private static final long KEPT_BYTES_MAX = 64 << 20;
  private static final long ENTRY_BYTES = 32 << 10;
  private static final long KEPT_MILLIS = 30_000;
  private static final int SPANS_MAX = 1000;

  /** Well within a caller's patience for one try. */
  private static final long BUILD_WAIT_MILLIS = 250;

  /** Covers the versions above {@code since} that the store had once {@code settled} was closed. */
  private record Kept(int shard, int layer, long since, long settled, Promise<ChangeIndex> index) {
    boolean serves(ScanSpec read) {
      // A coarse index would make a narrower interval cost as much as its own.
      return index.failure() == null
          && settled >= ChangeService.settled(read)
          && (since == read.getSince()
              || (since < read.getSince() && built() instanceof ChangeIndex.Versions));
    }

    @Nullable ChangeIndex built() {
      return index.isDone() && index.failure() == null ? index.await() : null;
    }
  }

  private final Lane lane;
  private final Store store;
  private final Replicas replicas;

  /** The least recently used first, each with whether it has been used in this period. */
  private final SequencedMap<Kept, Boolean> kept = new LinkedHashMap<>();

  private ChangeService(Rpc rpc, Store store, Replicas replicas) {

    this.store = store;
    this.replicas = replicas;
    lane = rpc.lane();
  }

  public static void serve(Rpc rpc, Store store, Replicas replicas) {
    ChangeService service = new ChangeService(rpc, store, replicas);
    rpc.serve(CHANGES, (shard, request) -> service.changes(shard, request).toMessage());
    rpc.lane().every(KEPT_MILLIS, service::forgetUnused);
  }

  private Page changes(int shard, ChangesRequest request) {
    Replica replica = replicas.get(shard);
    ScanSpec read = request.getRead();
    Span span = Span.of(request.getSpan());
    replica.awaitReadable(read.getLayer(), span, settled(read), true);
    if (replica.isDraining(read.getLayer(), read.getSuperseded() ? 0 : read.getSince())) {
      // What the store has now would lack changes, or the versions that they supersede.
      lane.sleep(BUILD_WAIT_MILLIS);
      return Pages.unread(span);
    }
    Span held = Spans.before(span, read.getLayer(), replica.shard().getTo());
    if (store.approximateBytes(Spans.stored(read.getLayer(), heldPart(replica, read.getLayer())))
        <= SMALL_LAYER_BYTES) {
      return read(shard, read, List.of(span));
    }
    ChangeIndex index = index(replica, request);
    if (index == null) {
      return Pages.unread(span);
    }
    List<Span> spans = index.spans(held, read.getSince(), read.getStamp(), SPANS_MAX + 1);
    ByteString resume = held.equals(span) ? ByteString.EMPTY : held.getTo();
    if (spans.size() > SPANS_MAX) {
      resume = spans.removeLast().getFrom();
    }
    Page page = read(shard, read, spans);
    return page.getResume().isEmpty() ? page.resumingAt(resume) : page;
  }

  /** The spans' pages as one, up to the first that is cut short. */
  private Page read(int shard, ScanSpec read, List<Span> spans) {

    PageWriter joined = new PageWriter();
    for (Page page : replicas.get(shard).reads().scan(read, spans).pages()) {
      joined.addAll(page);
      if (!page.getResume().isEmpty()) {
        return joined.build(page.getResume());
      }
    }
    return joined.build();
  }

  /** A layer has one build under way at a time, since that may well serve the others too. */
  private @Nullable ChangeIndex index(Replica replica, ChangesRequest request) {
    ScanSpec read = request.getRead();
    List<Kept> known =
        kept.keySet().stream()
            .filter(each -> each.shard() == replica.id() && each.layer() == read.getLayer())
            .toList();
    Kept best =
        known.stream()
            .filter(each -> each.serves(read))
            .findFirst()
            .or(() -> known.stream().filter(each -> !each.index().isDone()).findFirst())
            .orElseGet(() -> begin(replica, request));
    kept.putLast(best, true);
    best.index().endsBy(lane.deadline(BUILD_WAIT_MILLIS));
    if (best.index().failure() != null) {
      throw best.index().failure();
    }
    return best.serves(read) ? best.built() : null;
  }

  private Kept begin(Replica replica, ChangesRequest request) {
    ScanSpec read = request.getRead();
    long settled = Math.max(settled(read), replica.status(read.getLayer()).getSafe());
    Kept next = new Kept(replica.id(), read.getLayer(), read.getSince(), settled, new Promise<>());
    boolean journaled = read.getSince() >= request.getJournaledSince();
    next.index().follow(lane.spawn(() -> build(replica, next, journaled)));
    next.index().onDone(unused -> forgetOldest());
    return next;
  }

  private ChangeIndex build(Replica replica, Kept wanted, boolean journaled) {
    int layer = wanted.layer();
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
    for (Kept each : List.copyOf(kept.keySet()).reversed()) {
      ChangeIndex index = each.built();
      bytes += ENTRY_BYTES + (index == null ? 0 : index.weight());
      if (bytes > KEPT_BYTES_MAX) {
        kept.remove(each);
      }
    }
  }

  private void forgetUnused() {
    kept.values().removeIf(used -> !used);
    kept.replaceAll((each, used) -> false);
  }

  private static Span heldPart(Replica replica, int layer) {
    long first = Keys.firstPosition(layer);
    return Spans.hashes(
        Math.max(0, replica.shard().getFrom() - first), replica.shard().getTo() - first);
  }

  private static long settled(ScanSpec read) {
    return read.getSettledAt() == 0 ? read.getStamp() : read.getSettledAt();
  }
}
