package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.store.CacheMiss;
import org.jspecify.annotations.Nullable;

/** Serves a replica's reads. It answers at a stamp only when nothing more can commit below it. */
final class ReplicaReads {
  private static final long WAIT_MILLIS = 1000;
  private static final int SPANS_PER_TURN = 16;
  private static final long SLOW_TURN_NANOS = 100_000;
  private static final long RECENTLY = 3 * Stamps.SECOND;
  private static final int LEASED_ENTITIES_MAX = 64;

  private final Replica replica;
  private boolean tookLease;

  ReplicaReads(Replica replica) {
    this.replica = replica;
  }

  ReadReply read(ReadRequest request) {
    int layer = request.getLayer();
    List<Span> spans = request.getSpansList();
    boolean isShort = spans.size() <= SPANS_PER_TURN;
    boolean usesRows = LayerScan.canUseRows(request) && (isShort || isLeadersOwn(request));
    if (usesRows) {
      replica.rows.prefetch(layer, spans);
    }
    long stamp = request.getStamp();
    long settled = request.getSettledAt() == 0 ? stamp : request.getSettledAt();
    if (request.getFreshness() == Freshness.RECENT) {
      stamp = Math.max(stamp, replica.state.progress().getClosed());
      settled = stamp;
    } else if (request.getFreshness() == Freshness.LATEST) {
      Leader leader = replica.requireLeader();
      List<Span> leased = new ArrayList<>(0);
      if (request.getConfirm()) {
        // With the leases taken first, the writes ahead can end while the lead is being proved.
        takeLeases(leader, request, leased);
        replica.log().confirmLead().await();
      }
      Contention contended = takeLeases(leader, request, leased);
      if (contended != null) {
        return ReadReply.newBuilder().setContention(contended).build();
      }
      tookLease = !leased.isEmpty();
      leased.forEach(span -> awaitWriters(leader, layer, span));
      settled = Math.max(stamp, latest(leader, layer));
      stamp = stamp == 0 || request.getForward() ? settled : stamp;
    }
    awaitSettled(layer, spans, settled);
    requireReadable(layer, spans, stamp, request.getPinned());
    if (request.hasCatalogVersion()
        && request.getCatalogVersion() < replica.horizon().getCatalogVersion()) {
      throw WRONG_SHARD.because("this node's copy of the catalog is too old for that stamp");
    }
    replica.load().noteRead();

    Shard shard = replica.shard();
    // A mirror's stamps are another cluster's, of which the closed stamp says nothing.
    long known = request.getSettledAt() == 0 ? Math.max(settled, replica.state.safe(layer)) : stamp;
    LayerScan scan = new LayerScan(replica, request, stamp);
    boolean onLane = (isShort || usesRows) && spans.stream().allMatch(Spans::isWithinEntity);
    int restores = replica.restores();
    List<Page> pages = onLane ? readOnLane(scan, spans, shard.getTo()) : null;
    if (pages == null || !isShort) {
      if (pages == null) {
        LayerScan anew = scan.forWorker();
        pages = replica.lane.offload(() -> anew.pages(spans, shard.getTo())).await();
        scan = anew;
      }
      replica.requireSameState(restores, shard);
      requireReadable(layer, spans, stamp, request.getPinned());
    }
    return ReadReply.newBuilder()
        .setStamp(stamp)
        .addAllPages(pages)
        .setTookLease(tookLease)
        .setAhead(replica.aheadAt(stamp))
        .setNewest(scan.newest())
        .setHorizon(replica.horizon().getReads())
        .setValidUntil(Math.max(stamp, Math.min(known, scan.validUntil())))
        .setWholeLayer(
            shard.getFrom() <= Keys.firstPosition(layer)
                && shard.getTo() >= Keys.firstPosition(layer + 1))
        .build();
  }

  /** Any other long read is a job's, which would only push the rows in use out of the cache. */
  private boolean isLeadersOwn(ReadRequest request) {
    return replica.isLeader() && !request.getPinned();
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
        long began = replica.lane.nanos();
        pages.addAll(scan.pages(some, end));
        if (replica.lane.nanos() - began > SLOW_TURN_NANOS) {
          replica.lane.sleep(0);
        }
      }
      return pages;
    } catch (CacheMiss e) {
      return null;
    }
  }

  void refresh(RefreshRequest request) {
    int layer = request.getLayer();
    Reads reads = request.getReads();
    replica.rows.prefetch(layer, reads.getSpansList());
    awaitSettled(layer, reads.getSpansList(), request.getStamp());
    replica.requireHolds(Footprint.ofReads(layer, reads.getSpansList()));
    requireReadable(layer, reads.getSpansList(), reads.getSince(), false);
    if (LayerScan.changed(replica, layer, reads, request.getStamp())) {
      throw CONFLICT.because("another commit changed what this transaction read; run it again");
    }
  }

  /** A stamp at or above every commit and prepare that this shard has acknowledged. */
  private long latest(Leader leader, int layer) {
    leader.requireLeading();
    replica.requireLive(layer);
    return leader.proposer.now();
  }

  /** Waits for a lease, and returns a stamp to read at, or 0 if the time is up. */
  Stamped queue(TurnRequest request) {
    Leader leader = replica.requireLeader();
    int layer = request.getLayer();
    Span span = request.getReads().getSpans(0);
    replica.requireHolds(Keys.position(layer, span.getFrom()));
    Deadline patience = replica.lane.deadline(request.getWaitMillis());
    if (!leader.lockManager.awaitLease(
        Footprint.ofLease(layer, span), request.getClaim(), request.getHolding(), patience)) {
      return Stamped.getDefaultInstance();
    }
    awaitWriters(leader, layer, span);
    return Stamped.newBuilder().setStamp(latest(leader, layer)).build();
  }

  /**
   * Takes all the leases that the read needs and adds their spans to the list, or else takes none
   * and returns a span that it must queue for.
   */
  private @Nullable Contention takeLeases(Leader leader, ReadRequest request, List<Span> wanted) {
    if (!request.hasClaim() || request.getSpansCount() > LEASED_ENTITIES_MAX) {
      return null;
    }
    int layer = request.getLayer();
    Claim claim = request.getClaim();
    wanted.clear();
    for (Span span : request.getSpansList()) {
      if (Spans.isWithinEntity(span)) {
        long position = Keys.position(layer, span.getFrom());
        // Before any look at the cache, which must hold only this shard's rows.
        replica.requireHolds(position);
        if (!leader.lockManager.isFree(Footprint.ofLease(layer, span), claim)) {
          Locks.Hold lease = leader.lockManager.othersLease(Footprint.ofLease(layer, span), claim);
          Claim holder = lease == null || lease.claim == null ? claim : lease.claim;
          return Contention.newBuilder().setSpan(span).setHolder(holder).build();
        } else if (claim.getRetries() != 0
            || leader.lockManager.leaseOf(claim, position) != null
            || isBusy(leader, layer, span)) {
          wanted.add(span);
        }
      }
    }
    wanted.forEach(span -> leader.lockManager.lease(Footprint.ofLease(layer, span), claim));
    return null;
  }

  /**
   * Waits until the prepares that write the span have their stamps. Reading below would be in vain.
   */
  private void awaitWriters(Leader leader, int layer, Span span) {
    Deadline patience = replica.lane.deadline(WAIT_MILLIS);
    Locks.Hold ahead = writer(layer, span, Locks.Hold::guardsReads);
    while (ahead != null && leader.proposer.awaitEasing(ahead, patience)) {
      ahead = writer(layer, span, Locks.Hold::guardsReads);
    }
    if (writer(layer, span, unused -> true) != null) {
      leader.proposer.hurry();
    }
  }

  private Locks.@Nullable Hold writer(int layer, Span span, Predicate<Locks.Hold> counts) {
    long position = Keys.position(layer, span.getFrom());
    Footprint read = Footprint.ofLease(layer, span);
    return replica.locks.first(
        position, hold -> read.readsWritesOf(hold.footprint, position) && counts.test(hold));
  }

  /** An entity that was just written will probably be written again before the reader commits. */
  private boolean isBusy(Leader leader, int layer, Span span) {
    if (writer(layer, span, unused -> true) != null) {
      return true;
    } else if ((Spans.parts(span) & Side.STATE.parts()) == 0) {
      return false;
    }
    Rows.Present recent = replica.rows.read(layer, span, leader.proposer.now() - RECENTLY, 1);
    return recent == null || recent.newest() != 0;
  }

  /** Waits until the store holds every version of the spans that there will be up to the stamp. */
  void awaitSettled(int layer, List<Span> spans, long stamp) {
    LayerHolds.requireReadable(replica.state.layer(layer), stamp);
    Footprint footprint = null;
    Deadline patience = null;
    while (true) {
      if (stamp > replica.state.progress().getClosed()) {
        Proposer proposer = replica.requireLeader().proposer;
        proposer.advance(stamp);
        // Above the logged ceiling, a later leader would not know of the promise.
        if (stamp > replica.state.progress().getCeiling()) {
          proposer.nextEntry().await();
          continue;
        }
      }
      if (!replica.locks.hasCommits()) {
        return;
      }
      footprint = footprint == null ? Footprint.ofReads(layer, spans) : footprint;
      Locks.Hold pending = replica.locks.clashing(footprint, hold -> hold.stamp <= stamp);
      if (pending == null) {
        return;
      }
      patience = patience == null ? replica.lane.deadline(WAIT_MILLIS) : patience;
      pending.released.await(patience, "a commit in progress");
    }
  }

  void requireReadable(int layer, List<Span> spans, long stamp, boolean pinned) {
    for (Span span : spans) {
      replica.requireHolds(Keys.position(layer, span.getFrom()));
    }
    if (replica.state.layer(layer).getLife() == LayerState.Life.DROPPED) {
      throw EXPIRED.because("the branch was deleted, and its records are gone");
    }
    if (!pinned) {
      replica.requireRetained(stamp);
    }
  }
}
