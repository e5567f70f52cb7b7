package org.branchgraph.core.shard;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Queues strong transactions that fight over an entity, so that each reads it and commits in turn
 * instead of all but one failing. It is only advice: a turn runs out after a moment, which also
 * ends any deadlock, and the commit's own checks decide.
 */
final class Reservations {
  /** Several round trips on a busy network: a turn that runs out early costs a retry. */
  private static final long FIRST_TURN_MILLIS = 100;

  private static final long HURRIED_TURN_MILLIS = 10;
  private static final long PREPARE_WAIT_MILLIS = 25;

  /** For this long, writers may be passed over by turns that follow one that only read. */
  private static final long PASSED_OVER_NANOS_MAX = 25_000_000;

  private static final int DOUBLINGS_MAX = 1;
  private static final int QUEUE_MAX = 1024;

  private static final long ABSENCE_NANOS_MAX = 2_000_000_000;

  /** However often its owner reads again, a turn lasts at most so many of its lengths. */
  private static final int LENGTHS_MAX = 3;

  private static final Comparator<Claim> QUEUE_ORDER =
      Comparator.comparing((Claim claim) -> !claim.getHolding()).thenComparing(Claims.OLDEST_FIRST);

  private static final class Turn {
    final Claim claim;
    final long beganNanos;
    long renewedNanos;
    boolean ended;

    Turn(Claim claim, long beganNanos) {
      this.claim = claim;
      this.beganNanos = beganNanos;
      renewedNanos = beganNanos;
    }

    long millisLeft(long nowNanos) {
      long length = FIRST_TURN_MILLIS << Math.min(claim.getRetries(), DOUBLINGS_MAX);
      return Math.min(
          length - (nowNanos - renewedNanos) / 1_000_000,
          LENGTHS_MAX * length - (nowNanos - beganNanos) / 1_000_000);
    }
  }

  /**
   * A place in a queue. Its owner keeps it by asking again, and is passed over while it is not
   * asking, so one that has died or given up delays nobody.
   *
   * @param called true once the turn has come, and false once the wait is over
   */
  private record Place(Claim claim, long askedNanos, Promise<Boolean> called) {}

  private static final class Queue {
    final Map<Long, Place> byOwner = new LinkedHashMap<>();
    @Nullable Turn current;

    /** A bit for each part that has been read here. Writers of other parts do not wait. */
    int parts;

    /** Present while writers wait. */
    @Nullable Promise<Done> writersGo;

    long writersSinceNanos;
  }

  private final Lane lane;
  private final Long2ObjectMap<Queue> queues = new Long2ObjectOpenHashMap<>();

  Reservations(Lane lane) {
    this.lane = lane;
  }

  /** Whose turn it is at the entity, if anyone's. */
  @Nullable Claim holder(long position) {
    Turn turn = current(position);
    return turn == null ? null : turn.claim;
  }

  /** Begins a turn, unless there is one. */
  void take(long position, int parts, Claim claim) {
    if (!queues.containsKey(position)) {
      queues.put(position, new Queue());
      begin(position, claim);
    }
    queues.get(position).parts |= parts;
  }

  /** If it is the claim's turn, its time counts from now. */
  void renew(long position, Claim claim) {
    Turn turn = turnOf(position, claim);
    if (turn != null) {
      turn.renewedNanos = lane.nanos();
    }
  }

  /** Waits for a turn, if the queue has room. Returns false if the time runs out first. */
  boolean await(long position, int parts, TurnRequest request) {
    Claim claim = request.getClaim();
    take(position, parts, claim);
    Turn turn = Invariants.present(current(position), "a turn");
    Map<Long, Place> places = queues.get(position).byOwner;
    if (turn.claim.getOwner() == claim.getOwner()
        || (places.size() >= QUEUE_MAX && !places.containsKey(claim.getOwner()))) {
      return true;
    }
    Promise<Boolean> called = new Promise<>();
    places.put(claim.getOwner(), new Place(claim, lane.nanos(), called));

    if (request.getBound()) {
      hurry(position, turn, claim);
    }
    lane.schedule(
        request.getWaitMillis(),
        () -> {
          if (!called.isDone()) {
            called.complete(false);
          }
        });
    return called.await();
  }

  /** The two may be waiting for each other, so the older one does not wait long. */
  private void hurry(long position, Turn turn, Claim waiter) {
    if (Claims.OLDEST_FIRST.compare(waiter, turn.claim) < 0) {
      long usedMillis = (lane.nanos() - turn.beganNanos) / 1_000_000;
      lane.schedule(
          Math.max(0, HURRIED_TURN_MILLIS - usedMillis), () -> end(position, turn, false));
    }
  }

  /** If the footprint writes what another reads in its turn: what ends when it may go ahead. */
  @Nullable Promise<Done> obstacle(Footprint footprint, CommitRequest request) {
    for (long position : positions(footprint)) {
      Queue queue = queues.get(position);
      Claim holder = holder(position);
      if (holder != null
          && holder.getOwner() != request.getClaim().getOwner()
          && footprint.writesOwnedAt(position, queue.parts)) {
        if (queue.writersGo == null) {
          queue.writersGo = new Promise<>();
          queue.writersSinceNanos = lane.nanos();
        }
        // The owner may be waiting for this prepare on another shard. A retry must not starve.
        boolean brief = request.getParticipantsCount() > 0 && holder.getRetries() == 0;
        return brief ? atLatest(PREPARE_WAIT_MILLIS, queue.writersGo) : queue.writersGo;
      }
    }
    return null;
  }

  private Promise<Done> atLatest(long millis, Promise<Done> event) {
    Promise<Done> first = new Promise<>();
    first.follow(event);
    lane.schedule(millis, () -> first.complete(Done.DONE));
    return first;
  }

  boolean hasTurn(Footprint footprint, Claim claim) {
    return Arrays.stream(positions(footprint)).anyMatch(at -> turnOf(at, claim) != null);
  }

  void release(Footprint footprint, Claim claim) {
    for (long position : positions(footprint)) {
      Turn turn = turnOf(position, claim);
      if (turn != null) {
        end(position, turn, !footprint.writesOwnedAt(position, queues.get(position).parts));
      }
    }
  }

  private long[] positions(Footprint footprint) {
    return queues.isEmpty() ? LongArrays.EMPTY_ARRAY : footprint.positions().toLongArray();
  }

  private @Nullable Turn turnOf(long position, Claim claim) {
    Turn turn = current(position);
    return turn != null && turn.claim.getOwner() == claim.getOwner() ? turn : null;
  }

  private @Nullable Turn current(long position) {
    Queue queue = queues.get(position);
    return queue == null ? null : queue.current;
  }

  private void begin(long position, Claim claim) {
    Turn turn = new Turn(claim, lane.nanos());
    queues.get(position).current = turn;
    endInTime(position, turn);
  }

  private void endInTime(long position, Turn turn) {
    long left = turn.millisLeft(lane.nanos());
    if (left > 0 && !turn.ended) {
      lane.schedule(left, () -> endInTime(position, turn));
    } else {
      end(position, turn, false);
    }
  }

  private void end(long position, Turn turn, boolean onlyRead) {
    if (turn.ended) {
      return;
    }
    turn.ended = true;
    Queue queue = queues.get(position);
    Map<Long, Place> places = queue.byOwner;
    Place next = next(places);
    // Writers would have to wait for this one's decision, and the next reader need not.
    boolean passesOver =
        onlyRead && next != null && lane.nanos() - queue.writersSinceNanos < PASSED_OVER_NANOS_MAX;
    if (queue.writersGo != null && !passesOver) {
      // They wake first, so they go before the next turn and do not spoil it.
      queue.writersGo.complete(Done.DONE);
      queue.writersGo = null;
    }
    if (next == null) {
      queues.remove(position);
      return;
    }
    places.remove(next.claim().getOwner());
    begin(position, next.claim());
    next.called().complete(true);
  }

  /** The oldest of those that hold up others elsewhere, or else the oldest. */
  private @Nullable Place next(Map<Long, Place> places) {
    long now = lane.nanos();
    places
        .values()
        .removeIf(place -> place.called().isDone() && now - place.askedNanos() > ABSENCE_NANOS_MAX);
    return places.values().stream()
        .filter(each -> !each.called().isDone())
        .min(Comparator.comparing(Place::claim, QUEUE_ORDER))
        .orElse(null);
  }
}
