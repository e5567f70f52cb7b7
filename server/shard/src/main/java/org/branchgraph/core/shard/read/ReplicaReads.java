package org.branchgraph.core.shard.read;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Contention;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.GetRequest;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.LayerPagesMessage;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.Progress;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.RefreshRequest;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ScanLayerRequest;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.leader.Proposer;
import org.branchgraph.core.shard.leader.ReadLeases;
import org.branchgraph.core.shard.state.LayerHolds;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.store.CacheMiss;
import org.jspecify.annotations.Nullable;

/**
 * Serves a replica's two reads: {@code get} for transactions, and {@code scan} for jobs and for the
 * past. It answers at a stamp only when nothing more can commit below it.
 */
public final class ReplicaReads {
  private static final long WAIT_MILLIS = 1000;
  private static final int SPANS_PER_TURN = 16;
  private static final int GET_BYTES_MAX = 2 << 20;

  private final Replica replica;
  private final Lane lane;
  private final ReplicaRecords records;
  private final ShardState state;
  private final Locks locks;
  private final TypeIndex types;
  private final Watches watches;
  private final EraCheck eraCheck;

  public ReplicaReads(
      Replica replica,
      Lane lane,
      ReplicaRecords records,
      Locks locks,
      TypeIndex types,
      Watches watches,
      EraCheck eraCheck) {
    this.replica = replica;
    this.lane = lane;
    this.records = records;
    this.locks = locks;
    this.types = types;
    this.watches = watches;
    this.eraCheck = eraCheck;
    state = records.state();
  }

  /** Only on the leader. */
  public ReadLeases leases(int layer) {
    return new ReadLeases(replica, lane, records, locks, layer);
  }

  /**
   * Reads a few entities from their rows, in one step. Null if that would take a wait or a scan, or
   * if something is wrong: {@link ShardCalls#GET} then waits, or says what.
   *
   * @param recent whether to read as {@link Freshness#RECENT} does
   */
  public @Nullable LayerPages get(
      int layer, long wanted, boolean recent, List<Span> spans, int limit) {
    return get(layer, wanted, recent, spans, limit, GET_BYTES_MAX);
  }

  private @Nullable LayerPages get(
      int layer, long wanted, boolean recent, List<Span> spans, int limit, int bytesMax) {
    long closed = state.closed();
    long stamp = recent ? recent(wanted) : wanted;
    long safe = state.safe(layer);
    if (spans.size() > SPANS_PER_TURN || (stamp > closed && !replica.isLeader())) {
      return null;
    }
    List<Page> pages = new ArrayList<>(spans.size());
    try {
      requireReadable(layer, spans, stamp, false);
      if (stamp > safe && !isSettled(layer, spans, stamp)) {
        return null;
      }
      long counted = Fiber.recordsCounted();
      for (int i = 0, bytes = 0; i < spans.size(); i++) {
        if (i > 0 && Fiber.recordsCounted() - counted > LayerScan.LANE_STEPS_MAX) {
          return null;
        }
        Span span = spans.get(i);
        Page page = LayerScan.get(records, layer, span, span.since(), stamp, limit, bytesMax);
        bytes += page.bytes();
        if (bytes > bytesMax) {
          return null;
        }
        pages.add(page);
      }
    } catch (CacheMiss | Failure e) {
      return null;
    }
    replica.load().noteRead();
    return describe(pages, layer, stamp, Math.max(stamp, safe), null, false, false);
  }

  private long recent(long wanted) {
    return Math.max(wanted, replica.lease().limit(state.closed()));
  }

  /** It does not wait: a read that has to gets a fiber. */
  public Promise<LayerPagesMessage> get(GetRequest asked) {
    GetRequest request = withoutEntry(asked);
    List<Span> spans = Span.of(request.getSpansList());
    LayerPages found =
        request.getContent() || request.getFreshness() == Freshness.LATEST
            ? null
            : get(
                request.getLayer(),
                request.getStamp(),
                request.getFreshness() == Freshness.RECENT,
                spans,
                request.getLimit(),
                request.getRoom() > 0 ? Math.min(request.getRoom(), GET_BYTES_MAX) : GET_BYTES_MAX);
    return found != null
        ? Promise.of(found.toMessage())
        : lane.spawn(() -> getInTurn(request, spans).toMessage());
  }

  /**
   * Lowers the stamp to the highest that needs no entry, where the reader allows that. A quiet
   * leader has committed nothing above it.
   */
  private GetRequest withoutEntry(GetRequest request) {
    if (request.getLowestStamp() == 0 || !replica.isLeader()) {
      return request;
    }
    long covered = coveredUntil();
    return covered >= request.getLowestStamp() && covered < request.getStamp()
        ? request.toBuilder().setStamp(covered).build()
        : request;
  }

  private LayerPages getInTurn(GetRequest request, List<Span> spans) {
    int layer = request.getLayer();
    ScanSpec spec =
        ScanSpec.newBuilder()
            .setLayer(layer)
            .setLimit(request.getLimit())
            .setContent(request.getContent())
            .setRoom(request.getRoom())
            .build();
    boolean usesRows = prefetch(spec, spans);
    long stamp = request.getStamp();
    if (request.getFreshness() != Freshness.LATEST) {
      long at = request.getFreshness() == Freshness.RECENT ? recent(stamp) : stamp;
      return read(spec, spans, at, at, usesRows, false);
    }
    ReadLeases leases = leases(layer);
    Proposer proposer = replica.requireLeader().proposer;
    if (request.getStrong().getConfirm() && proposer.now() > coveredUntil()) {
      // The entry that raises the ceiling can travel while the lead is being proved.
      proposer.nextEntry();
    }
    Contention contended = leases.acquire(request.getStrong(), spans);
    if (contended != null) {
      return LayerPages.turnedBack(contended);
    }
    long settled = Math.max(stamp, leases.latest());
    long at = stamp == 0 || request.getStrong().getForward() ? settled : stamp;
    LayerPages pages = null;
    if (leases.tookAny()
        && DecidedWrites.of(locks, layer, spans) instanceof DecidedWrites decided
        && decided.commit().getStamp() <= at
        && !(spec.getContent() && decided.touchesContent())) {
      awaitSettled(layer, spans, settled, decided.hold());
      pages =
          decided.over(
              readSettled(spec, spans, at, settled, usesRows, true), spans, spec.getLimit());
    }
    if (pages == null) {
      pages = read(spec, spans, at, settled, usesRows, leases.tookAny());
    }
    leases.awaitWitnesses();
    return pages;
  }

  /**
   * Serves {@link ShardCalls#SCAN}. The reader of a mirror is told which syncs this replica has.
   */
  public LayerPagesMessage scan(ScanLayerRequest request) {
    LayerPagesMessage pages = scan(request.getSpec(), Span.of(request.getSpansList())).toMessage();
    return request.getSpec().getSettledAt() == 0
        ? pages
        : pages.toBuilder().setSent(state.progress().getSent()).build();
  }

  /** Waits for whatever it needs. */
  public LayerPages scan(ScanSpec spec, List<Span> spans) {
    long settled = spec.getSettledAt() == 0 ? spec.getStamp() : spec.getSettledAt();
    return read(spec, spans, spec.getStamp(), settled, prefetch(spec, spans), false);
  }

  /** Returns whether the read goes through the rows. */
  private boolean prefetch(ScanSpec spec, List<Span> spans) {
    boolean usesRows =
        LayerScan.canUseRows(spec) && (spans.size() <= SPANS_PER_TURN || isLeadersOwn(spec));
    if (usesRows) {
      records.rows().prefetch(spec.getLayer(), spans);
    }
    types.prepare(spec.getLayer(), spans);
    return usesRows;
  }

  private LayerPages read(
      ScanSpec spec, List<Span> spans, long stamp, long settled, boolean usesRows, boolean leased) {
    awaitSettled(spec.getLayer(), spans, settled);
    return readSettled(spec, spans, stamp, settled, usesRows, leased);
  }

  private LayerPages readSettled(
      ScanSpec spec, List<Span> spans, long stamp, long settled, boolean usesRows, boolean leased) {
    int layer = spec.getLayer();
    requireReadable(layer, spans, stamp, spec.getPinned());
    if (spec.hasCatalogVersion()
        && spec.getCatalogVersion() < replica.horizon().getCatalogVersion()) {
      throw WRONG_SHARD.because("this node's copy of the catalog is too old for that stamp");
    }
    replica.load().noteRead();

    Shard shard = replica.shard();
    // A mirror's stamps are another cluster's, of which the closed stamp says nothing.
    long known = spec.getSettledAt() == 0 ? Math.max(settled, state.safe(layer)) : stamp;
    long[] positions = types.positionsFor(layer, spans);
    LayerScan scan = new LayerScan(records, spec, stamp, positions);
    boolean isShort = spans.size() <= SPANS_PER_TURN;
    boolean onLane = (isShort || usesRows) && spans.stream().allMatch(Span::isWithinEntity);
    int restores = replica.restores();
    List<Page> pages = onLane ? readOnLane(scan, spans, shard.getTo()) : null;
    if (pages == null || !isShort) {
      if (pages == null) {
        LayerScan anew = scan.forWorker();
        pages = lane.offload(() -> anew.pages(spans, shard.getTo())).await();
        scan = anew;
      }
      replica.requireSameState(restores, shard);
      requireReadable(layer, spans, stamp, spec.getPinned());
    }
    long validUntil = Math.max(stamp, Math.min(known, scan.validUntil()));
    return describe(pages, layer, stamp, validUntil, scan, leased, spec.getPinned());
  }

  private LayerPages describe(
      List<Page> pages,
      int layer,
      long stamp,
      long validUntil,
      @Nullable LayerScan scan,
      boolean leased,
      boolean pinned) {
    Progress progress = state.progress();
    Shard shard = progress.getShard();
    return new LayerPages(
        pages,
        stamp,
        pinned ? validUntil : replica.lease().limit(validUntil),
        scan == null ? 0 : scan.newest(),
        progress.getHorizon().getReads(),
        replica.aheadAt(stamp),
        validUntil >= progress.getEraStart() ? progress.getEra() : 0,
        progress.getEraStart(),
        forgottenIn(pinned),
        shard.getFrom() <= Keys.firstPosition(layer)
            && shard.getTo() >= Keys.firstPosition(layer + 1),
        state.layer(layer).getLife() == LayerState.Life.RETIRED,
        leased,
        scan == null ? 0 : scan.roomNeeded(),
        null);
  }

  /**
   * See {@link LayerPages#forgottenIn}. Only the catalog holds a pinned stamp, so its reader must
   * know the version by which this replica has pruned.
   */
  long forgottenIn(boolean pinned) {
    Progress progress = state.progress();
    return Math.max(
        progress.getForgottenIn(), pinned ? progress.getHorizon().getCatalogVersion() : 0);
  }

  /** Any other long read is a job's, which would only push the rows in use out of the cache. */
  private boolean isLeadersOwn(ScanSpec spec) {
    return replica.isLeader() && !spec.getPinned();
  }

  /** Null if it needs the disk. A long read gives way, so as not to hold up commits. */
  private @Nullable List<Page> readOnLane(LayerScan scan, List<Span> spans, long end) {
    scan.forbidWaiting();
    try {
      if (spans.size() <= SPANS_PER_TURN) {
        return scan.pages(spans, end);
      }
      List<Page> pages = new ArrayList<>(spans.size());
      for (List<Span> some : Lists.partition(spans, SPANS_PER_TURN)) {
        Fiber.giveWayIfDue();
        pages.addAll(scan.pages(some, end));
      }
      return pages;
    } catch (CacheMiss e) {
      return null;
    }
  }

  public void refresh(RefreshRequest request) {
    int layer = request.getLayer();
    Reads reads = request.getReads();
    List<Span> spans = Span.of(reads.getSpansList());
    if (LayerScan.isShort(reads)) {
      records.rows().prefetch(layer, spans);
    }
    if (request.getLatest()) {
      replica.log().confirmLead().await();
    }
    long stamp = request.getLatest() ? leases(layer).latest() : request.getStamp();
    replica.lease().requireCovered(stamp, replica.isLeader());
    awaitSettled(layer, spans, stamp);
    // A layer that has ended is unchanged at every later stamp, at which the name means another.
    replica.requireLive(layer);
    replica.requireHolds(ReadWriteSet.ofReads(layer, spans));
    requireReadable(layer, spans, reads.getSince(), false);
    // A prepare that was waited for may have been decided at a higher stamp.
    if (hasChanged(layer, reads, request.getLatest() ? Long.MAX_VALUE : stamp)) {
      throw CONFLICT.because("another commit changed what this transaction read; run it again");
    }
  }

  private boolean hasChanged(int layer, Reads reads, long until) {
    try {
      return LayerScan.changed(records, layer, reads, until, any -> true);
    } catch (CacheMiss e) {
      ReadWatch.Question question = new ReadWatch.Question(layer, 0, until, reads);
      try (Watches.Use use = watches.open(question, any -> true)) {
        use.watch.awaitSearch();
        return use.watch.hasChanged();
      }
    }
  }

  /** Waits until the store holds every version of the spans that there will be up to the stamp. */
  public void awaitSettled(int layer, List<Span> spans, long stamp) {
    awaitSettled(layer, spans, stamp, null);
  }

  private void awaitSettled(int layer, List<Span> spans, long stamp, Locks.@Nullable Hold except) {
    if (stamp <= state.safe(layer)) {
      return;
    }
    LayerHolds.requireReadable(state.layer(layer), stamp);
    ReadWriteSet readWriteSet = ReadWriteSet.ofReads(layer, spans);
    Deadline patience = null;
    while (true) {
      while (!promises(stamp)) {
        replica.requireLeader().proposer.nextEntry().await();
      }
      Locks.Hold pending = pendingAt(readWriteSet, stamp, except);
      if (pending == null) {
        return;
      }
      patience = patience == null ? lane.deadline(WAIT_MILLIS) : patience;
      // A follower hears of a decision late, and sends the reader on.
      if (!replica.requireLeader().proposer.awaitLock(pending.released, patience)) {
        throw UNAVAILABLE.because("timed out waiting for a commit in progress");
      }
    }
  }

  /** Whether {@link #awaitSettled} would return at once. */
  boolean isSettled(int layer, List<Span> spans, long stamp) {
    if (stamp <= state.safe(layer)) {
      return true;
    }
    LayerHolds.requireReadable(state.layer(layer), stamp);
    return promises(stamp) && pendingAt(ReadWriteSet.ofReads(layer, spans), stamp, null) == null;
  }

  /** Stamps no more commits at or below the stamp, and says whether a later leader will know. */
  private boolean promises(long stamp) {
    if (stamp <= state.closed()) {
      return true;
    }
    replica.requireLeader().proposer.advance(stamp);
    return stamp <= coveredUntil();
  }

  /** For the leader: no later one will stamp at or below this. */
  private long coveredUntil() {
    Proposer proposer = replica.requireLeader().proposer;
    return proposer.ceilingHolds()
        ? Longs.max(state.closed(), state.progress().getCeiling(), proposer.ceilingOutsideLog())
        : state.closed();
  }

  private Locks.@Nullable Hold pendingAt(
      ReadWriteSet read, long stamp, Locks.@Nullable Hold except) {
    return locks.hasCommits()
        ? locks.clashing(read, hold -> hold.stamp <= stamp && !hold.equals(except))
        : null;
  }

  public void requireReadable(int layer, List<Span> spans, long stamp, boolean pinned) {
    for (int i = 0; i < spans.size(); i++) {
      replica.requireHolds(spans.get(i).position(layer));
    }
    if (state.layer(layer).getLife() == LayerState.Life.DROPPED) {
      throw EXPIRED.because("the branch was deleted, and its records are gone");
    }
    eraCheck.requirePassed(state, layer, stamp);
    if (!pinned) {
      replica.requireRetained(stamp);
      // Whoever knows of a pin from after a revival knows of that too, and does not ask here.
      replica.lease().requireCovered(stamp, replica.isLeader());
    }
  }
}
