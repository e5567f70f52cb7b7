package org.branchgraph.core.shard.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.Contention;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Stamped;
import org.branchgraph.core.shard.StrongRead;
import org.branchgraph.core.shard.TurnRequest;
import org.branchgraph.core.shard.cache.ReplicaRows;
import org.branchgraph.core.shard.cache.RowSide;
import org.branchgraph.core.shard.read.ReplicaRecords;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.jspecify.annotations.Nullable;

/** How a leader gives strong readers leases on busy entities, and has them wait for the writers. */
public final class ReadLeases {
  private static final long WAIT_MILLIS = 1000;
  private static final long RECENTLY = 3 * Stamps.SECOND;
  private static final int LEASED_ENTITIES_MAX = 64;

  private final Replica replica;
  private final Lane lane;
  private final ReplicaRecords records;
  private final Locks locks;
  private final ShardLeader leader;
  private final LockManager manager;
  private final int layer;
  private final List<Span> leased = new ArrayList<>(0);

  /** For one read. */
  public ReadLeases(Replica replica, Lane lane, ReplicaRecords records, Locks locks, int layer) {
    this.replica = replica;
    this.lane = lane;
    this.records = records;
    this.locks = locks;
    this.layer = layer;
    leader = replica.requireLeader();
    manager = leader.lockManager;
  }

  /**
   * Returns once the leader may read the spans, or else with the one that the reader must queue
   * for.
   */
  public @Nullable Contention acquire(StrongRead read, List<Span> spans) {
    if (read.getConfirm() && !isAsNewAs(read.getTurnedBack())) {
      // With the leases taken first, the writes ahead can end while the lead is being proved.
      take(read, spans);
      replica.log().confirmLead().await();
    }
    Contention contended = take(read, spans);
    if (contended != null) {
      return contended.toBuilder().setStamp(leader.proposer.now()).build();
    }
    leased.forEach(this::awaitWriters);
    return null;
  }

  public boolean tookAny() {
    return !leased.isEmpty();
  }

  /** A stamp at or above every commit and prepare that this shard has acknowledged. */
  public long latest() {
    leader.requireLeading();
    replica.lease().requireHeld();
    replica.requireLive(layer);
    return leader.proposer.now();
  }

  /** Else a later snapshot's stamp could lie below what this read has shown. */
  public void awaitWitnesses() {
    leader.awaitWitnesses();
  }

  /** Waits for a lease, and returns a stamp to read at, or 0 if the time is up. */
  public Stamped queue(TurnRequest request) {
    Span span = Span.of(request.getReads().getSpans(0));
    replica.requireHolds(span.position(layer));
    Deadline patience = lane.deadline(request.getWaitMillis());
    if (!manager.awaitLease(ReadWriteSet.ofLease(layer, span), request, patience)) {
      return Stamped.getDefaultInstance();
    }
    // The read comes while the writers ahead of it finish, and waits for them here.
    hurryWriters(span);
    return Stamped.newBuilder().setStamp(latest()).build();
  }

  /** A leader's clock starts at or above the ceilings of all that led before it. */
  private boolean isAsNewAs(Contention turnedBack) {
    return turnedBack.hasSpan()
        && replica.holds(Keys.position(layer, turnedBack.getSpan().getFrom()))
        && leader.proposer.ceilingHolds()
        && records.state().progress().getCeiling() > turnedBack.getStamp();
  }

  /** Takes all the leases that the read needs, or else none, and returns what is in the way. */
  private @Nullable Contention take(StrongRead read, List<Span> spans) {
    if (!read.hasClaim() || spans.size() > LEASED_ENTITIES_MAX) {
      return null;
    }
    Claim claim = read.getClaim();
    leased.clear();
    for (Span span : spans) {
      if (span.isWithinEntity()) {
        long position = span.position(layer);
        // Before any look at the cache, which must hold only this shard's rows.
        replica.requireHolds(position);
        ReadWriteSet readWriteSet = ReadWriteSet.ofLease(layer, span);
        boolean shared = read.getSharedList().contains(span.hash());
        if (!manager.isFree(readWriteSet, claim, shared)) {
          Locks.Hold lease = manager.leaseInTheWay(readWriteSet, claim, shared);
          Claim holder = lease == null || lease.claim == null ? claim : lease.claim;
          return Contention.newBuilder().setSpan(span.toMessage()).setHolder(holder).build();
        } else if (claim.getRetries() != 0
            || manager.leaseOf(claim, position) != null
            || isBusy(span)) {
          leased.add(span);
        }
      }
    }
    leased.forEach(
        span ->
            manager.lease(
                ReadWriteSet.ofLease(layer, span),
                claim,
                read.getSharedList().contains(span.hash())));
    return null;
  }

  /**
   * Waits until the prepares that write the span have their stamps. Reading below would be in vain.
   */
  private void awaitWriters(Span span) {
    Deadline patience = lane.deadline(WAIT_MILLIS);
    Locks.Hold ahead = writer(span, Locks.Hold::guardsReads);
    while (ahead != null && leader.proposer.awaitEasing(ahead, patience)) {
      ahead = writer(span, Locks.Hold::guardsReads);
    }
    hurryWriters(span);
  }

  private void hurryWriters(Span span) {
    if (writer(span, unused -> true) != null) {
      leader.proposer.hurry();
    }
  }

  private Locks.@Nullable Hold writer(Span span, Predicate<Locks.Hold> counts) {
    long position = span.position(layer);
    ReadWriteSet read = ReadWriteSet.ofLease(layer, span);
    return locks.first(
        position, hold -> read.readsWritesOf(hold.readWriteSet, position) && counts.test(hold));
  }

  /** An entity that was just written will probably be written again before the reader commits. */
  private boolean isBusy(Span span) {
    if (writer(span, unused -> true) != null) {
      return true;
    } else if ((span.parts() & RowSide.STATE.parts()) == 0) {
      return false;
    }
    ReplicaRows.Present recent =
        records.rows().read(layer, span, leader.proposer.now() - RECENTLY, 1);
    return recent == null || recent.newest() != 0;
  }
}
