package org.branchgraph.core.shard.index;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.TimeLimits;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.ScanSpec;

/** Answers searches from the lists of one lane's replicas, and decides which lists there are. */
public final class IndexService {
  /** Keyed by name. */
  public static final CatalogTable<IndexRow> INDEXES =
      new CatalogTable<>("index", IndexRow.parser());

  public static final Method<SearchRequest, SearchReply> SEARCH =
      new Method<>("index.search", SearchRequest.parser(), SearchReply.parser());

  private static final long BUILD_WAIT_MILLIS = TimeLimits.MILLIS.workWait();

  private static final int BUILDS_AT_ONCE = 2;
  private static final long TIDY_MILLIS = 5000;

  /** A list that has answered within this time is in use. One that lacked room waits as long. */
  private static final long IN_USE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Name(int shard, int layer, String prop) {}

  private final Lane lane;
  private final Replicas replicas;
  private final Catalog catalog;
  private final IndexMemory memory;
  private final Gate builds = new Gate(BUILDS_AT_ONCE);
  private final Map<Name, PropList> lists = new LinkedHashMap<>();
  private final AtomicBoolean heapIsShort = new AtomicBoolean();
  private long refusalsSeen;
  private boolean tidies;

  private IndexService(Lane lane, Replicas replicas, Catalog catalog, IndexMemory memory) {
    this.lane = lane;
    this.replicas = replicas;
    this.catalog = catalog;
    this.memory = memory;
  }

  public static void serve(Rpc rpc, Replicas replicas, Catalog catalog, IndexMemory memory) {
    rpc.serve(SEARCH, new IndexService(rpc.lane(), replicas, catalog, memory)::search);
  }

  private SearchReply search(int shard, SearchRequest request) {
    Replica replica = replicas.get(shard);
    ScanSpec spec = request.getSpec();
    int layer = spec.getLayer();
    Span span = Span.of(request.getSpan());
    requireReadable(replica, spec, span);
    PropList list = list(replica, new Name(shard, layer, request.getSearch().getProp()));
    if (!list.built.endsBy(lane.deadline(BUILD_WAIT_MILLIS))) {
      return without(SearchReply.Outcome.BUILDING);
    }
    list.built.await();
    long settled = spec.getSettledAt() == 0 ? spec.getStamp() : spec.getSettledAt();
    replica.reads().awaitSettled(layer, List.of(span), settled);
    requireReadable(replica, spec, span);
    if (list.isOutdated()) {
      return without(SearchReply.Outcome.BUILDING);
    } else if (replica.isDraining(layer, 0)) {
      // A list hears of staged records only as they are drained.
      return without(SearchReply.Outcome.NO_LIST);
    }
    return list.search(request.getSearch().getIntervalsList(), request.getRoom()).toBuilder()
        .setSent(replica.state().progress().getSent())
        .build();
  }

  /** Otherwise pruning may have taken a version before the list was made. */
  private static void requireReadable(Replica replica, ScanSpec spec, Span span) {
    replica.requireHolds(Keys.firstPosition(spec.getLayer()) | Spans.lastHash(span));
    replica
        .reads()
        .requireReadable(spec.getLayer(), List.of(span), spec.getStamp(), spec.getPinned());
    if (spec.hasCatalogVersion()
        && spec.getCatalogVersion() < replica.horizon().getCatalogVersion()) {
      throw Failure.Kind.WRONG_SHARD.because(
          "this node's copy of the catalog is too old for that stamp");
    }
  }

  private static SearchReply without(SearchReply.Outcome reason) {
    return SearchReply.newBuilder().setOutcome(reason).build();
  }

  private PropList list(Replica replica, Name name) {
    PropList known = lists.get(name);
    if (known != null && !isSpent(known)) {
      return known;
    } else if (known != null) {
      known.giveUp();
    }
    PropList list = new PropList(replica, name.layer(), name.prop(), memory.open());
    lists.put(name, list);
    list.built.follow(lane.spawn(() -> builds.pass(() -> build(list))));
    if (!tidies) {
      tidies = true;
      memory.heap().onShortage(this::makeRoom);
      lane.every(TIDY_MILLIS, this::tidy);
    }
    return list;
  }

  private Done build(PropList list) {
    try (IndexMemory.Share scanning = memory.open()) {
      list.build(scanning);
    }
    return Done.DONE;
  }

  private static boolean isSpent(PropList list) {
    return list.isOutdated()
        || list.built.failure() != null
        || (list.isGivenUp() && (!list.lackedRoom() || list.idleNanos() > IN_USE_NANOS));
  }

  /** Runs on any thread. Clients' work goes before what only saves time. */
  private void makeRoom() {
    if (heapIsShort.compareAndSet(false, true)) {
      lane.execute(
          () -> {
            heapIsShort.set(false);
            lists.values().forEach(PropList::giveUpForRoom);
          });
    }
  }

  /** Lists that are not in use go if their index has, or if another list has lacked room. */
  private void tidy() {
    boolean crowded = memory.refusals() > refusalsSeen;
    refusalsSeen = memory.refusals();
    Set<String> indexed = new HashSet<>();
    catalog.view().rows(INDEXES, "").values().forEach(row -> indexed.addAll(row.getPropsList()));
    for (var each = lists.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Name, PropList> entry = each.next();
      PropList list = entry.getValue();
      boolean unused = list.built.isDone() && list.idleNanos() > IN_USE_NANOS;
      if (isSpent(list) || (unused && (crowded || !indexed.contains(entry.getKey().prop())))) {
        list.giveUp();
        each.remove();
      }
    }
  }
}
