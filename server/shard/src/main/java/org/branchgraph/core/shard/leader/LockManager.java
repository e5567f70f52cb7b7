package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.Claims;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.TurnRequest;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides who gets a leader's locks next. Each entity has one queue: commits first, since they keep
 * it only for a moment, then readers that share it, then those that hold a lease elsewhere, then
 * the others, each kind oldest first. A request that holds locks and has waited for a while may be
 * in a deadlock, and then the younger side gives way: a lease is revoked, and a prepare aborts.
 *
 * <p>Of two readers that both go on to write the entity, one must run again. So a busy entity is
 * leased in rounds: to one reader that means to write it, together with all that do not. The
 * writer's commit waits for theirs. However long the writers' queue, the others wait one round.
 *
 * <p>While a commit waits for one entity, readers may lease its others anew. So all leases count
 * from when it met the first, and it revokes those that are over by that count.
 */
public final class LockManager {
  /** Several round trips on a busy network: a lease that ends early costs a retry. */
  private static final long LEASE_MILLIS = 100;

  private static final int LEASE_DOUBLINGS_MAX = 2;

  /** About as long as an ordinary holder keeps its locks. */
  private static final long DEADLOCK_MILLIS = 10;

  /** See journal/design/shared-leases.md for what other values gave. */
  private static final long DEADLOCK_TIMES_USUAL = 2;

  private enum Kind {
    COMMIT,
    SHARING_READER,
    HOLDING_READER,
    READER
  }

  private static final Comparator<Request> QUEUE_ORDER =
      Comparator.comparing((Request request) -> request.kind)
          .thenComparing(request -> request.claim, Claims.OLDEST_FIRST)
          .thenComparingLong(request -> request.number);

  private final class Request {
    final Kind kind;
    final Claim claim;
    final ReadWriteSet readWriteSet;
    final boolean isPrepare;
    final long number = ++requests;

    /** Present while it is in the queue at the position, and ends when it leaves. */
    @Nullable Promise<Done> left;

    long position;

    /** When a lease first stood in its way. */
    @Nullable Long metLeaseNanos;

    Request(Kind kind, Claim claim, ReadWriteSet readWriteSet, boolean isPrepare) {
      this.kind = kind;
      this.claim = claim;
      this.readWriteSet = readWriteSet;
      this.isPrepare = isPrepare;
    }
  }

  private final Lane lane;
  private final Locks locks;
  private final Proposer proposer;
  private final Long2ObjectMap<NavigableSet<Request>> queues = new Long2ObjectOpenHashMap<>();
  private long requests;

  LockManager(Lane lane, Locks locks, Proposer proposer) {
    this.lane = lane;
    this.locks = locks;
    this.proposer = proposer;
  }

  /**
   * Returns when the commit may take its locks. Either way, its leases on this shard end.
   *
   * @param obstacle finds a hold that is in the way, or throws if the commit is doomed
   */
  void admit(
      CommitRequest commit,
      ReadWriteSet readWriteSet,
      Deadline patience,
      Supplier<Locks.@Nullable Hold> obstacle) {
    Request request =
        new Request(
            Kind.COMMIT, commit.getClaim(), readWriteSet, commit.getParticipantsCount() > 0);
    try {
      if (!await(request, patience, obstacle)) {
        throw LOCKED.because("timed out waiting for a lock");
      }
    } finally {
      endLeases(readWriteSet, commit.getClaim());
    }
  }

  /** Whether the commit would overtake nobody who waits for the same. */
  boolean isFirst(CommitRequest commit, ReadWriteSet readWriteSet) {
    return queues.isEmpty()
        || ahead(new Request(Kind.COMMIT, commit.getClaim(), readWriteSet, false)) == null;
  }

  /** Whether a reader of the one entity could have a lease without waiting. */
  boolean isFree(ReadWriteSet read, Claim claim, boolean shared) {
    return leaseInTheWay(read, claim, shared) == null
        && ahead(new Request(shared ? Kind.SHARING_READER : Kind.READER, claim, read, false))
            == null;
  }

  /** Waits for a lease, and says whether it came in time. */
  boolean awaitLease(ReadWriteSet read, TurnRequest turn, Deadline patience) {
    Claim claim = turn.getClaim();
    boolean shared = turn.getShared();
    Kind kind =
        shared ? Kind.SHARING_READER : turn.getHolding() ? Kind.HOLDING_READER : Kind.READER;
    boolean free =
        await(
            new Request(kind, claim, read, false),
            patience,
            () -> leaseInTheWay(read, claim, shared));
    if (free) {
      lease(read, claim, shared);
    }
    return free;
  }

  Locks.@Nullable Hold leaseInTheWay(ReadWriteSet read, Claim claim, boolean shared) {
    long position = read.position(0);
    return shared || leaseOf(claim, position) != null
        ? null
        : locks.first(position, hold -> hold.isLease && !hold.isShared);
  }

  /** It must be the reader's turn. Reading it again does not make the lease longer. */
  void lease(ReadWriteSet read, Claim claim, boolean shared) {
    long position = read.position(0);
    if (locks.first(
            position, hold -> hold.isLeaseOf(claim) && hold.readWriteSet.readsAllOf(read, position))
        == null) {
      Locks.Hold lease = locks.lease(read, claim);
      lease.isShared = shared;
      lane.schedule(leaseMillis(claim), () -> locks.release(lease));
    }
  }

  private static long leaseMillis(Claim claim) {
    return LEASE_MILLIS << Math.min(claim.getRetries(), LEASE_DOUBLINGS_MAX);
  }

  /** Until when the hold may keep the request waiting; null unless a commit meets a lease. */
  private @Nullable Deadline limitOf(Request request, Locks.@Nullable Hold hold) {
    if (request.kind != Kind.COMMIT || hold == null || !hold.isLease || hold.claim == null) {
      return null;
    }
    long met = Objects.requireNonNullElse(request.metLeaseNanos, lane.nanos());
    request.metLeaseNanos = met;
    return new Deadline(lane, met + TimeUnit.MILLISECONDS.toNanos(leaseMillis(hold.claim)));
  }

  public void endLeases(ReadWriteSet readWriteSet, Claim claim) {
    for (int i = 0; i < readWriteSet.size() && locks.hasLeases(); i++) {
      long position = readWriteSet.position(i);
      for (Locks.Hold own = leaseOf(claim, position); own != null; own = leaseOf(claim, position)) {
        locks.release(own);
      }
    }
  }

  Locks.@Nullable Hold leaseOf(Claim claim, long position) {
    return locks.first(position, hold -> hold.isLeaseOf(claim));
  }

  private boolean await(
      Request request, Deadline patience, Supplier<Locks.@Nullable Hold> obstacle) {
    Deadline suspicion = null;
    try {
      while (true) {
        Locks.Hold hold = obstacle.get();
        Request ahead = ahead(request);
        Deadline limit = limitOf(request, hold);
        if (hold == null && ahead == null) {
          return true;
        } else if (hold != null && limit != null && limit.passed()) {
          locks.release(hold);
          continue;
        } else if (patience.passed()) {
          return false;
        } else if (hold != null && endsTie(request, hold)) {
          continue;
        } else if (suspicion == null) {
          suspicion = holdsLocks(request) ? patience.within(ordinaryMillis(hold)) : patience;
        } else if (suspicion.passed() && revokesOrAborts(request, hold, ahead)) {
          continue;
        }
        Deadline next = suspicion.passed() ? patience.within(DEADLOCK_MILLIS) : suspicion;
        if (limit != null && limit.nanos() < next.nanos()) {
          next = limit;
        }
        if (ahead != null && ahead.left != null) {
          Promise<Done> left = ahead.left;
          join(request, ahead.position);
          left.endsBy(next);
        } else if (hold != null) {
          awaitHolder(request, hold, next);
        }
      }
    } finally {
      leave(request);
    }
  }

  /** A wait for this hold that is no longer is no sign of a deadlock. */
  private static long ordinaryMillis(Locks.@Nullable Hold hold) {
    long usual = hold == null || hold.claim == null ? 0 : hold.claim.getUsualMillis();
    return Math.max(DEADLOCK_MILLIS, DEADLOCK_TIMES_USUAL * usual);
  }

  /** Two who share an entity and both write it are in a deadlock for certain. */
  private boolean endsTie(Request request, Locks.Hold theirs) {
    if (request.kind != Kind.COMMIT || !theirs.isLease) {
      return false;
    }
    long position = theirs.readWriteSet.position(0);
    Locks.Hold own = leaseOf(request.claim, position);
    for (Request other : queues.getOrDefault(position, Collections.emptyNavigableSet())) {
      if (own == null || other.kind != Kind.COMMIT) {
        break;
      } else if (theirs.isLeaseOf(other.claim)
          && own.readWriteSet.readsWritesOf(other.readWriteSet, position)) {
        locks.release(Claims.OLDEST_FIRST.compare(request.claim, other.claim) < 0 ? theirs : own);
        return true;
      }
    }
    return false;
  }

  private void awaitHolder(Request request, Locks.Hold hold, Deadline patience) {
    // A scan, or a commit that locks its whole layer, may have no entity in common with the other.
    hold.readWriteSet
        .positions()
        .filter(request.readWriteSet::has)
        .filter(at -> hold.isLease || request.readWriteSet.competesWith(hold.readWriteSet, at))
        .findFirst()
        .ifPresentOrElse(at -> join(request, at), () -> leave(request));
    if (hold.isLease) {
      awaitRelease(hold, patience);
    } else {
      proposer.awaitEasing(hold, patience);
    }
  }

  private void awaitRelease(Locks.Hold lease, Deadline patience) {
    lane.pace().beginLeaseWait();
    try {
      lease.released.endsBy(patience);
    } finally {
      lane.pace().endLeaseWait();
    }
  }

  private boolean holdsLocks(Request request) {
    return request.kind == Kind.COMMIT
        ? request.isPrepare
            || request.readWriteSet.positions().anyMatch(at -> leaseOf(request.claim, at) != null)
        : request.kind == Kind.HOLDING_READER;
  }

  /**
   * Breaks a possible deadlock. A prepare that is in the log cannot be revoked, so one that waits
   * for it aborts.
   */
  private boolean revokesOrAborts(
      Request request, Locks.@Nullable Hold hold, @Nullable Request ahead) {
    Claim holder = hold != null && hold.guardsReads() ? hold.claim : null;
    boolean isOlder = holder != null && Claims.OLDEST_FIRST.compare(request.claim, holder) < 0;
    if (hold != null && hold.isLease && isOlder) {
      locks.release(hold);
      return true;
    } else if (request.isPrepare
        && (ahead != null || (hold != null && holder != null && (!isOlder || hold.isDeferred())))) {
      throw LOCKED.because("an older transaction holds a lock");
    }
    return false;
  }

  /**
   * The nearest request that is ahead in a queue and wants the same. Nobody is ahead of a lease's
   * owner.
   */
  private @Nullable Request ahead(Request request) {
    if (queues.isEmpty()) {
      return null;
    }
    for (int i = 0; i < request.readWriteSet.size(); i++) {
      long position = request.readWriteSet.position(i);
      NavigableSet<Request> queue = queues.get(position);
      if (queue != null && leaseOf(request.claim, position) == null) {
        for (Request other : queue.headSet(request, false).descendingSet()) {
          if (other.kind == Kind.COMMIT
              ? request.readWriteSet.competesWith(other.readWriteSet, position)
              : other.kind != Kind.SHARING_READER) {
            return other;
          }
        }
      }
    }
    return null;
  }

  private void join(Request request, long position) {
    if (request.left == null || request.position != position) {
      leave(request);
      request.position = position;
      request.left = new Promise<>();
      queues.computeIfAbsent(position, unused -> new TreeSet<>(QUEUE_ORDER)).add(request);
    }
  }

  private void leave(Request request) {
    Promise<Done> left = request.left;
    if (left != null) {
      request.left = null;
      NavigableSet<Request> queue = queues.get(request.position);
      Invariants.check(queue.remove(request), "a request that waits is in its queue");
      if (queue.isEmpty()) {
        queues.remove(request.position);
      }
      left.complete(Done.DONE);
    }
  }
}
