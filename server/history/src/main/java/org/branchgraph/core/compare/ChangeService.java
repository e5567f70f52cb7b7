package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageMessage;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.TimeLimits;
import org.branchgraph.core.shard.CommitService;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommit;
import org.branchgraph.core.shard.IndexedCommits;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * The shard's side of {@link ViewDiff}. A small layer is simply scanned. For a large one, the
 * leader finds the changed records once, through the journal or else by one scan, and keeps the
 * list for the pages and intervals that follow.
 *
 * <p>A list draws on the heap's budget while it is made and while it is kept, and gives way to
 * clients. Without room for one, the layer is scanned, which is slower and as right.
 */
public final class ChangeService {
  static final Method<ChangesRequest, PageMessage> CHANGES =
      new Method<>("compare.changes", ChangesRequest.parser(), PageMessage.parser());

  private static final long SMALL_LAYER_BYTES = 256 << 10;
  private static final long INDEX_BYTES_MAX = 64 << 20;
  private static final long ENTRY_BYTES = 8 << 10;
  private static final int BUILDS_AT_ONCE = 2;

  /** Comparisons side by side must not push out each other's lists with every page. */
  private static final int LISTS_KEPT_MIN = 4;

  /** A list of all of a layer's versions takes up to 8 times what the store needs for them. */
  private static final int GROWTH = 8 * LISTS_KEPT_MIN;

  private static final long KEPT_MILLIS = 30_000;
  private static final int SPANS_MAX = 1000;

  private static final long BUILD_WAIT_MILLIS = TimeLimits.MILLIS.workWait();

  /** Covers the versions above {@code since} that the store had once {@code settled} was closed. */
  private record Kept(
      int shard, int layer, long since, long settled, Promise<ChangeIndex> index, Account memory) {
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
  private final HeapBudget heap;
  private final long keptBytesMax;
  private final AtomicBoolean makingRoom = new AtomicBoolean();
  private final Gate builds = new Gate(BUILDS_AT_ONCE);

  /** The least recently used first, each with whether it has been used in this period. */
  private final SequencedMap<Kept, Boolean> kept = new LinkedHashMap<>();

  private ChangeService(
      Rpc rpc, Store store, Replicas replicas, HeapBudget heap, long keptBytesMax) {
    this.heap = heap;
    this.keptBytesMax = keptBytesMax;

    this.store = store;
    this.replicas = replicas;
    lane = rpc.lane();
  }

  /** The lane keeps lists of up to so many bytes in all. */
  public static void serve(
      Rpc rpc, Store store, Replicas replicas, HeapBudget heap, long keptBytesMax) {
    ChangeService service = new ChangeService(rpc, store, replicas, heap, keptBytesMax);
    heap.onShortage(service::makeRoom);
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
    if (isTrailOfOneRecord(read, span)
        || layerBytes(replica, read.getLayer()) <= SMALL_LAYER_BYTES) {
      return read(shard, read, List.of(span));
    }
    ChangeIndex index = ofOneCommit(replica, request);
    index = index == null ? index(replica, request) : index;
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

  private static boolean isTrailOfOneRecord(ScanSpec read, Span span) {
    return read.getHistoryBytes() > 0
        && span.isWithinEntity()
        && span.equals(Spans.of(span.getFrom()));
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

  /** However long ago it was, the log has its keys, unless they are many. */
  private @Nullable ChangeIndex ofOneCommit(Replica replica, ChangesRequest request) {
    ScanSpec read = request.getRead();
    long since = read.getSince();
    if (!request.getOwnedOnly()
        || read.getStamp() != since + 1
        || since < Math.max(request.getJournaledSince(), replica.shard().getBornAt())) {
      return null;
    }
    CommitsQuery query =
        CommitsQuery.newBuilder()
            .setLayer(read.getLayer())
            .setSince(since)
            .setUntil(read.getStamp())
            .setLimit(1)
            .setWithKeys(true)
            .build();
    IndexedCommits found = CommitService.read(replica, store, query, lane);
    IndexedCommit commit =
        Iterables.getFirst(found.getCommitsList(), IndexedCommit.getDefaultInstance());
    return since < found.getForgottenUntil() || commit.getMoreKeys()
        ? null
        : new ChangeIndex.Written(ImmutableSortedSet.copyOf(Spans.ORDER, commit.getKeysList()));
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
    if (kept.containsKey(best)) {
      kept.putLast(best, true);
    }
    best.index().endsBy(lane.deadline(BUILD_WAIT_MILLIS));
    if (best.index().failure() != null) {
      throw best.index().failure();
    }
    return best.serves(read) ? best.built() : null;
  }

  private Kept begin(Replica replica, ChangesRequest request) {
    ScanSpec read = request.getRead();
    long settled = Math.max(settled(read), replica.status(read.getLayer()).getSafe());
    Kept next =
        new Kept(
            replica.id(),
            read.getLayer(),
            read.getSince(),
            settled,
            new Promise<>(),
            heap.openForExtras());
    boolean journaled = read.getSince() >= request.getJournaledSince();
    kept.put(next, true);
    next.index().follow(lane.spawn(() -> buildInTurn(replica, next, journaled)));
    next.index().onDone(unused -> settle(next));
    return next;
  }

  /** It waits for its shard before it takes a place, which other shards' lists need too. */
  private ChangeIndex buildInTurn(Replica replica, Kept wanted, boolean journaled) {
    int layer = wanted.layer();
    replica.awaitReadable(layer, heldPart(replica, layer), wanted.settled(), true);
    return builds.pass(() -> build(replica, wanted, journaled));
  }

  private ChangeIndex build(Replica replica, Kept wanted, boolean journaled) {
    int layer = wanted.layer();
    long since = wanted.since();
    Span held = heldPart(replica, layer);
    long term = replica.status(layer).getTerm();
    replica.awaitReadable(layer, held, wanted.settled(), true);
    long layerBytes = layerBytes(replica, layer);
    long room =
        Math.min(Math.min(INDEX_BYTES_MAX, keptBytesMax - ENTRY_BYTES), GROWTH * layerBytes);
    if (!wanted.memory().tryCover(room + ENTRY_BYTES)) {
      return new ChangeIndex.Everything();
    }
    int most = ChangeIndex.hashesMax(layerBytes, room);
    // The journal has all the shard's layers, so reading a small one itself may be less work.
    long[] hashes = journaled ? replica.changedHashes(layer, since, most, layerBytes) : null;
    ChangeIndex index =
        lane.offload(
                () -> ChangeIndex.build(store, layer, held, since, hashes, room / LISTS_KEPT_MIN))
            .await();
    // A replica that led throughout has not had its records replaced by a snapshot, or moved away.
    if (term == 0 || term != replica.status(layer).getTerm()) {
      throw WRONG_REPLICA.because("the leader of shard " + replica.id() + " has changed");
    }
    return index;
  }

  /** Keeps only what the finished list takes. One that found no room is tried anew next time. */
  private void settle(Kept made) {
    ChangeIndex index = made.built();
    Account memory = made.memory();
    if (index == null || memory.used() == 0) {
      forget(made::equals);
      return;
    }
    memory.giveBack(memory.used() - index.weight() - ENTRY_BYTES);
    long bytes = 0;
    for (Kept each : List.copyOf(kept.keySet()).reversed()) {
      bytes += each.index().isDone() ? each.memory().used() : 0;
      if (bytes > keptBytesMax && each.index().isDone()) {
        each.memory().close();
        kept.remove(each);
      }
    }
  }

  /** Any thread may call. */
  private void makeRoom() {
    if (!makingRoom.getAndSet(true)) {
      lane.execute(
          () -> {
            makingRoom.set(false);
            forget(each -> true);
          });
    }
  }

  private void forgetUnused() {
    forget(each -> !kept.getOrDefault(each, false));
    kept.replaceAll((each, used) -> false);
  }

  /** Those that are still being made stay. */
  private void forget(Predicate<Kept> unwanted) {
    for (Kept each : List.copyOf(kept.keySet())) {
      if (each.index().isDone() && unwanted.test(each)) {
        each.memory().close();
        kept.remove(each);
      }
    }
  }

  private long layerBytes(Replica replica, int layer) {
    return store.approximateBytes(Spans.stored(layer, heldPart(replica, layer)));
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
